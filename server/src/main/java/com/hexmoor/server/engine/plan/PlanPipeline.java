package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.AccountShard;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.wire.ResultStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes an input on workers, with the results of {@link PlanRunner}. The input is split into rounds, and each round
 * passes four stages:
 *
 * <ol>
 *   <li>Decode: each task decodes one plan and writes its records.
 *   <li>Prove: each id shard claims its ids, and each account shard tries to prove that its checks pass whichever
 *       earlier operations of the round commit.
 *   <li>Apply: each shard applies or enqueues those checks, and each plan encodes the results of its proven operations.
 *   <li>Decide: one task adds the other operations to the graph.
 * </ol>
 *
 * A step runs all stages at once, on consecutive rounds. It thus needs one barrier for each round, and a worker whose
 * shard has little work takes over other tasks.
 */
public final class PlanPipeline {
    /** A longer round has fewer barriers, but looser bounds, and its accounts leave the caches between the stages. */
    private static final int MAX_PLAN_OPERATIONS = 256;

    private static final int STAGE_COUNT = 4;

    /**
     * The collector moves the workers' scratch objects next to each other, where they share cache lines. After this many
     * uses of a round, each worker allocates new ones in its own buffer.
     */
    private static final int REALLOCATION_USES = 64;

    /** Consecutive operations, in one plan for each worker. */
    private static final class Round {
        final Plan[] plans;
        final PlanResults[] results;
        int firstIndex;
        int operationCount;
        long useCount;

        Round(PlanRunner runner, Supplier<Plan> createPlan) {
            plans = new Plan[runner.shards.length];
            results = new PlanResults[plans.length];
            Arrays.setAll(plans, index -> createPlan.get());
            Arrays.setAll(results, index -> new PlanResults(plans[index], runner.history));
        }

        /** A proof assumes that no account is opened and no limit or state changes during the round. */
        boolean isProvable() {
            for (Plan plan : plans) {
                if (!plan.hasOnlyTransfers) {
                    return false;
                }
            }
            return true;
        }
    }

    private final PlanRunner runner;
    private final WorkerPool workers;
    private final PlanInput input;
    private final AccountShard[] shards;

    /** Up to two for each worker, because shorter tasks even out the end of a step. */
    private final IdChecker[] idCheckers;

    private final Decider decider;
    private final int planOperationCount;
    private final Round[] rounds = new Round[STAGE_COUNT];

    /**
     * A worker's tasks in a step, in the order in which it takes them: the short ones last, which evens out the end.
     * Calls through a list also keep the compiler from merging them into one method that is slow to compile.
     */
    private final List<IntConsumer> tasks = List.of(
            this::runDecideTask,
            this::runShardTask,
            this::runDecodeTask,
            worker -> runIdTask(2 * worker),
            worker -> runIdTask(2 * worker + 1),
            this::runRecordTask);

    // The round in each stage.
    private @Nullable Round decoding;
    private @Nullable Round proving;
    private @Nullable Round applying;
    private @Nullable Round deciding;
    private boolean isProvable;

    /** The first step has only a round to decode, so its other tasks complete the results that precede the input. */
    private boolean isFirstStep;

    /**
     * @param createPlan creates a plan with the given number of id shards
     * @param parallelThreshold if below the size of a plan, shortens the plans, so that small inputs fill the pipeline too
     */
    public PlanPipeline(
            PlanRunner runner,
            IdIndex idIndex,
            WorkerPool workers,
            IntFunction<Plan> createPlan,
            int parallelThreshold) {
        planOperationCount = Math.clamp(parallelThreshold, 1, MAX_PLAN_OPERATIONS);
        this.runner = runner;
        this.workers = workers;
        input = runner.input;
        shards = runner.shards;
        decider = runner.decider;
        idCheckers = new IdChecker[Math.min(2 * shards.length, IdIndex.SHARD_COUNT)];
        Arrays.setAll(idCheckers, shard -> new IdChecker(idIndex, runner.history, shard));
        Arrays.setAll(rounds, index -> new Round(runner, () -> createPlan.apply(idCheckers.length)));
    }

    /** minEntryCount is the least number of decided entries that is worth another parallel pass. */
    public void runInput(int minEntryCount) {
        int roundCount = Math.ceilDiv(input.count, planOperationCount * shards.length);
        decider.graph.updateReadyDecisions();
        for (int step = 0; step < roundCount || proving != null || applying != null; step++) {
            decoding = step < roundCount ? startRound(step, roundCount) : null;
            isFirstStep = step == 0;
            workers.runAll(shards.length * tasks.size(), this::runTask);
            if (isFirstStep) {
                decider.graph.drain();
            }
            advanceRounds(minEntryCount);
        }
        settleAppliedRounds(minEntryCount);
        input.sharedCount = input.count;
    }

