package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.runtime.OutcomeConflictException;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;

/** Turns the evaluated operations that take no fast route into outcomes, at once or through the graph. */
public final class Decider {
    private static final long EXPIRED_READ = LegRead.encodeFailure(Outcome.EXPIRED);

    private final DependencyGraph graph;
    private final OutcomeRecorder recorder;

    private final History history;
    private final HistoryRecord record = new HistoryRecord();

    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    public Decider(DependencyGraph graph, OutcomeRecorder recorder, History history) {
        this.graph = graph;
        this.recorder = recorder;
        this.history = history;
    }

    /** Returns the outcome of an evaluated operation, if it is known or follows from this ledger's reads alone. */
    static int decideAlone(Plan plan, int operation) {
        boolean settled = plan.findTightestRead(operation) != LegRead.UNSETTLED;
        // Even a known outcome must not let an update overtake an undecided one.
        if (plan.isPending[operation] || (!settled && !plan.checksBalances(operation))) {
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
                : Outcome.isDuplicate(known)
                        || Decision.excludesOutcome(
                                failure, hasSettledRead(plan, operation, Rank.findFailedRank(known)), known)) {
            throw new OutcomeConflictException(
                    plan.getPosition(operation), known, "in a history, but failure=" + failure + " here");
        }
        return known;
    }

    /** Returns whether an evaluated operation is certain to be rejected. */
    static boolean isRejected(Plan plan, int operation) {
        return plan.isKnownRejected(operation) || findFailure(plan, operation) != Decision.NO_FAILURE;
    }

    private static boolean hasSettledRead(Plan plan, int operation, int rank) {
        for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
            if (plan.checks.getRank(check) == rank) {
                return plan.checks.reads[check] != LegRead.UNSETTLED;
            }
        }
        return false;
    }

    private static int findFailure(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        int failure =
                plan.isExpired(operation) ? Decision.encodeFailure(Rank.EXPIRY, EXPIRED_READ) : Decision.NO_FAILURE;
        for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
            failure = Math.min(failure, Decision.encodeFailure(checks.getRank(check), checks.reads[check]));
        }
        return failure;
    }

    /** Starts the decision of an evaluated operation whose checks are enqueued. */
    void startDecision(Plan plan, int operation) {
        Decision decision = graph.createDecision(plan.getPosition(operation));
        decision.repairNanos = plan.input.repairNanos;
        if (!plan.input.inHistory) {
            decision.historySlot = plan.getHistorySlot(operation);
        }
        decision.setShape(plan.getShape(operation));
        long tightestRead = plan.findTightestRead(operation);
        boolean passed = !plan.isExpired(operation) && tightestRead >= 0;
        if (plan.isMultiLedger(operation)) {
            ByteReader reader = plan.wrapPayload(operation, new ByteReader());
            decision.setParticipants(participants, RecordPayload.decodeParticipants(reader, participants));
        } else if (!passed) {
            graph.addOwnRead(decision, Rank.SHAPE, plan.getShape(operation));
        }
        if (plan.isPending[operation]) {
            decision.waitForIdCheck(plan.getIdRank(operation));
            decision.opensAccount = plan.isOpen(operation);
            decision.unpublishedRead = passed ? tightestRead : LegRead.UNSETTLED;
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
        for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
            if (checks.handles[check] != PlanChecks.NO_HANDLE) {
                graph.attachCheck(decision, checks.getRank(check), checks.handles[check], checks.amounts[check]);
            }
            if (checks.reads[check] != LegRead.UNSETTLED) {
                addRead(decision, checks.getRank(check), checks.reads[check], passed);
            }
        }
    }

    /** Decides an operation whose id was already claimed. It has no effect, so it blocks nothing. */
    void decideRepeat(Plan plan, int operation) {
        long position = plan.getPosition(operation);
        if (Outcome.isFirstUse(plan.getKnownOutcome(operation))) {
            throw new OutcomeConflictException(
                    position, plan.getKnownOutcome(operation), "in a history, but reuses an id here");
        }
        IdRecords.Original original = plan.originals[operation];
        if (original.hasSameContent()) {
            int outcome = original.outcome();
            if (outcome == Outcome.UNDECIDED) {
                history.read(original.position(), record);
                outcome = record.outcome;
            }
            recorder.recordRepeat(position, original.position(), original.timeMillis(), outcome);
        } else {
            recorder.recordOriginal(position, original.position(), original.timeMillis());
            finishOperation(plan, operation, Outcome.getConflict(plan.isOpen(operation)));
        }
    }

    void finishOperation(Plan plan, int operation, int outcome) {
        if (!plan.input.inHistory) {
            history.setOutcome(plan.getHistorySlot(operation), outcome);
        } else if (plan.getKnownOutcome(operation) == Outcome.UNDECIDED
                && !recorder.unverifiedOutcomes.verifyOutcome(plan.getPosition(operation), outcome)) {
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
