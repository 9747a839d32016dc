package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OrdinaryChecks;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import com.hexmoor.server.ledger.engine.state.WaitPredictor;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.messages.ReservationIds;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;

/** Executes plans whose ids are claimed, operation by operation. This is the only stage that reads accounts. */
public final class PlanRunner extends Padded {
    final Accounts accounts;
    private final OrdinaryChecks ordinaryChecks;
    private final DependencyGraph graph;
    private final Decider decider;
    private final OutcomeRecorder recorder;
    private final History history;
    private final WaitPredictor predictor;

    /** The operations of the plan from this one on have taken a fast route, and their commits are not yet recorded. */
    private int firstUnrecorded;

    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    public PlanRunner(
            Accounts accounts,
            DependencyGraph graph,
            Decider decider,
            OutcomeRecorder recorder,
            History history,
            WaitPredictor predictor) {
        this.accounts = accounts;
        ordinaryChecks = new OrdinaryChecks(accounts);
        this.graph = graph;
        this.decider = decider;
        this.recorder = recorder;
        this.history = history;
        this.predictor = predictor;
    }

    /** Finishes what {@link ResultApplier#addResults} began. */
    public void completeResults() {
        recorder.storeDeferredOutcomes();
        graph.drain();
    }

    /** plan must lie in one range of the outcome hash. */
    void runPlan(Plan plan, Workspace workspace) {
        workspace.startExecution(plan);
        ordinaryChecks.prepareChecks(plan.checks, plan.getCheckStart(plan.operationCount));
        firstUnrecorded = 0;
        for (int operation = 0, ordinaryLimit = 0; operation < plan.operationCount; operation++) {
            if (operation >= ordinaryLimit) {
                ordinaryLimit = plan.findOrdinaryLimit(operation);
                if (!plan.hasOnlyTransfers) {
                    ordinaryChecks.refreshSlots(
                            plan.checks, plan.getCheckStart(operation), plan.getCheckStart(ordinaryLimit));
                }
            }
            // The ordinary path does not see evicted entries.
            if (operation < ordinaryLimit && accounts.queues.evicted == null) {
                operation = runOrdinaryOperations(plan, operation, ordinaryLimit);
            }
            if (operation < plan.operationCount) {
                if (!plan.hasOnlyTransfers) {
                    prepareAmidAdministration(plan, operation);
                }
                runOperation(plan, operation);
            }
        }
        recordCommits(plan, firstUnrecorded, plan.operationCount);
        graph.drain();
        if (predictor.hasReleasableDebits()) {
            releaseDebits(plan);
        }
        workspace.finishExecution(plan);
    }

