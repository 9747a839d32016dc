package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Turns evaluated operations into outcomes, at once or through the graph. */
public final class Decider {
    private static final long EXPIRED_READ = LegRead.encodeFailure(Outcome.EXPIRED);

    final DependencyGraph graph;
    final OutcomeRecorder recorder;
    /** The repair time that new decisions get. */
    private long repairNanos;

    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader reader = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    // The entries that linkChecks will attach to their decisions.
    private final List<Decision> unattachedDecisions = new ArrayList<>();
    private final IntArrayList unattachedHandles = new IntArrayList();

    /** The checks that linkChecks will decide, each as (handle << 1 | 1 if committed) and then its amount. */
    private final LongArrayList decidedChecks = new LongArrayList();

    public Decider(DependencyGraph graph, OutcomeRecorder recorder, History history) {
        this.graph = graph;
        this.recorder = recorder;
        this.history = history;
    }

    public void setRepairNanos(long newRepairNanos) {
        repairNanos = newRepairNanos;
    }

    /** Returns the outcome of an evaluated operation, if it is known or follows from this ledger's reads alone. */
    static int decideAlone(Plan plan, int operation) {
        boolean settled = PlanResults.findTightestRead(plan, operation) != LegRead.UNSETTLED;
        // Even a known outcome must not let an update overtake an undecided one.
        if (plan.isPending[operation] || (!settled && !plan.isTransfer(operation))) {
            return Outcome.UNDECIDED;
        }
        int failure = findFailure(plan, operation);
        boolean complete = settled && !plan.isMultiLedger(operation);
        int outcome = complete ? Decision.toOutcome(failure) : Outcome.UNDECIDED;
        int known = plan.getKnownOutcome(operation);
        if (known == Outcome.UNDECIDED) {
            return outcome;
        }
        if (complete
                ? outcome != known
                : Outcome.isDuplicate(known) || (known == Outcome.COMMITTED && failure != Decision.NO_FAILURE)) {
            throw new CorruptDataException("position=%d has outcome=%d in a history, but failure=%d here"
                    .formatted(plan.getPosition(operation), known, failure));
        }
        return known;
    }

    /** Returns whether an evaluated operation is certain to be rejected. */
    static boolean isRejected(Plan plan, int operation) {
        return plan.isKnownRejected(operation) || findFailure(plan, operation) != Decision.NO_FAILURE;
    }

    /**
     * Takes over the results of a plan, which lies in one range of the outcome hash. It touches no account or queue, so
     * workers may change those meanwhile; {@link #linkChecks} must follow before the graph is drained.
     *
     * @param allEnqueued whether operations that can be decided alone have entries too
     */
    void decideRemaining(PlanResults planResults, boolean allEnqueued) {
        Plan plan = planResults.plan;
        if (plan.operationCount > 0) {
            recorder.countOutcomes(
                    plan.getPosition(0), planResults.committedHash, plan.operationCount - planResults.remainingCount);
        }
        for (int item = 0; item < planResults.remainingCount; item++) {
            int operation = planResults.remainingOperations[item];
            if (plan.routes[operation] == Plan.REMOTE) {
                addPassedOperation(plan, operation);
            } else if (plan.isRepeat[operation]) {
                decideRepeat(plan, operation);
            } else {
                decideGeneral(plan, operation, allEnqueued);
            }
        }
    }

    /** Completes {@link #decideRemaining} with its changes to the shards' queues. */
    void linkChecks() {
        for (int item = 0; item < unattachedDecisions.size(); item++) {
            graph.attach(unattachedDecisions.get(item), unattachedHandles.getInt(item));
        }
        for (int item = 0; item < decidedChecks.size(); item += 2) {
            long packed = decidedChecks.getLong(item);
            graph.decideCheck((int) (packed >> 1), decidedChecks.getLong(item + 1), (packed & 1) != 0);
        }
        unattachedDecisions.clear();
        unattachedHandles.clear();
        decidedChecks.clear();
    }

    /** Finishes what {@link ResultApplier#addResults} began. */
    public void completeResults() {
        recorder.storeDeferredOutcomes();
        graph.drain();
    }

