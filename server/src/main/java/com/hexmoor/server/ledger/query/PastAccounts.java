package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.SegmentRange;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a ledger's accounts at an old position from the common checkpoint before it, so that the cost depends neither
 * on the history before that checkpoint nor on the history after the position. Methods block on the archive.
 */
final class PastAccounts {
    /** A statement sums this many summaries faster than it reads a checkpoint. */
    private static final int MAX_SUMMED_SEGMENTS = 8;
    /** Bounds the history that a named node undoes on the queue for local captures, in checkpoint intervals. */
    private static final int MAX_NAMED_INTERVALS = 16;

    private final NodeRuntime runtime;
    private final AtomicLong damagedCount = new AtomicLong();
    private final int ledger;
    private final CommonCheckpoints checkpoints;
    private final long intervalPositions;

    private PastAccounts(NodeRuntime runtime, int ledger, LedgerObjects archive) {
        this.runtime = runtime;
        this.ledger = ledger;
        checkpoints = new CommonCheckpoints(archive::getTree, archive.getReader());
        intervalPositions =
                CommonCheckpoints.getIntervalPositions(runtime.getCluster().settings());
    }

    /** Returns null if the cluster has no archive. */
    static @Nullable PastAccounts create(NodeRuntime runtime, int ledger, @Nullable LedgerObjects archive) {
        return archive == null ? null : new PastAccounts(runtime, ledger, archive);
    }

    /**
     * Returns whether query belongs on the queues for the archive. It then starts at a checkpoint, unless it names a node to
     * verify that node's own accounts.
     */
    boolean isOld(Query query, long executedPosition, long accountCount) {
        long maxAge = query.namesNode()
                ? MAX_NAMED_INTERVALS * intervalPositions
                : CommonCheckpoints.scaleInterval(intervalPositions, accountCount);
        return executedPosition - query.position() > maxAge;
    }

    /** Returns the accounts of earlier, if any, and those that collector keeps. */
    CapturedAccounts computeCapture(
            HistoryScanner scanner, long position, AccountCollector collector, @Nullable CapturedAccounts earlier) {
        long checkpointPosition = checkpoints.findIntactAtOrBefore(position, this::reportDamage);
        checkpoints.readAccounts(checkpointPosition, collector);
        visitOpenings(
                scanner,
                checkpointPosition,
                position,
                opening -> collector.visitAccount(new AccountRecord(
                        opening.account, opening.openingBalance, opening.overdraftLimit, opening.state)));
        var captured = new CapturedAccounts(position, collector, earlier);
        captured.redoOperations(scanner, ledger, checkpointPosition);
        return captured;
    }

    /** A transfer's legs on a ledger sum to zero, so only openings are added. */
    Reply computeTotals(HistoryScanner scanner, long position) {
        long checkpointPosition = checkpoints.findIntactAtOrBefore(position, this::reportDamage);
        var balances = new BalanceSum();
        BigInteger issued = checkpoints.readAccounts(checkpointPosition, account -> balances.add(account.balance()));
        var openings = new BalanceSum();
        visitOpenings(scanner, checkpointPosition, position, opening -> {
            openings.add(opening.openingBalance);
            balances.add(opening.openingBalance);
        });
        var total = new Reply.LedgerTotal(
                ledger, balances.count, balances.toBigInteger(), issued.add(openings.toBigInteger()));
        return new Reply.Totals(position, List.of(total));
    }

    static boolean mayStartAtCheckpoint(Query.Statement query) {
        return query.cursor().position() == 0 && query.fromTimeMillis() > 0;
    }

    /** Returns the account's state at a checkpoint before the statement's time range, or else the statement's own cursor. */
    StatementCursor findStatementStart(HistoryScanner scanner, Query.Statement query, long readPosition) {
        if (!mayStartAtCheckpoint(query)) {
            return query.cursor();
        }
        long position = Math.min(
                scanner.findPositionAtTime(query.fromTimeMillis() - 1),
                Math.min(readPosition, scanner.getSealedPosition()));
        if (position == 0 || scanner.findSealedSegment(position).number() <= MAX_SUMMED_SEGMENTS) {
            return query.cursor();
        }
        try {
            long checkpointPosition = checkpoints.findIntactAtOrBefore(position, this::reportDamage);
            var start = new AtomicReference<>(new StatementCursor(checkpointPosition, false, 0));
            checkpoints.readAccounts(checkpointPosition, account -> {
                if (account.number() == query.account()) {
                    start.set(new StatementCursor(checkpointPosition, true, account.balance()));
                }
            });
            return Objects.requireNonNull(start.get());
        } catch (ArchiveException unreadable) {
            // The summaries give the same balance, more slowly.
            return query.cursor();
        }
    }

    long getDamagedCount() {
        return damagedCount.get();
    }

    private void reportDamage(String key) {
        damagedCount.incrementAndGet();
        runtime.log(Level.ERROR, "archive_object_damaged", "key", key);
    }

    /** Visits the openings in (afterPosition, throughPosition]. A summary saves reading the other blocks. */
    private void visitOpenings(
            HistoryScanner scanner, long afterPosition, long throughPosition, Consumer<Operation> visitor) {
        BiConsumer<HistoryRecord, Operation> filter = (_, operation) -> {
            if (operation.opensAccount()) {
                visitor.accept(operation);
            }
        };
        long position = afterPosition;
        while (position < Math.min(throughPosition, scanner.getSealedPosition())) {
            SegmentRange range = scanner.findSealedSegment(position + 1);
            long endPosition = Math.min(throughPosition, range.lastPosition());
            SegmentSummary.Postings postings =
                    SegmentSummary.readPostings(scanner, ledger, range, SegmentSummary.OPENINGS);
            if (postings == null) {
                UndoLog.visitAppliedOperations(scanner, position, endPosition, filter);
            }
            for (int block = 0; postings != null && postings.blockDeltas().hasRemaining(); ) {
                block += postings.blockDeltas().readVarintAsInt();
                UndoLog.visitAppliedOperations(
                        scanner,
                        Math.max(position, scanner.getBlockEndPosition(range, block - 1)),
                        Math.min(endPosition, scanner.getBlockEndPosition(range, block)),
                        filter);
            }
            position = endPosition;
        }
        UndoLog.visitAppliedOperations(scanner, position, throughPosition, filter);
    }
}
