package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.storage.AccountVisitor;
import com.hexmoor.server.storage.HistoryRecord;
import com.hexmoor.server.storage.HistoryScanner;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** The net changes to a ledger's accounts between two positions, which turn the later state into the earlier one. */
final class UndoLog {
    private record Terms(long overdraftLimit, int state) {}

    /** An account whose amounts cancel out is absent. */
    private final Long2LongHashMap netAmounts = new Long2LongHashMap(0);

    private final Long2ObjectHashMap<Terms> earlierTerms = new Long2ObjectHashMap<>();
    private final LongHashSet openedAccounts = new LongHashSet();

    /** Reads the operations in (afterPosition, toPosition], which must be decided and written. */
    UndoLog(HistoryScanner scanner, int ledger, long afterPosition, long toPosition) {
        visitAppliedOperations(
                scanner, afterPosition, toPosition, (record, operation) -> addOperation(ledger, record, operation));
    }

    /** Visits the operations in (afterPosition, toPosition] that changed the ledger. */
    static void visitAppliedOperations(
            HistoryScanner scanner, long afterPosition, long toPosition, BiConsumer<HistoryRecord, Operation> visitor) {
        var decoder = new RecordDecoder();
        boolean found = afterPosition < toPosition && scanner.advanceToPosition(afterPosition + 1);
        for (; found && scanner.record.position <= toPosition; found = scanner.next()) {
            if (decoder.decodeIfApplied(scanner.record)) {
                visitor.accept(scanner.record, decoder.operation);
            }
        }
    }

    /** Returns a visitor of the later state that passes the earlier state to target. */
    AccountVisitor createVisitor(AccountVisitor target) {
        return (number, balance, overdraftLimit, state) -> {
            if (!openedAccounts.contains(number)) {
                Terms terms = earlierTerms.get(number);
                target.visitAccount(
                        number,
                        balance - netAmounts.get(number),
                        terms == null ? overdraftLimit : terms.overdraftLimit,
                        terms == null ? state : terms.state);
            }
        };
    }

    private void addOperation(int ledger, HistoryRecord record, Operation operation) {
        if (operation.type == Operation.OPEN_ACCOUNT) {
            openedAccounts.add(operation.account);
        } else if (operation.type == Operation.UPDATE_ACCOUNT && !earlierTerms.containsKey(operation.account)) {
            int state = record.auxiliary < 0 ? Operation.STATE_FROZEN : Operation.STATE_OPEN;
            earlierTerms.put(operation.account, new Terms(record.auxiliary & Long.MAX_VALUE, state));
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                long account = operation.legAccounts[leg];
                long netAmount = netAmounts.get(account) + operation.legAmounts[leg];
                if (netAmount == 0) {
                    netAmounts.remove(account);
                } else {
                    netAmounts.put(account, netAmount);
                }
            }
        }
    }
}
