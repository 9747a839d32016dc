package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** The net changes to a ledger's accounts between two positions, which turn the later state into the earlier one. */
public final class UndoLog {
    private final NetAmounts netAmounts = new NetAmounts();

    private final Map<Long, AccountTerms> earlierTerms = new HashMap<>();
    private final Set<Long> openedAccounts = new HashSet<>();

    UndoLog() {}

    /** Visits the operations in (afterPosition, toPosition] that changed the ledger. */
    static void visitAppliedOperations(
            HistoryScanner scanner, long afterPosition, long toPosition, BiConsumer<HistoryRecord, Operation> visitor) {
        visitAppliedOperations(scanner, afterPosition, toPosition, _ -> true, visitor);
    }

    /** Visits only the operations whose positions satisfy isSelected. The others may be undecided. */
    static void visitAppliedOperations(
            HistoryScanner scanner,
            long afterPosition,
            long toPosition,
            LongPredicate isSelected,
            BiConsumer<HistoryRecord, Operation> visitor) {
        var decoder = new RecordDecoder();
        boolean found = afterPosition < toPosition && scanner.seekPosition(afterPosition + 1);
        for (; found && scanner.record.position <= toPosition; found = scanner.next()) {
            if (isSelected.test(scanner.record.position) && decoder.decodeIfApplied(scanner.record)) {
                visitor.accept(scanner.record, decoder.operation);
            }
        }
    }

    /** Returns the earlier values of account, given its later ones. Its state is STATE_NOT_FOUND if it was opened in between. */
    public AccountRecord undoChanges(AccountRecord account) {
        long number = account.number();
        if (openedAccounts.contains(number)) {
            return AccountRecord.createNotFound(number);
        }
        AccountRecord earlier = netAmounts.subtractFrom(account);
        AccountTerms terms = earlierTerms.get(number);
        return terms == null ? earlier : earlier.withTerms(terms.overdraftLimit(), terms.state());
    }

    void addOperation(int ledger, LongPredicate accounts, HistoryRecord record, Operation operation) {
        if (operation.opensAccount()) {
            openedAccounts.add(operation.account);
        } else if (operation.updatesAccount() && !earlierTerms.containsKey(operation.account)) {
            earlierTerms.put(operation.account, record.previousTerms);
        }
        netAmounts.addLegs(operation, ledger, accounts);
    }
}