    /** Ends the reservations of plan's debits, which the accounts' bounds now include. */
    private void releaseDebits(Plan plan) {
        for (int operation = 0; operation < plan.operationCount; operation++) {
            int offset = Plan.ID_FIELD_COUNT * operation;
            for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
                if (plan.checks.amounts[check] < 0) {
                    predictor.releaseDebit(
                            ReservationIds.computeHigh(plan.idFields[offset], plan.idFields[offset + 1]),
                            plan.idFields[offset + 2],
                            plan.checks.accounts[check]);
                }
            }
        }
    }

    /**
     * Runs operations from start on as long as they clearly pass, and returns the index after them. Each part of the work has a
     * short loop of its own, whose iterations the processor overlaps.
     */
    private int runOrdinaryOperations(Plan plan, int start, int limit) {
        PlanChecks checks = plan.checks;
        int checkLimit = ordinaryChecks.addLegs(checks, plan.getCheckStart(start), plan.getCheckStart(limit));
        int[] selectedOperations = plan.selectedOperations;
        int end = start;
        int remoteCount = 0;
        for (; end < limit && plan.getCheckLimit(end) <= checkLimit; end++) {
            selectedOperations[remoteCount] = end;
            remoteCount += plan.routes[end] - Plan.DIRECT;
        }
        ordinaryChecks.completeLegs(checks, plan.getCheckStart(start), plan.getCheckStart(end), checkLimit);
        for (int item = 0; item < remoteCount; item++) {
            addPassedOperation(plan, selectedOperations[item]);
        }
        return end;
    }

    private void runOperation(Plan plan, int operation) {
        if (evaluateChecks(plan, operation) < 0 || plan.routes[operation] == Plan.GENERAL) {
            // A repeat reads the outcome of its original.
            recordCommits(plan, firstUnrecorded, operation);
            firstUnrecorded = operation + 1;
            runGeneralOperation(plan, operation);
        } else if (plan.routes[operation] == Plan.DIRECT) {
            applyChecks(plan, operation);
        } else {
            for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
                accounts.addPassedCheck(plan.checks, check, plan.getPosition(operation));
            }
            addPassedOperation(plan, operation);
        }
    }

    /** Returns a negative value if a check fails or is unsettled. */
    private long evaluateChecks(Plan plan, int operation) {
        long combinedReads = 0;
        for (int check = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); check < limit; check++) {
            combinedReads |= accounts.evaluate(plan.checks, check);
        }
        return combinedReads;
    }

    /** An open moves slots. It need not wait for its id check if the table lacks the account. */
    private void prepareAmidAdministration(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
            checks.slots[check] = accounts.table.find(checks.accounts[check]);
            if (plan.isOpen(operation) && checks.slots[check] < 0) {
                plan.isPending[operation] = false;
            }
        }
    }

    /** Stores, counts and publishes the outcomes of the DIRECT operations in [start, limit). The others must be REMOTE. */
    private void recordCommits(Plan plan, int start, int limit) {
        int[] outcomes = plan.outcomes;
        long hashSum = 0;
        int committedCount = 0;
        for (int operation = start; operation < limit; operation++) {
            // A branch on the route would be unpredictable.
            int directMask = plan.routes[operation] - Plan.REMOTE;
            hashSum += RecordDigest.hashOutcome(plan.getPosition(operation), Outcome.COMMITTED) & directMask;
            committedCount -= directMask;
            outcomes[operation] = (Outcome.COMMITTED & directMask) | (Outcome.UNDECIDED & ~directMask);
        }
        if (committedCount > 0) {
            recorder.countOutcomes(plan.getPosition(start), hashSum, committedCount);
            for (int operation = start; operation < limit && !plan.input.inHistory; ) {
                operation += history.setOutcomes(plan.getHistorySlot(operation), outcomes, operation, limit);
            }
            publishCommits(plan, start, limit);
        }
    }

    private void publishCommits(Plan plan, int start, int limit) {
        recorder.results.addCommittedRange(plan.ledger, plan.getPosition(start), plan.getPosition(limit - 1));
        for (int operation = start; operation < limit && plan.hasKnownOutcomes; operation++) {
            if (plan.routes[operation] == Plan.DIRECT && plan.isMultiLedger(operation)) {
                recorder.results.addOutcome(plan.getPosition(operation), Outcome.COMMITTED, 0, 0);
            }
        }
    }

    private void applyChecks(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int check = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); check < limit; check++) {
            if (checks.getKind(check) == PlanChecks.UPDATE) {
                recorder.onUpdateCommitted(plan.getPosition(operation), checks.accounts[check]);
            }
            accounts.apply(checks, check);
        }
    }

    /** Adds an operation that has passed here and waits only for other ledgers. */
    private void addPassedOperation(Plan plan, int operation) {
        long position = plan.getPosition(operation);
        graph.addPassedOperation(
                position,
                plan.input.repairNanos,
                plan.getShape(operation),
                plan.getIdRank(operation),
                plan.packedParticipants[operation],
                plan.getHistorySlot(operation));
        if (OperationCodec.getParticipantCount(plan.getShape(operation)) > Decision.MAX_PACKED_PARTICIPANTS) {
            ByteReader payload = plan.wrapPayload(operation, new ByteReader());
            graph.addUnpackedParticipants(participants, RecordPayload.decodeParticipants(payload, participants));
        }
        recorder.results.addPassed(position, plan.getIdRank(operation), plan.findTightestRead(operation));
        PlanChecks checks = plan.checks;
        for (int check = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); check < limit; check++) {
            graph.addPassedCheck(checks.getRank(check), checks.handles[check], checks.amounts[check]);
        }
    }

    private void runGeneralOperation(Plan plan, int operation) {
        if (plan.isRepeat[operation]) {
            decider.decideRepeat(plan, operation);
            return;
        }
        int outcome = Decider.decideAlone(plan, operation);
        if (outcome == Outcome.UNDECIDED) {
            // An open that waits has found its account.
            boolean rejected = plan.isOpen(operation) || Decider.isRejected(plan, operation);
            for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
                accounts.enqueue(plan.checks, check, plan.getPosition(operation), rejected);
            }
            decider.startDecision(plan, operation);
            return;
        }
        if (outcome == Outcome.COMMITTED) {
            applyChecks(plan, operation);
        }
        decider.finishOperation(plan, operation, outcome);
    }
}
