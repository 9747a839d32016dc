package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.IdIndex;
import com.hexmoor.server.wire.ResultStream;
import java.util.Arrays;

/**
 * Executes an input, inline or on workers, with the same results.
 *
 * <p>A round on workers has three parallel passes. Each worker decodes a range of operations. Then it claims the ids of
 * its index partitions, and tries to prove that the checks on its accounts pass whichever earlier operations of the
 * round commit. Then it applies or enqueues those checks, and encodes the results of the proven operations in its
 * range. The node thread decides the others.
 */
final class PlanRunner {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int INLINE_PLAN_OPERATIONS = 128;

    /** A longer round has fewer barriers, but looser bounds, and its accounts leave the caches between the passes. */
    private static final int WORKER_PLAN_OPERATIONS = 256;

    /**
     * The collector moves the workers' scratch objects next to each other, where they share cache lines. After this many
     * rounds, each worker allocates new ones in its own buffer.
     */
    private static final int REALLOCATION_ROUNDS = 256;

    private final PlanInput input;
    private final Plan[] plans;
    private final PlanResults[] planResults;
    private final WorkerPool workers;
    private final History history;
    private final AccountShard[] shards;
    private final IdChecker[] idCheckers;
    private final Decider decider;
    private long roundCount;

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
        Arrays.setAll(idCheckers, shard -> new IdChecker(idIndex, history, shard));
        planResults = new PlanResults[plans.length];
        Arrays.setAll(planResults, index -> new PlanResults(plans[index], history));
    }

    IdChecker getIdChecker() {
        return idCheckers[0];
    }

    void runInline() {
        Plan plan = plans[0];
        for (int start = 0; start < input.count; start += INLINE_PLAN_OPERATIONS) {
            preparePlan(plan, start, Math.min(INLINE_PLAN_OPERATIONS, input.count - start));
            for (IdChecker idChecker : idCheckers) {
                idChecker.claimIds(plan);
            }
            runInOrder(0);
        }
    }

    /** minEntryCount is the least number of decided entries that is worth another parallel pass. */
    void runOnWorkers(int minEntryCount) {
        int inputRoundCount = Math.ceilDiv(input.count, WORKER_PLAN_OPERATIONS * plans.length);
        for (long round = 0; round < inputRoundCount; round++) {
            int start = (int) (input.count * round / inputRoundCount);
            runRound(start, (int) (input.count * (round + 1) / inputRoundCount) - start, minEntryCount);
        }
        input.acquireLines(input.count);
    }

    private void runRound(int start, int count, int minEntryCount) {
        boolean reallocates = roundCount++ % REALLOCATION_ROUNDS == 0;
        workers.runAll(plans.length, index -> {
            if (reallocates) {
                plans[index].reallocateScratch();
                planResults[index].stream = new ResultStream();
            }
            int offset = count * index / plans.length;
            int limit = count * (index + 1) / plans.length;
            plans[index].acquireLines();
            plans[index].prefetchSum = input.loadOperations(start + offset, start + limit);
            preparePlan(plans[index], start + offset, limit - offset);
        });
        // A proof assumes that no account is opened and no limit or state changes during the round.
        boolean provable = hasOnlyTransfers();
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                idCheckers[shard].claimIds(plan);
            }
            if (provable) {
                proveChecks(shard);
            }
        });
        if (!provable) {
            for (int index = 0; index < plans.length; index++) {
                runInOrder(index);
            }
            return;
        }
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                applyChecks(plan, shard);
            }
            plans[shard].prefetchSum = plans[shard].checks.loadReads();
            planResults[shard].recordProven(planResults[shard].stream);
        });
        for (int index = 0; index < plans.length; index++) {
            decider.results.addAll(planResults[index].stream);
            planResults[index].stream.clear();
            prefetchSum = plans[index].loadRemoteOperations();
            decider.decideRemaining(planResults[index], true);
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

    private void preparePlan(Plan plan, int firstIndex, int count) {
        plan.decode(firstIndex, count);
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
    }

    private void runInOrder(int planIndex) {
        Plan plan = plans[planIndex];
        for (int shard = 0; shard < shards.length; shard++) {
            shards[shard].findSlots(plan.checks, shard);
        }
        for (int operation = 0; operation < plan.operationCount; operation++) {
            if (!plan.isRepeat[operation]) {
                runOperation(plan, operation);
            }
        }
        planResults[planIndex].recordProven(decider.results);
        decider.decideRemaining(planResults[planIndex], false);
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

    /** An open moves slots, and the history stores the terms that an update replaces. */
    private void prepareAmidAdministration(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            AccountShard shard = getShard(checks, check);
            long slot = checks.getKind(check) == PlanChecks.OPEN ? -1 : shard.table.find(checks.accounts[check]);
            checks.slots[check] = slot;
            if (checks.getKind(check) == PlanChecks.UPDATE && slot >= 0 && !input.inHistory) {
                history.setAuxiliary(plan.getLocation(operation), shard.getPackedTerms(slot));
            }
        }
    }

    private void applyOperation(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); index < limit; index++) {
            int check = checks.order[index];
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
            boolean rejected = Decider.isRejected(plan, operation);
            for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
                int check = checks.order[index];
                getShard(checks, check).enqueue(checks, check, plan.getPosition(operation), rejected);
            }
        }
    }

    private AccountShard getShard(PlanChecks checks, int check) {
        return shards[checks.regions.getShard(check)];
    }

    private void proveChecks(int shardIndex) {
        AccountShard shard = shards[shardIndex];
        int checkCount = 0;
        for (Plan plan : plans) {
            checkCount += plan.checks.regions.getLimit(shardIndex) - plan.checks.regions.getStart(shardIndex);
        }
        shard.volumes.reset(checkCount);
        for (Plan plan : plans) {
            PlanChecks checks = plan.checks;
            shard.prefetchSum = checks.acquireShardLines(shardIndex);
            shard.findSlots(checks, shardIndex);
            int limit = checks.regions.getLimit(shardIndex);
            for (int check = checks.regions.getStart(shardIndex); check < limit; check++) {
                long read = shard.evaluateWithVolumes(checks, check);
                if (read < 0) {
                    // If workers race, GENERAL may replace REJECTED, which only widens bounds until the drain.
                    int operation = checks.getOperation(check);
                    boolean rejected = read != LegRead.UNSETTLED || plan.routes[operation] == Plan.REJECTED;
                    plan.routes[operation] = rejected ? Plan.REJECTED : Plan.GENERAL;
                }
            }
        }
    }

    private void applyChecks(Plan plan, int shardIndex) {
        AccountShard shard = shards[shardIndex];
        PlanChecks checks = plan.checks;
        int limit = checks.regions.getLimit(shardIndex);
        shard.prefetchSum =
                plan.loadRoutes() + shard.table.loadAll(checks.slots, checks.regions.getStart(shardIndex), limit);
        for (int check = checks.regions.getStart(shardIndex); check < limit; check++) {
            int operation = checks.getOperation(check);
            byte route = plan.routes[operation];
            if (route == Plan.DIRECT) {
                shard.apply(checks, check);
            } else if (route == Plan.REMOTE) {
                shard.addPassedCheck(checks, check, plan.getPosition(operation));
            } else if (!plan.isRepeat[operation]) {
                runUnprovenCheck(plan, operation, check, shard);
            }
        }
    }

    private void runUnprovenCheck(Plan plan, int operation, int check, AccountShard shard) {
        PlanChecks checks = plan.checks;
        if (checks.reads[check] == LegRead.UNSETTLED) {
            // The queue's bounds are tighter than the proof's, because they exclude the proven transfers.
            shard.evaluate(checks, check, 0, 0);
        }
        int knownOutcome = plan.getKnownOutcome(operation);
        if (knownOutcome == Outcome.UNDECIDED) {
            shard.enqueue(checks, check, plan.getPosition(operation), plan.routes[operation] == Plan.REJECTED);
        } else if (knownOutcome == Outcome.COMMITTED && !LegRead.isFailure(checks.reads[check])) {
            // A contradiction between the two is reported when the operation is decided.
            shard.apply(checks, check);
        }
    }
}
