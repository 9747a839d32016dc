package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.QueuePool;

/** Adds what was found elsewhere to the undecided operations: other replicas' reads and outcomes, and id checks. */
public final class ResultApplier implements ResultStream.Handler, IdCheckListener {
    private static final int MAX_BUFFERED_RESULTS = 128;

    /** In place of an outcome, it marks a reads record. The result's read then has the offset and the length of its body. */
    private static final int READS = -1;

    private static final byte[] NO_BYTES = {};

    private final DependencyGraph graph;
    private final QueuePool queues;
    private final OutcomeRecorder recorder;

    // The positions whose records addResults applies, and whether it has met a later one.
    private long resultsAfterPosition;
    private long resultsThroughPosition;
    private boolean hasSkippedLaterResults;

    // Results wait here so that their operations are prefetched together. Each has an outcome, or else UNDECIDED and a
    // read.
    private final long[] bufferedPositions = new long[MAX_BUFFERED_RESULTS];
    private final int[] bufferedOutcomes = new int[MAX_BUFFERED_RESULTS];
    private final long[] bufferedReads = new long[MAX_BUFFERED_RESULTS];
    private int bufferedCount;
    private byte[] recordBytes = NO_BYTES;

    public ResultApplier(DependencyGraph graph, QueuePool queues, OutcomeRecorder recorder) {
        this.graph = graph;
        this.queues = queues;
        this.recorder = recorder;
    }

    /**
     * Adds other replicas' reads and outcomes for the positions in (afterPosition, throughPosition], without advancing
     * records or touching the history. The deferred outcomes must be stored before a plan runs.
     */
    public void addResults(ByteReader records, long afterPosition, long throughPosition) {
        resultsAfterPosition = afterPosition;
        resultsThroughPosition = throughPosition;
        hasSkippedLaterResults = false;
        recordBytes = records.getArray();
        ResultStream.decode(
                new ByteReader().wrap(records.getArray(), records.getOffset(), records.getRemaining()), this);
        applyBufferedResults();
        recordBytes = NO_BYTES;
    }

    /** Returns whether the last {@link #addResults} met a position after its throughPosition. */
    public boolean hasSkippedLaterResults() {
        return hasSkippedLaterResults;
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        // Each participant finds a repeat by its own id check.
        if (!skipResult(position) && outcome != Outcome.UNDECIDED && !Outcome.isDuplicate(outcome)) {
            bufferResult(position, outcome, 0);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (!skipResult(position)) {
            bufferResult(position, READS, (long) offset << Integer.SIZE | length);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        if (!skipResult(position)) {
            bufferResult(position, Outcome.UNDECIDED, tightestRead);
        }
    }

    @Override
    public void onFresh(long position) {
        Decision decision = graph.findDecision(position);
        if (decision == null) {
            return;
        }
        int idRank = decision.getPendingIdRank();
        graph.completeIdCheck(decision);
        if (decision.unpublishedRead == LegRead.UNSETTLED) {
            graph.addOwnRead(decision, idRank, LegRead.PASSED);
        } else {
            decision.markPassed(idRank);
            if (decision.getParticipantCount() > 0) {
                recorder.results.addPassed(position, idRank, decision.unpublishedRead);
            }
        }
    }

    @Override
    public void onRepeat(
            long position,
            long originalPosition,
            long originalTimeMillis,
            int originalOutcome,
            boolean hasSameContent) {
        Decision decision = graph.findDecision(position);
        if (decision == null) {
            throw new CorruptDataException(
                    "position=%d was decided as a first use, but its id was claimed at position=%d"
                            .formatted(position, originalPosition));
        }
        graph.completeIdCheck(decision);
        decision.clearReads();
        if (hasSameContent) {
            recorder.recordRepeat(position, originalPosition, originalTimeMillis, originalOutcome);
            graph.addOutcome(decision, Outcome.REPEAT);
        } else {
            recorder.recordOriginal(position, originalPosition, originalTimeMillis);
            graph.addOutcome(decision, Outcome.getConflict(decision.opensAccount));
        }
        // A result that arrived before the next drain would replace this outcome.
        graph.drain();
    }

    private boolean skipResult(long position) {
        if (position > resultsThroughPosition) {
            hasSkippedLaterResults = true;
            return true;
        }
        return position <= resultsAfterPosition;
    }

    private void bufferResult(long position, int outcome, long tightestRead) {
        bufferedPositions[bufferedCount] = position;
        bufferedOutcomes[bufferedCount] = outcome;
        bufferedReads[bufferedCount] = tightestRead;
        if (++bufferedCount == MAX_BUFFERED_RESULTS) {
            applyBufferedResults();
        }
    }

    private void applyBufferedResults() {
        if (bufferedCount > 0) {
            graph.prefetchOperations(bufferedPositions, bufferedCount);
        }
        for (int item = 0; item < bufferedCount; item++) {
            applyResult(bufferedPositions[item], bufferedOutcomes[item], bufferedReads[item]);
        }
        bufferedCount = 0;
    }

    private void applyResult(long position, int outcome, long tightestRead) {
        int passedOutcome = outcome == Outcome.UNDECIDED ? Outcome.COMMITTED : outcome;
        if (outcome != READS && tightestRead >= 0 && graph.decidePassedOperation(position, passedOutcome)) {
            return;
        }
        DependencyGraph target = graph;
        Decision decision = graph.findDecision(position);
        if (decision == null && queues.evicted != null) {
            target = queues.evicted.getWindow();
            decision = queues.evicted.findForResult(position);
        }
        if (decision == null) {
            return;
        }
        if (outcome == READS) {
            target.addRemoteReads(decision, recordBytes, (int) (tightestRead >>> Integer.SIZE), (int) tightestRead);
        } else if (outcome == Outcome.UNDECIDED) {
            target.addRemainingReads(decision, tightestRead);
        } else {
            target.addOutcome(decision, outcome);
        }
    }
}
