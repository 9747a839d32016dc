package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.ids.IdCheckListener;
import com.hexmoor.server.wire.ResultStream;

/** Adds what was found elsewhere to the undecided operations: other replicas' reads and outcomes, and id checks. */
public final class ResultApplier implements ResultStream.Handler, IdCheckListener {
    private final DependencyGraph graph;
    private final OutcomeRecorder recorder;
    private final History history;

    // The positions whose records addResults applies, and whether it has met a later one.
    private long resultsAfterPosition;
    private long resultsThroughPosition;
    private boolean hasSkippedLaterResults;

    public ResultApplier(DependencyGraph graph, OutcomeRecorder recorder, History history) {
        this.graph = graph;
        this.recorder = recorder;
        this.history = history;
    }

    /**
     * Adds other replicas' reads and outcomes for the positions in (afterPosition, throughPosition], without advancing
     * records or touching the history. The deferred outcomes must be stored before an id is checked.
     */
    public void addResults(ByteReader records, long afterPosition, long throughPosition) {
        resultsAfterPosition = afterPosition;
        resultsThroughPosition = throughPosition;
        hasSkippedLaterResults = false;
        ResultStream.decode(
                new ByteReader().wrap(records.getArray(), records.getOffset(), records.getRemaining()), this);
    }

    /** Returns whether the last {@link #addResults} met a position after its throughPosition. */
    public boolean hasSkippedLaterResults() {
        return hasSkippedLaterResults;
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        // Each participant finds a repeat by its own id check.
        if (skipResult(position) || outcome == Outcome.UNDECIDED || Outcome.isDuplicate(outcome)) {
            return;
        }
        Decision decision = decidePassedOperation(position, outcome) ? null : graph.findDecision(position);
        if (decision != null) {
            graph.addOutcome(decision, outcome);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        Decision decision = skipResult(position) ? null : graph.findDecision(position);
        if (decision != null) {
            graph.addRemoteReads(decision, bytes, offset, length);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        if (skipResult(position)) {
            return;
        }
        boolean decided = tightestRead >= 0 && decidePassedOperation(position, Outcome.COMMITTED);
        Decision decision = decided ? null : graph.findDecision(position);
        if (decision != null) {
            graph.addRemainingReads(decision, tightestRead);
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
        if (decision.withheldRead == LegRead.UNSETTLED) {
            graph.addOwnRead(decision, idRank, LegRead.PASSED);
        } else {
            decision.markPassed(idRank);
            if (decision.getParticipantCount() > 0) {
                recorder.results.addPassed(position, idRank, decision.withheldRead);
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
            history.setOriginalAt(position, originalPosition, originalTimeMillis);
            graph.addOutcome(decision, Outcome.getConflict(decision.opensAccount));
        }
    }

    private boolean skipResult(long position) {
        if (position > resultsThroughPosition) {
            hasSkippedLaterResults = true;
            return true;
        }
        return position <= resultsAfterPosition;
    }

    private boolean decidePassedOperation(long position, int outcome) {
        DependencyGraph.PassedResult result = graph.decidePassedOperation(position, outcome == Outcome.COMMITTED);
        if (result == DependencyGraph.PassedResult.NOT_DECIDED) {
            return false;
        }
        recorder.recordDeferredOutcome(position, outcome);
        // The relays know this outcome, unless a chain has kept the operation beyond their windows.
        if (result == DependencyGraph.PassedResult.DECIDED_IN_QUEUE) {
            recorder.results.addOutcome(position, outcome, 0, 0);
        }
        return true;
    }
}
