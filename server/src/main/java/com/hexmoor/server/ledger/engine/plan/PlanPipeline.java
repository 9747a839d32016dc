package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes inputs in two stages. <i>Preparing</i> parses them, decodes them into plans, writes their records and claims their
 * ids. That depends only on the log, so workers do it ahead of <i>running</i> the plans, which the calling thread does in order.
 *
 * <p>The stages meet at no barrier. The running thread prepares whatever no worker has started, so it waits only for work in
 * progress, and without workers it simply does everything.
 */
public final class PlanPipeline {
    /** Small enough that a plan and the cache lines that it prefetches stay in the first-level cache or near it. */
    private static final int MAX_PLAN_OPERATIONS = 128;

    private static final int TYPICAL_PLAN_BYTES = 40 << 10;
    /** How many plans the workers may be ahead. A whole turn's input fits, so they seldom wait. */
    private static final int RING_PLANS = 64;

    private static final int MIN_RING_PLANS = 4;

    /** Claiming and decoding each take less time than running, so further workers would only wait. */
    private static final int MAX_PREPARING_WORKERS = 2;

    /** One input, with the work around it. */
    public interface Step {
        PlanInput getInput();

        /** Fills the input, on any thread, possibly before earlier steps have run. */
        default void parseInput() {}

        /** Precedes the plans of all steps on the calling thread. */
        default void beforePlans() {}

        /** Follows the input's plans on the calling thread. Later steps' records and ids may already exist. */
        void afterPlans();
    }

    final PlanRunner runner;
    final IdChecker idChecker;
    private final History history;
    private final WorkerPool workers;
    private final Supplier<Plan> createPlan;
    private final int parallelThreshold;
    private final @Nullable Plan[] ring = new Plan[RING_PLANS];

    /** The part of the ring that is in use. */
    private int ringLength = RING_PLANS;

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
        this.parallelThreshold = parallelThreshold;
    }

    /** Executes steps in order on the calling thread. */
    public void runInline(List<? extends Step> steps) {
        steps.forEach(Step::beforePlans);
        runner.completeResults();
        for (Step step : steps) {
            step.parseInput();
            PlanInput input = step.getInput();
            for (int start = 0; start < input.count; start += MAX_PLAN_OPERATIONS) {
                Plan plan = decodePlan(0, input, start, MAX_PLAN_OPERATIONS);
                idChecker.claimIds(plan);
                runner.runPlan(plan);
            }
            step.afterPlans();
        }
    }

    /** Like {@link #runInline}, for steps with distinct inputs and about operationCount operations. */
    public void runOnWorkers(List<? extends Step> steps, int operationCount) {
        int taskCount = Math.min(
                1 + Math.min(MAX_PREPARING_WORKERS, 1 + operationCount / (2 * parallelThreshold)),
                workers.getWorkerCount());
        var job = new PipelineJob(this, workers, steps, Math.min(parallelThreshold, MAX_PLAN_OPERATIONS), ringLength);
        workers.runAll(taskCount, job::runTask);
    }

    /** Limits the plans that only workers need to about maxBytes. */
    public void trimPlans(long maxBytes) {
        ringLength = Math.clamp(maxBytes / TYPICAL_PLAN_BYTES, MIN_RING_PLANS, RING_PLANS);
        Arrays.fill(ring, Math.clamp(maxBytes / TYPICAL_PLAN_BYTES, 1, RING_PLANS), RING_PLANS, null);
    }

    Plan getPlan(int planNumber) {
        Plan plan = ring[planNumber % ringLength];
        if (plan == null) {
            plan = createPlan.get();
            ring[planNumber % ringLength] = plan;
        }
        return plan;
    }

    Plan decodePlan(int planNumber, PlanInput input, int firstIndex, int maxOperationCount) {
        Plan plan = getPlan(planNumber);
        plan.reset(input, firstIndex, Math.min(maxOperationCount, input.count - firstIndex));
        plan.decoder.decodeOperations();
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
        return plan;
    }
}
