package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.gateways.OutcomeRouter;
import com.hexmoor.server.scheduling.LegRead;
import org.agrona.collections.LongArrayList;

/**
 * The part of the exchange of reads that every relay does: it merges its ledgers' passing reads, and routes the first
 * outcome of each operation. Whatever it forgets, replicas and gateways fetch from the replicas directly.
 */
public abstract sealed class Exchange implements ResultStream.Handler permits Evaluator, ReadMerger {
    private static final long EXPIRY_INTERVAL_NANOS = 1_000_000_000;

    public final OperationTable table;
    final PendingOperations operations;
    final OutcomeForwarder feeds;
    final OutcomeRouter router;

    /** The positions for which a participant has passed since the last {@link #drainMerges}. */
    private final LongArrayList unsentMerges = new LongArrayList();

    /** Whether an operation outside the window has been decided since the last expiry. */
    private boolean hasDecidedExpired;

    private long nextExpiryNanos;

    Exchange(OperationTable table, OutcomeForwarder feeds, OutcomeRouter router) {
        this.table = table;
        operations = table.operations;
        this.feeds = feeds;
        this.router = router;
    }

    public final void addBatch(Batch batch, SlicedBatch sliced) {
        table.advanceTo(batch.end().position());
        router.addBatch(batch);
        sliced.multiLedgerOperations.forEachInt(
                operation -> table.addOperation(operations.copyOperation(sliced.operations, operation)));
        table.evictIfFull();
    }

    /** Returns the time at which to call again at the latest. */
    public long doWork(long nowNanos) {
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            // Operations that wait for each other are decided one by one, and each needs the reads that it already has.
            if (!hasDecidedExpired) {
                evictExpired();
            }
            hasDecidedExpired = false;
        }
        return nextExpiryNanos;
    }

    void evictExpired() {
        table.evictExpired();
    }

    public final boolean hasUnsentMerges() {
        return !unsentMerges.isEmpty();
    }

    final void scheduleMerge(int operation) {
        if (!operations.hasUnsentMerge(operation)) {
            operations.setUnsentMerge(operation, true);
            unsentMerges.addLong(operations.getPosition(operation));
        }
    }

    public final void drainMerges() {
        for (int index = 0; index < unsentMerges.size(); index++) {
            int operation = table.findOperation(unsentMerges.getLong(index));
            // An operation that was evicted and created again has no participant pending, which would mean a commit.
            if (operation != NONE && operations.hasUnsentMerge(operation)) {
                operations.setUnsentMerge(operation, false);
                sendMerge(operation);
            }
        }
        unsentMerges.clear();
    }

    /** The gateway joins the merges of all relays, so that a commit need not wait for the hop to the root. */
    void sendMerge(int operation) {
        ResultStream results = router.findResults(operations.getPosition(operation));
        if (results != null) {
            results.addMerged(
                    operations.getPosition(operation), operations.getPendingParticipants(operation), LegRead.PASSED);
        }
    }

    @Override
    public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
        router.routeCommittedRange(ledger, firstPosition, lastPosition);
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        if (table.findOutcome(position) != Outcome.UNDECIDED) {
            return;
        }
        recordOutcome(position, table.findOperation(position), Outcome.REPEAT);
        int originalOutcome = table.findOutcome(originalPosition);
        if (originalOutcome != Outcome.UNDECIDED) {
            router.routeOutcome(position, Outcome.resolveRepeat(originalOutcome), originalPosition, originalTimeMillis);
        } else if (table.isInWindow(position)) {
            table.addRepeat(table.getOrCreateOperation(originalPosition), position, originalTimeMillis);
        }
    }

    /** Returns whether the outcome at position has been routed before. */
    final boolean isFinal(long position) {
        int outcome = table.findOutcome(position);
        return outcome != Outcome.UNDECIDED && outcome != Outcome.REPEAT;
    }

    /** Returns whether replicas may be waiting for outcome. They get it only once two computations have produced it. */
    final boolean needsConfirmation(int operation, int outcome) {
        return operation != NONE && !Outcome.isDuplicate(outcome) && !table.isSingleLedger(operation);
    }

    /** Stores an outcome, removes its operation if the table has it, and answers the repeats that wait for it. */
    void recordOutcome(long position, int operation, int outcome) {
        if (operation != NONE) {
            answerRepeats(position, operation, outcome);
            table.removeOperation(operation);
            hasDecidedExpired |= !table.isInWindow(position);
        }
        table.setOutcome(position, outcome);
    }

    final void answerRepeats(long position, int operation, int outcome) {
        LongArrayList repeats = table.removeRepeats(operation);
        for (int index = 0; repeats != null && index < repeats.size(); index += 2) {
            router.routeOutcome(
                    repeats.getLong(index), Outcome.resolveRepeat(outcome), position, repeats.getLong(index + 1));
        }
    }
}
