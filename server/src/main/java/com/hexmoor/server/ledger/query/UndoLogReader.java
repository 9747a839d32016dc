package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes to some accounts in (afterPosition, toPosition], where only the operations on those accounts must be decided.
 * A read returns null if the range has over maxRecordCount records, or lacks the outcome of such an operation: a segment that was
 * rolled back may have lost a commit. An instance is reusable, and for one thread.
 */
public final class UndoLogReader {
    private final int ledger;
    private final int maxRecordCount;
    private final PlainLegs legs;
    private final RecordDecoder decoder = new RecordDecoder();
    private final HistoryRecord recentRecord = new HistoryRecord();
    private int recordCount;

    public UndoLogReader(int ledger, int maxRecordCount) {
        this.ledger = ledger;
        this.maxRecordCount = maxRecordCount;
        legs = new PlainLegs(ledger);
    }

    /** The range must be executed, and {@linkplain History#isInMemory in memory}. */
    public @Nullable UndoLog readFromMemory(
            History history, long afterPosition, long toPosition, LongPredicate accounts) {
        var log = new UndoLog();
        recordCount = 0;
        return history.visitRecentRecords(
                        afterPosition, toPosition, recentRecord, record -> tryAddRecord(record, accounts, log))
                ? log
                : null;
    }

    /** Also returns null if the history ends before toPosition. It blocks. */
    public @Nullable UndoLog readFromFiles(
            HistoryScanner scanner, long afterPosition, long toPosition, LongPredicate accounts) {
        var log = new UndoLog();
        recordCount = 0;
        for (boolean isFound = scanner.seekPosition(afterPosition + 1);
                isFound && scanner.record.position <= toPosition;
                isFound = scanner.next()) {
            if (!tryAddRecord(scanner.record, accounts, log)) {
                return null;
            }
        }
        return scanner.getEndPosition() >= toPosition ? log : null;
    }

    private boolean tryAddRecord(HistoryRecord record, LongPredicate accounts, UndoLog log) {
        if (recordCount++ == maxRecordCount) {
            return false;
        }
        if (legs.tryDecode(record) && !legs.hasAccount(accounts)) {
            return true;
        }
        if (record.outcome == Outcome.UNDECIDED) {
            return !mayChangeAccounts(decoder.decodeOperation(record), accounts);
        }
        if (decoder.decodeIfApplied(record)) {
            log.addOperation(ledger, accounts, record, decoder.operation);
        }
        return true;
    }

    private boolean mayChangeAccounts(Operation operation, LongPredicate accounts) {
        return operation.administersAccount()
                ? accounts.test(operation.account)
                : IntStream.range(0, operation.legCount)
                        .anyMatch(leg ->
                                operation.legLedgers[leg] == ledger && accounts.test(operation.legAccounts[leg]));
    }
}
