package com.hexmoor.server.ledger.query;

import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One account's current balance, from which a statement of recent times derives its first balance. That reads only the later
 * history, whereas a common checkpoint has every account of the ledger.
 *
 * @param balance empty if the account does not exist
 * @param extent the operations whose effects balance has
 */
public record CapturedBalance(OptionalLong balance, CaptureExtent extent) {
    /** The records after the decided position are all decoded, so a stalled ledger does not use its current balances. */
    static final long MAX_UNDECIDED_POSITIONS = 1 << 17;

    private static final int MAX_LATER_SEGMENTS = 64;

    /**
     * Returns the account's state just before the time range of query, or null if starting at an earlier state is cheaper.
     * createReader returns a reader of the operations through decidedPosition. It blocks.
     */
    @Nullable
    StatementCursor findStatementStart(
            HistoryScanner scanner,
            int ledger,
            Query.Statement query,
            long decidedPosition,
            Function<Query.Statement, StatementReader> createReader) {
        long lastOldSegment = Math.max(scanner.getSealedCount() - MAX_LATER_SEGMENTS, scanner.getDeletedCount()) - 1;
        if (lastOldSegment >= 0
                && scanner.readSegmentRange(lastOldSegment).lastTimeMillis() >= query.fromTimeMillis()) {
            return null;
        }
        long position =
                Math.min(scanner.findPositionAtTime(query.fromTimeMillis() - 1), query.clampPosition(decidedPosition));
        if (position < decidedPosition - position || position < scanner.getLocalPosition()) {
            return null;
        }
        var unopened = new StatementCursor(position, false, 0);
        if (balance.isEmpty()) {
            return unopened;
        }
        // No transfer is in this time range, so the reader only sums.
        StatementReader reader = createReader.apply(new Query.Statement(
                decidedPosition, query.account(), Long.MAX_VALUE, Long.MAX_VALUE, unopened, query.limit()));
        StatementCursor decided = reader.sumChanges(unopened);
        if (decided == null) {
            return null;
        }
        var laterAmount = new long[1];
        var isOpenedLater = new boolean[] {reader.hasReadOpening()};
        extent.visitAppliedOperations(scanner, decidedPosition, (_, operation) -> {
            isOpenedLater[0] |= operation.opensAccount() && operation.account == query.account();
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == ledger && operation.legAccounts[leg] == query.account()) {
                    laterAmount[0] += operation.getBalanceChange(leg);
                }
            }
        });
        if (isOpenedLater[0]) {
            return unopened;
        }
        long startBalance = balance.getAsLong() - decided.balance() - laterAmount[0];
        // A summary's net amount can include the opening, which would also give a balance of 0.
        return startBalance == 0 && decided.isOpened() ? null : new StatementCursor(position, true, startBalance);
    }
}
