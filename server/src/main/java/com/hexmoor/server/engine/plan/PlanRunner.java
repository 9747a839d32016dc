package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.AccountShard;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.ids.IdIndex;

/** Executes an input on the node thread, operation by operation. {@link PlanPipeline} gives the same results. */
public final class PlanRunner {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int PLAN_OPERATIONS = 128;

    final PlanInput input;
    final History history;
    final AccountShard[] shards;
    final Decider decider;

    private final IdChecker idChecker;
    private final PlanResults inlineResults;

    /** plan must have one id shard. */
    public PlanRunner(Plan plan, History history, IdIndex idIndex, AccountShard[] shards, Decider decider) {
        this.input = plan.input;
        this.history = history;
        this.shards = shards;
        this.decider = decider;
        idChecker = new IdChecker(idIndex, history, 0);
        inlineResults = new PlanResults(plan, history);
    }

    public void runInput() {
        decider.completeResults();
        Plan plan = inlineResults.plan;
        for (int start = 0; start < input.count; start += PLAN_OPERATIONS) {
            preparePlan(plan, start, Math.min(PLAN_OPERATIONS, input.count - start));
            idChecker.claimIds(plan);
            runInOrder(inlineResults);
        }
    }

    /** Decodes a range of the input and writes its records. Workers may call it. */
    void preparePlan(Plan plan, int firstIndex, int count) {
        plan.decode(firstIndex, count);
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
    }

    /** Executes a prepared plan whose ids are claimed. */
    void runInOrder(PlanResults planResults) {
        Plan plan = planResults.plan;
        for (int shard = 0; shard < shards.length; shard++) {
            shards[shard].findSlots(plan.checks, shard);
        }
        for (int operation = 0; operation < plan.operationCount; operation++) {
            if (!plan.isRepeat[operation]) {
                runOperation(plan, operation);
            }
        }
        planResults.recordProven(decider.recorder.results);
        decider.decideRemaining(planResults, false);
        decider.linkChecks();
        decider.graph.drain();
    }

    private void runOperation(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        int start = plan.getCheckStart(operation);
        int limit = plan.getCheckLimit(operation);
        if (!plan.hasOnlyTransfers) {
            prepareAmidAdministration(plan, operation);
        }
        long combinedReads = 0;
        for (int index = start; index < limit; index++) {
            int check = checks.order[index];
            combinedReads |= getShard(checks, check).evaluate(checks, check, 0, 0);
        }
        byte route = plan.routes[operation];
        if (combinedReads < 0 || route >= Plan.GENERAL) {
            runGeneralOperation(plan, operation);
        } else if (route == Plan.DIRECT) {
            applyOperation(plan, operation);
        } else {
            for (int index = start; index < limit; index++) {
                int check = checks.order[index];
                getShard(checks, check).addPassedCheck(checks, check, plan.getPosition(operation));
            }
        }
    }

    /** An open moves slots. It need not wait for its id check if the table lacks the account. */
    private void prepareAmidAdministration(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            AccountShard shard = getShard(checks, check);
            checks.slots[check] = shard.table.find(checks.accounts[check]);
            if (plan.isOpen(operation) && checks.slots[check] < 0) {
                plan.isPending[operation] = false;
            }
        }
    }

    private void applyOperation(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); index < limit; index++) {
            int check = checks.order[index];
            if (checks.getKind(check) == PlanChecks.UPDATE) {
                decider.recorder.onUpdateCommitted(plan.getPosition(operation), checks.accounts[check]);
            }
            getShard(checks, check).apply(checks, check);
        }
    }

    private void runGeneralOperation(Plan plan, int operation) {
        plan.routes[operation] = Plan.GENERAL;
        int outcome = Decider.decideAlone(plan, operation);
        if (outcome == Outcome.COMMITTED) {
            applyOperation(plan, operation);
        } else if (outcome == Outcome.UNDECIDED) {
            PlanChecks checks = plan.checks;
            // An open that waits has found its account.
            boolean rejected = plan.isOpen(operation) || Decider.isRejected(plan, operation);
            for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
                int check = checks.order[index];
                getShard(checks, check).enqueue(checks, check, plan.getPosition(operation), rejected);
            }
        }
    }

    private AccountShard getShard(PlanChecks checks, int check) {
        return shards[checks.regions.getShard(check)];
    }
}
