package com.hexmoor.server.engine.plan;

import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.ids.IdIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes inputs in two stages. <i>Preparing</i> parses them, decodes them into plans, writes their records and claims their
 * ids. That depends only on the log, so workers do it ahead of <i>running</i> the plans, which one thread does in order.
 *
 * <p>The stages meet at no barrier. The running thread prepares whatever no worker has started, so it waits only for work in
 * progress, and without workers it simply does everything.
 */
public final class PlanPipeline {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int MAX_PLAN_OPERATIONS = 128;

    private static final int TYPICAL_PLAN_BYTES = 32 << 10;
    /** How many plans the workers may be ahead. */
    private static final int RING_PLANS = 16;
    /** Preparing takes about as long as running, so further workers would only wait. */
    private static final int MAX_PREPARING_WORKERS = 2;

    /** One input, with the work around it. */
    public interface Step {
        PlanInput getInput();

        /** Fills the input, on any thread, possibly before earlier steps have run. */
        default void parseInput() {}

        /** Precedes the input's plans on the running thread. It must not use the history, which parsing may be using. */
        default void beforePlans() {}

        /** Follows the input's plans on the running thread. Later steps' records and ids may already exist. */
        void afterPlans();
    }

    /** The operations of one plan start at firstIndex of input. */
    private record PlanRange(PlanInput input, int firstIndex) {}

    private final PlanRunner runner;
    private final IdChecker idChecker;
    private final History history;
    private final WorkerPool workers;
    private final Supplier<Plan> createPlan;
    private final int parallelPlanOperations;
    private final @Nullable Plan[] ring = new Plan[RING_PLANS];

    /** A parallelThreshold below the size of a plan shortens the workers' plans, so that small inputs fill the ring too. */
    public PlanPipeline(
            PlanRunner runner,
            IdIndex idIndex,
            History history,
            WorkerPool workers,
            Supplier<Plan> createPlan,
            int parallelThreshold) {

        this.runner = runner;
        this.history = history;
        this.workers = workers;
        this.createPlan = createPlan;
        idChecker = new IdChecker(idIndex, history);
        parallelPlanOperations = Math.min(parallelThreshold, MAX_PLAN_OPERATIONS);
    }

    /** Executes step on the calling thread. */
    public void runInline(Step step) {
        step.beforePlans();
        runner.completeResults();
        step.parseInput();
        PlanInput input = step.getInput();
        for (int start = 0; start < input.count; start += MAX_PLAN_OPERATIONS) {
            Plan plan = decodePlan(0, input, start, MAX_PLAN_OPERATIONS);
            idChecker.claimIds(plan);
            runner.runPlan(plan);
        }
        step.afterPlans();
    }

    /** Executes steps in order, with the results of {@link #runInline}. Their inputs must be distinct objects. */
    public void runOnWorkers(List<? extends Step> steps) {
        workers.runAll(Math.min(workers.getWorkerCount(), 1 + MAX_PREPARING_WORKERS), new Job(steps)::runTask);
    }

    /** Frees the plans that only workers need, as far as they exceed about maxBytes. */
    public void trimPlans(long maxBytes) {
        Arrays.fill(ring, Math.clamp(maxBytes / TYPICAL_PLAN_BYTES, 1, RING_PLANS), RING_PLANS, null);
    }

    private Plan getPlan(int planNumber) {
        Plan plan = ring[planNumber % RING_PLANS];
        if (plan == null) {
            plan = createPlan.get();
            ring[planNumber % RING_PLANS] = plan;
        }
        return plan;
    }

    private Plan decodePlan(int planNumber, PlanInput input, int firstIndex, int maxOperationCount) {
        Plan plan = getPlan(planNumber);
        plan.decode(input, firstIndex, Math.min(maxOperationCount, input.count - firstIndex));
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
        return plan;
    }

    /** The progress of one list of steps. Plans are numbered from 0, and runCount <= preparedCount <= takenCount. */
    private final class Job {
        private final List<? extends Step> steps;
        /** By plan number; complete once isParsed is set. */
        private final List<PlanRange> ranges = new ArrayList<>();

        private final AtomicBoolean isParsingTaken = new AtomicBoolean();
        private final AtomicInteger takenCount = new AtomicInteger();
        private volatile boolean isParsed;
        private volatile int preparedCount;
        private volatile int runCount;
        private volatile boolean hasRunningStarted;
        private volatile boolean hasFailed;

        Job(List<? extends Step> steps) {
            this.steps = steps;
        }

        void runTask(int task) {
            try {
                if (task == 0) {
                    runPlans();
                } else {
                    preparePlans(task == 1);
                }
            } catch (RuntimeException | Error failure) {
                hasFailed = true;
                throw failure;
            }
        }

        private void runPlans() {
            hasRunningStarted = true;
            int planNumber = 0;
            for (Step step : steps) {
                step.beforePlans();
                int planCount = countPlans();
                if (hasFailed) {
                    return;
                }
                runner.completeResults();
                for (; planNumber < planCount && ranges.get(planNumber).input.equals(step.getInput()); planNumber++) {
                    if (!runPlan(planNumber)) {
                        return;
                    }
                }
                step.afterPlans();
            }
        }

        /** Returns false if another task has failed. */
        private boolean runPlan(int planNumber) {
            if (takenCount.get() == planNumber && takenCount.compareAndSet(planNumber, planNumber + 1)) {
                preparePlan(planNumber);
            }
            if (!waitUntilPrepared(planNumber + 1)) {
                return false;
            }
            Plan plan = getPlan(planNumber);
            plan.prefetchDecoded();
            runner.runPlan(plan);
            runCount = planNumber + 1;
            return true;
        }

        /** A full ring shows that one worker is enough, so only the first waits for space. */
        private void preparePlans(boolean waitsForSpace) {
            int planCount = countPlans();
            while (true) {
                int planNumber = takenCount.get();
                if (planNumber >= planCount
                        || (planNumber >= runCount + RING_PLANS && !(waitsForSpace && hasRunningStarted))
                        || !waitUntil(() -> planNumber < runCount + RING_PLANS)) {
                    return;
                }
                if (takenCount.compareAndSet(planNumber, planNumber + 1)) {
                    preparePlan(planNumber);
                }
            }
        }

        /** Parses the inputs unless another thread does, and returns the number of their plans. */
        private int countPlans() {
            if (!isParsed && isParsingTaken.compareAndSet(false, true)) {
                for (Step step : steps) {
                    step.parseInput();
                    for (int start = 0; start < step.getInput().count; start += parallelPlanOperations) {
                        ranges.add(new PlanRange(step.getInput(), start));
                    }
                }
                isParsed = true;
            }
            return waitUntil(() -> isParsed) ? ranges.size() : 0;
        }

        /** Plans are decoded concurrently, but their ids are claimed in order. */
        private void preparePlan(int planNumber) {
            PlanRange range = ranges.get(planNumber);
            Plan plan = decodePlan(planNumber, range.input, range.firstIndex, parallelPlanOperations);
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
