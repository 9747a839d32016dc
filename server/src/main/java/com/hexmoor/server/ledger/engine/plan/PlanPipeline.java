package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.List;

/**
 * Executes inputs in two stages. <i>Preparing</i> parses them, decodes them into plans, writes their records and claims their
 * ids. That depends only on the log, so workers do it ahead of <i>running</i> the plans, which the calling thread does in order.
 *
 * <p>The stages meet at no barrier. The running thread prepares whatever no worker has started, so it waits only for work in
 * progress, and without workers it simply does everything.
 */
public final class PlanPipeline {
    private static final int TYPICAL_PLAN_BYTES = 40 << 10;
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
    private final LedgerIdentity ledger;
    private final int parallelThreshold;

    /** The number of a workspace's plans that workers use. */
    private final int ringLength;

    /** A parallelThreshold below the size of a plan shortens the workers' plans, so that small inputs fill the ring too. */
    public PlanPipeline(
            PlanRunner runner,
            IdIndex idIndex,
            History history,
            WorkerPool workers,
            LedgerIdentity ledger,
            int parallelThreshold,
            long maxRingBytes) {
        this.runner = runner;
        this.history = history;
        this.workers = workers;
        this.ledger = ledger;
        idChecker = new IdChecker(idIndex, history);
        this.parallelThreshold = parallelThreshold;
        ringLength = Math.clamp(maxRingBytes / TYPICAL_PLAN_BYTES, MIN_RING_PLANS, Workspace.MAX_PLAN_COUNT);
    }

    /** Executes steps in order on the calling thread. */
    public void runInline(List<? extends Step> steps) {
        Workspace workspace = Workspace.getCurrent();
        Plan plan = workspace.getPlan(0);
        steps.forEach(Step::beforePlans);
        runner.completeResults();
        for (Step step : steps) {
            step.parseInput();
            PlanInput input = step.getInput();
            for (int start = 0; start < input.count; start += Plan.MAX_OPERATIONS) {
                decodePlan(plan, input, start, Plan.MAX_OPERATIONS);
                idChecker.claimIds(plan);
                runner.runPlan(plan, workspace);
            }
            step.afterPlans();
        }
    }

    /** Like {@link #runInline}, for steps with distinct inputs and about operationCount operations. */
    public void runOnWorkers(List<? extends Step> steps, int operationCount) {
        int preparingCount = Math.min(MAX_PREPARING_WORKERS, 1 + operationCount / (2 * parallelThreshold));
        var job = new PipelineJob(this, workers, steps, Math.min(parallelThreshold, Plan.MAX_OPERATIONS), ringLength);
        workers.runAll(Math.min(1 + preparingCount, workers.getWorkerCount()), job::runTask);
    }

    void decodePlan(Plan plan, PlanInput input, int firstIndex, int maxOperationCount) {
        plan.reset(ledger.index(), input, firstIndex, Math.min(maxOperationCount, input.count - firstIndex));
        plan.decoder.decodeOperations(ledger);
        if (!input.inHistory) {
            plan.writeRecords(history);
        }
    }
}
