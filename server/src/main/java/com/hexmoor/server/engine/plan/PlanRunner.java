package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.Accounts;
import com.hexmoor.server.engine.state.OutcomeHash;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;

/** Executes plans whose ids are claimed, operation by operation. This is the only stage that reads accounts. */
public final class PlanRunner extends Padded {
    private final Accounts accounts;
    private final DependencyGraph graph;
    private final Decider decider;
    private final OutcomeRecorder recorder;
    private final History history;

    // The run of committed single-ledger operations that is not yet published; empty while rangeFirst is 0.
    private long rangeFirst;
    private long rangeLast;

    // The plan's commits that the recorder has not yet counted.
    private long committedHash;
    private int committedCount;

    public PlanRunner(
            Accounts accounts, DependencyGraph graph, Decider decider, OutcomeRecorder recorder, History history) {
        this.accounts = accounts;
        this.graph = graph;
        this.decider = decider;
        this.recorder = recorder;
        this.history = history;
    }

    /** Finishes what {@link ResultApplier#addResults} began. */
    public void completeResults() {
        recorder.storeDeferredOutcomes();
        graph.drain();
    }

    /** plan must lie in one range of the outcome hash. */
    void runPlan(Plan plan) {
        accounts.prepareChecks(plan.checks, plan.getCheckStart(plan.operationCount));
        committedHash = 0;
        committedCount = 0;
        for (int operation = 0; operation < plan.operationCount; operation++) {
            if (!plan.hasOnlyTransfers) {
                prepareAmidAdministration(plan, operation);
            }
            if (!tryRunOrdinaryOperation(plan, operation)) {
                runOperation(plan, operation);
            }
        }
        publishRange(plan);
        recorder.countOutcomes(plan.getPosition(0), committedHash, committedCount);
        graph.drain();
    }

    private boolean tryRunOrdinaryOperation(Plan plan, int operation) {
        if (plan.routes[operation] == Plan.GENERAL || !plan.hasOrdinaryLegs(operation)) {
            return false;
        }
        PlanChecks checks = plan.checks;
        int start = plan.getCheckStart(operation);
        int limit = plan.getCheckLimit(operation);
        long tightestRead = accounts.tryAddLegs(checks, start, limit);
        if (tightestRead < 0) {
            return false;
        }
        if (plan.routes[operation] == Plan.DIRECT) {
            recordCommit(plan, operation);
        } else {
            addPassedOperation(plan, operation, tightestRead);
            for (int check = start; check < limit; check++) {
                graph.addPassedCheck(
                        checks.getRank(check), accounts.addToPendingSums(checks, check), checks.amounts[check]);
            }
        }
        return true;
    }

    private void runOperation(Plan plan, int operation) {
        if (evaluateChecks(plan, operation) < 0 || plan.routes[operation] == Plan.GENERAL) {
            runGeneralOperation(plan, operation);
        } else if (plan.routes[operation] == Plan.DIRECT) {
            applyChecks(plan, operation);
            recordCommit(plan, operation);
        } else {
            addPassedOperation(plan, operation, plan.findTightestRead(operation));
            addPassedChecks(plan, operation);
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

    private void recordCommit(Plan plan, int operation) {
        if (!plan.input.inHistory) {
            history.setOutcome(plan.getHistorySlot(operation), Outcome.COMMITTED);
        }
        long position = plan.getPosition(operation);
        committedHash += OutcomeHash.hashOutcome(position, Outcome.COMMITTED);
        committedCount++;
        if (plan.isMultiLedger(operation)) {
            recorder.results.addOutcome(position, Outcome.COMMITTED, 0, 0);
        } else {
            rangeFirst = rangeFirst == 0 ? position : rangeFirst;
            rangeLast = position;
        }
    }

    private void publishRange(Plan plan) {
        if (rangeFirst != 0) {
            recorder.results.addCommittedRange(plan.ledger, rangeFirst, rangeLast);
            rangeFirst = 0;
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
    private void addPassedOperation(Plan plan, int operation, long tightestRead) {
        long position = plan.getPosition(operation);
        graph.addPassedOperation(
                position,
                plan.input.repairNanos,
                plan.getShape(operation),
                plan.getIdRank(operation),
                plan.packedParticipants[operation],
                plan.getHistorySlot(operation));
        recorder.results.addPassed(position, plan.getIdRank(operation), tightestRead);
    }

    private void addPassedChecks(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int check = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); check < limit; check++) {
            accounts.addPassedCheck(checks, check, plan.getPosition(operation));
            graph.addPassedCheck(checks.getRank(check), checks.handles[check], checks.amounts[check]);
        }
    }

    private void runGeneralOperation(Plan plan, int operation) {
        if (!plan.isMultiLedger(operation)) {
            publishRange(plan);
        }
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