    private static int findFailure(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        int failure =
                plan.isExpired(operation) ? Decision.encodeFailure(Rank.EXPIRY, EXPIRED_READ) : Decision.NO_FAILURE;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            failure = Math.min(failure, Decision.encodeFailure(checks.getRank(check), checks.reads[check]));
        }
        return failure;
    }

    private void addPassedOperation(Plan plan, int operation) {
        graph.addPassedOperation(
                plan.getPosition(operation),
                repairNanos,
                plan.getShape(operation),
                plan.getIdRank(operation),
                plan.packedParticipants[operation]);
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); index < limit; index++) {
            int check = checks.order[index];
            graph.addPassedCheck(checks.getRank(check), checks.handles[check], checks.amounts[check]);
        }
    }

    private void decideGeneral(Plan plan, int operation, boolean enqueued) {
        int outcome = decideAlone(plan, operation);
        if (outcome == Outcome.UNDECIDED) {
            startDecision(plan, operation);
            return;
        }
        for (int index = plan.getCheckStart(operation); enqueued && index < plan.getCheckLimit(operation); index++) {
            int check = plan.checks.order[index];
            decidedChecks.addLong((long) plan.checks.handles[check] << 1 | (outcome == Outcome.COMMITTED ? 1 : 0));
            decidedChecks.addLong(plan.checks.amounts[check]);
        }
        finish(plan, operation, outcome);
    }

    /** Starts the decision of an evaluated operation whose checks are enqueued. */
    private void startDecision(Plan plan, int operation) {
        Decision decision = graph.createDecision(plan.getPosition(operation));
        decision.repairNanos = repairNanos;
        decision.setShape(plan.getShape(operation));
        long tightestRead = PlanResults.findTightestRead(plan, operation);
        boolean passed = !plan.isExpired(operation) && tightestRead >= 0;
        if (plan.isMultiLedger(operation)) {
            plan.wrapPayload(operation, reader).readVarint();
            decision.setParticipants(participants, OperationCodec.decodeParticipants(reader, participants));
        } else if (!passed) {
            graph.addOwnRead(decision, Rank.SHAPE, plan.getShape(operation));
        }
        if (plan.isPending[operation]) {
            decision.waitForIdCheck(plan.getIdRank(operation));
            decision.opensAccount = plan.isOpen(operation);
            decision.withheldRead = passed ? tightestRead : LegRead.UNSETTLED;
        } else {
            if (passed) {
                recorder.results.addPassed(decision.position, plan.getIdRank(operation), tightestRead);
            }
            addRead(decision, plan.getIdRank(operation), LegRead.PASSED, passed);
        }
        if (plan.isExpired(operation)) {
            graph.addOwnRead(decision, Rank.EXPIRY, EXPIRED_READ);
        }
        if (plan.getKnownOutcome(operation) != Outcome.UNDECIDED) {
            graph.addOutcome(decision, plan.getKnownOutcome(operation));
        }
        addChecks(decision, plan, operation, passed);
    }

    private void addChecks(Decision decision, Plan plan, int operation, boolean passed) {
        if (plan.getCheckStart(operation) == plan.getCheckLimit(operation)) {
            // The creation of a ledger reads no account.
            decision.markPassed(Rank.ACCOUNT);
        }
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            if (checks.handles[check] > 0) {
                unattachedDecisions.add(decision);
                unattachedHandles.addInt(checks.handles[check]);
            } else if (checks.handles[check] != PlanChecks.NO_HANDLE) {
                graph.attachCheck(decision, checks.getRank(check), checks.handles[check], checks.amounts[check]);
            }
            if (checks.reads[check] != LegRead.UNSETTLED) {
                addRead(decision, checks.getRank(check), checks.reads[check], passed);
            }
        }
    }

    /** Decides an operation whose id was already claimed. It has no effect, so it blocks nothing. */
    private void decideRepeat(Plan plan, int operation) {
        long position = plan.getPosition(operation);
        if (Outcome.isFirstUse(plan.getKnownOutcome(operation))) {
            throw new CorruptDataException("position=%d has outcome=%d in a history, but reuses an id here"
                    .formatted(position, plan.getKnownOutcome(operation)));
        }
        history.read(plan.originalPositions[operation], record);
        if (plan.hasSameContent[operation]) {
            recorder.recordRepeat(position, record.position, record.timeMillis, record.outcome);
        } else {
            history.setOriginalAt(position, record.position, record.timeMillis);
            finish(plan, operation, Outcome.getConflict(plan.isOpen(operation)));
        }
    }

    private void finish(Plan plan, int operation, int outcome) {
        if (!plan.input.inHistory) {
            history.setOutcome(plan.getHistorySlot(operation), outcome);
        } else if (plan.getKnownOutcome(operation) == Outcome.UNDECIDED) {
            history.setOutcomeAt(plan.getPosition(operation), outcome);
        }
        recorder.recordStoredOutcome(plan.getPosition(operation), outcome);
    }

    private void addRead(Decision decision, int rank, long read, boolean publishedAsPassed) {
        if (publishedAsPassed) {
            decision.markPassed(rank);
        } else {
            graph.addOwnRead(decision, rank, read);
        }
    }
}
