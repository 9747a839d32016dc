package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.IdIndex;
import java.util.Arrays;

/**
 * Executes an input, inline or on workers, with the same results.
 *
 * <p>A round on workers has three parallel passes. Each worker decodes a range of operations. Then it claims the ids of
 * its index partitions, and tries to prove that the checks on its accounts pass whichever earlier operations of the
 * round commit. Then it applies the single-ledger transfers whose checks were all proven, and enqueues the others,
 * which the node thread decides.
 */
final class PlanRunner {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int INLINE_PLAN_OPERATIONS = 128;

    /** A longer round has fewer barriers, but looser bounds. */
    private static final int WORKER_PLAN_OPERATIONS = 2048;

    private final PlanInput input;
    private final Plan[] plans;
    private final WorkerPool workers;
    private final History history;
    private final AccountShard[] shards;
    private final IdChecker[] idCheckers;
    private final Decider decider;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    /** There is one plan for each shard, and all decode the same input. */
    PlanRunner(
            Plan[] plans,
            WorkerPool workers,
            History history,
            IdIndex idIndex,
            AccountShard[] shards,
            Decider decider) {
        this.input = plans[0].input;
        this.plans = plans;
        this.workers = workers;
        this.history = history;
        this.shards = shards;
        this.decider = decider;
        idCheckers = new IdChecker[shards.length];
        Arrays.setAll(idCheckers, shard -> new IdChecker(idIndex, history, input));
    }

    IdChecker getIdChecker() {
        return idCheckers[0];
    }

    void runInline() {
        Plan plan = plans[0];
        for (int start = 0; start < input.count; start += INLINE_PLAN_OPERATIONS) {
            preparePlan(plan, start, Math.min(start + INLINE_PLAN_OPERATIONS, input.count));
            for (int shard = 0; shard < shards.length; shard++) {
                idCheckers[shard].claimIds(plan, plan.shards[shard]);
            }
            runOperations(plan);
        }
    }

    /** minEntryCount is the least number of decided entries that is worth another parallel pass. */
    void runOnWorkers(int minEntryCount) {
        int roundCount = Math.ceilDiv(input.count, WORKER_PLAN_OPERATIONS * plans.length);
        for (long round = 0; round < roundCount; round++) {
            int start = (int) (input.count * round / roundCount);
            runRound(start, (int) (input.count * (round + 1) / roundCount) - start, minEntryCount);
        }
    }

