package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The net changes to a ledger's accounts between two positions, which turn the later state into the earlier one. */
public final class UndoLog {
    private final NetAmounts netAmounts = new NetAmounts();

    private final Map<Long, AccountTerms> earlierTerms = new HashMap<>();
    private final Set<Long> openedAccounts = new HashSet<>();

    private UndoLog() {}

    /**
     * Reads the changes to accounts in (afterPosition, toPosition], where only the operations on those accounts must be
     * decided. Returns null if the history ends before toPosition, has over maxRecordCount records in the range, or
     * lacks the outcome of such an operation: a segment that was rolled back may have lost a commit.
     */
    public static @Nullable UndoLog readForAccounts(
            HistoryScanner scanner,
            int ledger,
            long afterPosition,
            long toPosition,
            LongPredicate accounts,
            int maxRecordCount) {
        var log = new UndoLog();
        var decoder = new RecordDecoder();
        HistoryRecord record = scanner.record;
        boolean found = scanner.seekPosition(afterPosition + 1);
        for (int count = 0; found && record.position <= toPosition; count++, found = scanner.next()) {
            if (count == maxRecordCount) {
                return null;
            }
            if (record.outcome == Outcome.UNDECIDED) {
                if (mayChangeAccounts(decoder.decodeOperation(record), ledger, accounts)) {
                    return null;
                }
            } else if (decoder.decodeIfApplied(record)) {
                log.addOperation(ledger, accounts, record, decoder.operation);
            }
        }
        return scanner.getEndPosition() >= toPosition ? log : null;
    }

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

    private static boolean mayChangeAccounts(Operation operation, int ledger, LongPredicate accounts) {
        return operation.administersAccount()
                ? accounts.test(operation.account)
                : IntStream.range(0, operation.legCount)
                        .anyMatch(leg ->
                                operation.legLedgers[leg] == ledger && accounts.test(operation.legAccounts[leg]));
    }

    private void addOperation(int ledger, LongPredicate accounts, HistoryRecord record, Operation operation) {
        if (operation.opensAccount()) {
            openedAccounts.add(operation.account);
        } else if (operation.updatesAccount() && !earlierTerms.containsKey(operation.account)) {
            earlierTerms.put(operation.account, record.previousTerms);
        }
        netAmounts.addLegs(operation, ledger, accounts);
    }
}
