package com.hexmoor.server.relay.timing;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.relay.evaluation.OperationTable;
import com.hexmoor.server.relay.evaluation.SlicedBatch;
import com.hexmoor.server.runtime.Histogram;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;

/** Measures the three stages of an operation's path that a relay sees. */
public final class StageTimes {
    private final Histogram feed;
    private final Histogram execution;
    private final Histogram exchange;
    private final TickPolicy ticks;

    private record UnsentBatch(long receivedNanos, long operationCount) {}

    private final List<UnsentBatch> unsentBatches = new ArrayList<>();

    /** One multi-ledger operation at a time is timed, so that the others cost nothing; 0 if none is. */
    private long samplePosition;

    private long sampleFirstReadNanos;

    public StageTimes(NodeRuntime runtime, TickPolicy ticks) {
        this.ticks = ticks;
        feed = Histogram.forStage(runtime, "feed");
        execution = Histogram.forStage(runtime, "execution");
        exchange = Histogram.forStage(runtime, "exchange");
    }

    public void onBatchSliced(Batch batch, SlicedBatch sliced, long receivedNanos) {
        long operationCount = batch.end().position() - batch.start().position();
        ticks.recordOperations(operationCount);
        unsentBatches.add(new UnsentBatch(receivedNanos, operationCount));
        if (samplePosition == 0 && !sliced.multiLedgerOperations.isEmpty()) {
            samplePosition = sliced.operations.getPosition(sliced.multiLedgerOperations.getLast());
            sampleFirstReadNanos = 0;
        }
    }

    /** The feed stage runs from a batch's arrival to the tick that sends its slices. */
    public void onFeedTick(long nowNanos) {
        unsentBatches.forEach(batch -> feed.recordDuration(nowNanos - batch.receivedNanos, batch.operationCount));
        unsentBatches.clear();
    }

    /** The execution stage runs from that tick to the replica's publication. A slice counts by its size. */
    public void onExecuted(long durationNanos, long operationCount) {
        execution.recordDuration(durationNanos, operationCount);
        ticks.recordExecution(durationNanos);
    }

    /** The exchange stage starts when the first participant's publication arrives. */
    public void onPublication(OperationTable table, int ledger, long position, long nowNanos) {
        if (samplePosition != 0 && sampleFirstReadNanos == 0 && position >= samplePosition) {
            int operation = table.findOperation(samplePosition);
            sampleFirstReadNanos = operation != NONE && table.operations.hasLedger(operation, ledger) ? nowNanos : 0;
        }
    }

    /** The exchange stage ends when the operation leaves table. */
    public void updateExchange(OperationTable table, long nowNanos) {
        if (samplePosition != 0 && table.findOperation(samplePosition) == NONE) {
            if (sampleFirstReadNanos != 0) {
                exchange.recordDuration(nowNanos - sampleFirstReadNanos, 1);
            }
            samplePosition = 0;
        }
    }
}