    private void runRound(int start, int count, int minEntryCount) {
        workers.runAll(plans.length, index -> {
            plans[index].reallocateScratch();
            preparePlan(plans[index], start + count * index / plans.length, start + count * (index + 1) / plans.length);
        });
        // A proof assumes that no account is opened and no limit or state changes during the round.
        boolean provable = hasOnlyTransfers();
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                idCheckers[shard].claimIds(plan, plan.shards[shard]);
            }
            if (provable) {
                proveChecks(shard);
            }
        });
        if (!provable) {
            Arrays.stream(plans).forEach(this::runOperations);
            return;
        }
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                applyChecks(plan.shards[shard], shards[shard]);
            }
            storeCommits(plans[shard]);
        });
        for (Plan plan : plans) {
            decideOperations(plan);
        }
        decider.graph.drainOnWorkers(workers, minEntryCount);
    }

    private boolean hasOnlyTransfers() {
        for (Plan plan : plans) {
            if (!plan.hasOnlyTransfers) {
                return false;
            }
        }
        return true;
    }

    private void preparePlan(Plan plan, int firstIndex, int limitIndex) {
        plan.decode(firstIndex, limitIndex);
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
    }

    private void runOperations(Plan plan) {
        for (int shard = 0; shard < shards.length; shard++) {
            shards[shard].prefetchAccounts(plan.shards[shard]);
        }
        for (int index = plan.firstIndex; index < plan.limitIndex; index++) {
            if (input.isRepeat[index]) {
                decider.decideRepeat(plan.getOperation(index), input.inHistory);
            } else {
                runOperation(plan, plan.getOperation(index));
            }
        }
        decider.graph.drain();
    }

    private void runOperation(Plan plan, PlannedOperation operation) {
        boolean rejected = operation.expired;
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            PlannedCheck check = plan.getCheck(index);
            shards[check.shard].evaluate(check);
            rejected |= LegRead.isFailure(check.read);
            if (check.kind == PlannedCheck.UPDATE && check.slot >= 0 && !input.inHistory) {
                history.setAuxiliary(operation.location, shards[check.shard].getPackedTerms(check));
            }
        }
        int outcome = Decider.decideAlone(plan, operation);
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            PlannedCheck check = plan.getCheck(index);
            if (outcome == Outcome.COMMITTED) {
                shards[check.shard].apply(check);
            } else if (outcome == Outcome.UNDECIDED) {
                shards[check.shard].enqueue(check, operation.position, rejected);
            }
        }
        if (outcome == Outcome.UNDECIDED) {
            decider.startDecision(plan, operation);
        } else {
            decider.finish(operation, outcome, input.inHistory);
        }
    }

    private void proveChecks(int shardIndex) {
        AccountShard shard = shards[shardIndex];
        int checkCount = 0;
        for (Plan plan : plans) {
            checkCount += plan.shards[shardIndex].checkCount;
        }
        shard.volumes.reset(checkCount);
        for (Plan plan : plans) {
            PlanShard planShard = plan.shards[shardIndex];
            shard.prefetchAccounts(planShard);
            for (int index = 0; index < planShard.checkCount; index++) {
                PlannedCheck check = planShard.checks[index];
                shard.evaluateWithVolumes(check);
                if (check.read < 0) {
                    input.isUnproven[check.inputIndex] = true;
                    if (check.read != LegRead.UNSETTLED) {
                        input.isRejected[check.inputIndex] = true;
                    }
                }
            }
        }
    }

    private void applyChecks(PlanShard planShard, AccountShard shard) {
        shard.prefetchSlots(planShard);
        for (int index = 0; index < planShard.checkCount; index++) {
            PlannedCheck check = planShard.checks[index];
            if (!input.isUnproven[check.inputIndex]) {
                shard.apply(check);
            } else if (!input.isRepeat[check.inputIndex]) {
                runUnprovenCheck(check, shard);
            }
        }
    }

    private void runUnprovenCheck(PlannedCheck check, AccountShard shard) {
        if (check.read == LegRead.UNSETTLED) {
            // The queue's bounds are tighter than the proof's, because they exclude the proven transfers.
            shard.evaluate(check);
        }
        int knownOutcome = input.knownOutcomes[check.inputIndex];
        if (knownOutcome == Outcome.UNDECIDED) {
            shard.enqueue(check, input.positions[check.inputIndex], input.isRejected[check.inputIndex]);
        } else if (knownOutcome == Outcome.COMMITTED && !LegRead.isFailure(check.read)) {
            // A contradiction between the two is reported when the operation is decided.
            shard.apply(check);
        }
    }

    private void storeCommits(Plan plan) {
        for (int index = plan.firstIndex; index < plan.limitIndex && !input.inHistory; index++) {
            if (!input.isUnproven[index]) {
                history.setOutcome(input.locations[index], Outcome.COMMITTED);
            }
        }
    }

    private void decideOperations(Plan plan) {
        prefetchSum += plan.prefetchUnproven();
        for (int index = plan.firstIndex; index < plan.limitIndex; index++) {
            if (!input.isUnproven[index]) {
                decider.publishOutcome(input.positions[index], Outcome.COMMITTED, 0, 0);
            } else if (input.isRepeat[index]) {
                decider.decideRepeat(plan.getOperation(index), input.inHistory);
            } else {
                decideEnqueued(plan, plan.getOperation(index));
            }
        }
    }

    private void decideEnqueued(Plan plan, PlannedOperation operation) {
        int outcome = Decider.decideAlone(plan, operation);
        if (outcome == Outcome.UNDECIDED) {
            decider.startDecision(plan, operation);
            return;
        }
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            int entryHandle = plan.getCheck(index).entryHandle;
            if (entryHandle != PlannedCheck.NO_ENTRY) {
                decider.graph.decideEntry(entryHandle, outcome == Outcome.COMMITTED);
            }
        }
        decider.finish(operation, outcome, input.inHistory);
    }
}