    private Round startRound(int index, long roundCount) {
        Round round = rounds[index % STAGE_COUNT];
        round.firstIndex = (int) ((long) input.count * index / roundCount);
        round.operationCount = (int) (input.count * (index + 1L) / roundCount) - round.firstIndex;
        round.useCount++;
        return round;
    }

    private void advanceRounds(int minEntryCount) {
        deciding = applying;
        applying = proving;
        proving = decoding;
        if (applying != null && !isProvable) {
            settleAppliedRounds(minEntryCount);
            for (PlanResults planResults : applying.results) {
                runner.runInOrder(planResults);
            }
            applying = null;
        } else if (deciding != null && input.inHistory) {
            // A replay stores outcomes in old records, which must not coincide with the id check's reads.
            settleAppliedRounds(minEntryCount);
        }
        isProvable = proving != null && proving.isProvable();
    }

    /** A drain needs the decision of every entry. It only narrows bounds, so the proofs of the next round still hold. */
    private void settleAppliedRounds(int minEntryCount) {
        if (deciding != null) {
            decideRound(deciding);
            deciding = null;
        }
        decider.linkChecks();
        decider.graph.drainOnWorkers(workers, minEntryCount);
    }

    private void runTask(int index) {
        tasks.get(index % tasks.size()).accept(index / tasks.size());
    }

    private void runDecideTask(int worker) {
        if (deciding != null && worker == 0) {
            decideRound(deciding);
        } else if (isFirstStep && worker == 0) {
            decider.recorder.storeDeferredOutcomes();
        }
    }

    private void runShardTask(int shard) {
        if (isFirstStep) {
            shards[shard].queues.resolveDecidedEntries();
        }
        if (applying != null) {
            for (Plan plan : applying.plans) {
                applyChecks(plan, shard);
            }
        }
        if (proving != null && isProvable) {
            proveChecks(proving, shard);
        }
    }

    private void runDecodeTask(int planIndex) {
        if (decoding != null) {
            decodePlan(decoding, planIndex);
        }
    }

    private void runIdTask(int shard) {
        if (proving != null && shard < idCheckers.length) {
            for (Plan plan : proving.plans) {
                idCheckers[shard].prefetchSum += plan.loadIds(shard);
            }
            idCheckers[shard].claimIds(proving.plans);
        }
    }

    private void runRecordTask(int planIndex) {
        if (applying != null) {
            PlanResults planResults = applying.results[planIndex];
            planResults.prefetchSum = planResults.plan.checks.loadReads();
            planResults.recordProven(planResults.stream);
        }
    }

    private void decodePlan(Round round, int index) {
        Plan plan = round.plans[index];
        if (round.useCount % REALLOCATION_USES == 1) {
            plan.reallocateScratch();
            round.results[index].stream = new ResultStream();
        }
        int start = round.firstIndex + round.operationCount * index / round.plans.length;
        int limit = round.firstIndex + round.operationCount * (index + 1) / round.plans.length;
        plan.acquireLines();
        plan.prefetchSum = input.loadOperations(start, limit);
        runner.preparePlan(plan, start, limit - start);
    }

    private void decideRound(Round round) {
        for (PlanResults planResults : round.results) {
            decider.recorder.results.addAll(planResults.stream);
            planResults.stream.clear();
            planResults.prefetchSum = planResults.plan.loadRemoteOperations();
            decider.decideRemaining(planResults, true);
        }
    }

    private void proveChecks(Round round, int shardIndex) {
        AccountShard shard = shards[shardIndex];
        int checkCount = 0;
        for (Plan plan : round.plans) {
            checkCount += plan.checks.regions.getLimit(shardIndex) - plan.checks.regions.getStart(shardIndex);
        }
        shard.volumes.reset(checkCount);
        for (Plan plan : round.plans) {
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

    private static void runUnprovenCheck(Plan plan, int operation, int check, AccountShard shard) {
        PlanChecks checks = plan.checks;
        if (checks.reads[check] == LegRead.UNSETTLED) {
            // The queue's bounds are tighter than the proof's, because they exclude the proven transfers.
            shard.evaluate(checks, check, 0, 0);
        }
        int knownOutcome = plan.getKnownOutcome(operation);
        if (knownOutcome == Outcome.UNDECIDED || plan.isPending[operation]) {
            boolean rejected = plan.routes[operation] == Plan.REJECTED || plan.isKnownRejected(operation);
            shard.enqueue(checks, check, plan.getPosition(operation), rejected);
        } else if (knownOutcome == Outcome.COMMITTED && !LegRead.isFailure(checks.reads[check])) {
            // A contradiction between the two is reported when the operation is decided.
            shard.apply(checks, check);
        }
    }
}
