package com.hexmoor.server.engine.plan;

import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.ids.IdIndex;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes an input in two stages. <i>Preparing</i> parses it, decodes it into plans, writes their records and claims their
 * ids. That depends only on the log, so workers do it ahead of <i>running</i> the plans, which one thread does in order.
 *
 * <p>The stages meet at no barrier. The running thread prepares whatever no worker has started, so it waits only for work in
 * progress, and without workers it simply does everything.
 */
public final class PlanPipeline {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int MAX_PLAN_OPERATIONS = 128;
    /** How many plans the workers may be ahead. */
    private static final int RING_PLANS = 16;
    /** Preparing takes about as long as running, so further workers would only wait. */
    private static final int MAX_PREPARING_WORKERS = 2;

    private final PlanInput input;
    private final PlanRunner runner;
    private final IdChecker idChecker;
    private final History history;
    private final WorkerPool workers;
    private final Supplier<Plan> createPlan;
    private final int parallelPlanOperations;
    private final @Nullable Plan[] ring = new Plan[RING_PLANS];

    /** A parallelThreshold below the size of a plan shortens the workers' plans, so that small inputs fill the ring too. */
    public PlanPipeline(
            PlanInput input,
            PlanRunner runner,
            IdIndex idIndex,
            History history,
            WorkerPool workers,
            Supplier<Plan> createPlan,
            int parallelThreshold) {
        this.input = input;
        this.runner = runner;
        this.history = history;
        this.workers = workers;
        this.createPlan = createPlan;
        idChecker = new IdChecker(idIndex, history);
        parallelPlanOperations = Math.min(parallelThreshold, MAX_PLAN_OPERATIONS);
    }

    /**
     * Executes an input, on the calling thread alone unless usesWorkers is set.
     *
     * @param applyResults precedes the first plan on the running thread, and must not use the history
     * @param parseInput fills the input, concurrently with applyResults
     */
    public void runInput(Runnable applyResults, Runnable parseInput, boolean usesWorkers) {
        if (usesWorkers) {
            workers.runAll(
                    Math.min(workers.getWorkerCount(), 1 + MAX_PREPARING_WORKERS),
                    new Job(applyResults, parseInput)::runTask);
            return;
        }
        applyResults.run();
        runner.completeResults();
        parseInput.run();
        for (int start = 0; start < input.count; start += MAX_PLAN_OPERATIONS) {
            Plan plan = decodePlan(0, start, MAX_PLAN_OPERATIONS);
            idChecker.claimIds(plan);
            runner.runPlan(plan);
        }
    }

    private Plan getPlan(int planNumber) {
        Plan plan = ring[planNumber % RING_PLANS];
        if (plan == null) {
            plan = createPlan.get();
            ring[planNumber % RING_PLANS] = plan;
        }
        return plan;
    }

    private Plan decodePlan(int planNumber, int firstIndex, int maxOperationCount) {
        Plan plan = getPlan(planNumber);
        plan.decode(firstIndex, Math.min(maxOperationCount, input.count - firstIndex));
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
        return plan;
    }

    /** The progress of one input. Plans are numbered from 0, and runCount <= preparedCount <= takenCount. */
    private final class Job {
        private final Runnable applyResults;
        private final Runnable parseInput;
        private final AtomicBoolean isParsingTaken = new AtomicBoolean();
        private final AtomicInteger takenCount = new AtomicInteger();
        private volatile boolean isParsed;
        private volatile int preparedCount;
        private volatile int runCount;
        private volatile boolean hasRunningStarted;
        private volatile boolean hasFailed;

        Job(Runnable applyResults, Runnable parseInput) {
            this.applyResults = applyResults;
            this.parseInput = parseInput;
        }

        void runTask(int task) {
            try {
                if (task == 0) {
                    runPlans();
                } else {
                    preparePlans();
                }
            } catch (RuntimeException | Error failure) {
                hasFailed = true;
                throw failure;
            }
        }

        private void runPlans() {
            hasRunningStarted = true;
            applyResults.run();
            int planCount = countPlans();
            if (hasFailed) {
                return;
            }
            runner.completeResults();
            for (int planNumber = 0; planNumber < planCount; planNumber++) {
                if (takenCount.get() == planNumber && takenCount.compareAndSet(planNumber, planNumber + 1)) {
                    preparePlan(planNumber);
                }
                if (!waitUntilPrepared(planNumber + 1)) {
                    return;
                }
                Plan plan = getPlan(planNumber);
                plan.prefetchDecoded();
                runner.runPlan(plan);
                runCount = planNumber + 1;
            }
        }

        private void preparePlans() {
            int planCount = countPlans();
            while (true) {
                int planNumber = takenCount.get();
                if (planNumber >= planCount
                        || (planNumber >= RING_PLANS && !hasRunningStarted)
                        || !waitUntil(() -> planNumber < runCount + RING_PLANS)) {
                    return;
                }
                if (takenCount.compareAndSet(planNumber, planNumber + 1)) {
                    preparePlan(planNumber);
                }
            }
        }

        /** Parses the input unless another thread does, and returns the number of its plans. */
        private int countPlans() {
            if (isParsingTaken.compareAndSet(false, true)) {
                parseInput.run();
                isParsed = true;
            }
            return waitUntil(() -> isParsed) ? Math.ceilDiv(input.count, parallelPlanOperations) : 0;
        }

        /** Plans are decoded concurrently, but their ids are claimed in order. */
        private void preparePlan(int planNumber) {
            Plan plan = decodePlan(planNumber, planNumber * parallelPlanOperations, parallelPlanOperations);
            if (waitUntilPrepared(planNumber)) {
                idChecker.claimIds(plan);
                preparedCount = planNumber + 1;
            }
        }

        private boolean waitUntilPrepared(int planCount) {
            return waitUntil(() -> preparedCount >= planCount);
        }

        /** Returns false if another task has failed. */
        private boolean waitUntil(BooleanSupplier condition) {
            workers.waitUntil(() -> hasFailed || condition.getAsBoolean());
            return !hasFailed;
        }
    }
}
