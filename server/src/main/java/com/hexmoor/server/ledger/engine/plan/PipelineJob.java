package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;

/**
 * One list of steps on its way through a {@link PlanPipeline}. One thread parses all steps. Each plan is then decoded by any
 * thread, has its ids claimed by one thread at a time in order, and is run by task 0.
 *
 * <p>Plans are numbered from 0, and runCount <= claimedCount <= takenCount <= runCount + ringLength.
 */
final class PipelineJob {
    private static final int RUNNING_TASK = 0;

    /** Claims stay on one core if they can, because they write the same cache lines again and again. */
    private static final int CLAIMING_TASK = 1;

    /** The operations of one plan start at firstIndex of input. */
    private record PlanRange(PlanInput input, int firstIndex) {}

    private final PlanPipeline pipeline;
    private final Workspace workspace = Workspace.getCurrent();
    private final WorkerPool workers;
    private final List<? extends PlanPipeline.Step> steps;
    private final int planOperationCount;
    private final int ringLength;

    /** By plan number; complete once isParsed is set. */
    private final List<PlanRange> ranges = new ArrayList<>();

    /** For each element of the ring, 1 plus the number of the last plan that was decoded into it. */
    private final AtomicIntegerArray decodedLimits;

    private final AtomicBoolean isParsingTaken = new AtomicBoolean();
    private final AtomicBoolean isClaiming = new AtomicBoolean();

    /** The plans whose decoding has started. */
    private final AtomicInteger takenCount = new AtomicInteger();

    private volatile boolean isParsed;
    private volatile int claimedCount;
    private volatile int runCount;
    private volatile boolean hasRunningStarted;
    private volatile boolean hasFailed;

    PipelineJob(
            PlanPipeline pipeline,
            WorkerPool workers,
            List<? extends PlanPipeline.Step> steps,
            int planOperationCount,
            int ringLength) {
        this.pipeline = pipeline;
        this.workers = workers;
        this.steps = steps;
        this.planOperationCount = planOperationCount;
        this.ringLength = ringLength;
        decodedLimits = new AtomicIntegerArray(ringLength);
    }

    void runTask(int task) {
        try {
            if (task == RUNNING_TASK) {
                runSteps();
            } else if (parseInputs()) {
                preparePlans(task == CLAIMING_TASK);
            }
        } catch (RuntimeException | Error failure) {
            hasFailed = true;
            throw failure;
        }
    }

    private void runSteps() {
        hasRunningStarted = true;
        // Parsing takes about as long as the workers take to wake.
        if (!parseInputs()) {
            return;
        }
        steps.forEach(PlanPipeline.Step::beforePlans);
        pipeline.runner.completeResults();
        int planNumber = 0;
        for (PlanPipeline.Step step : steps) {
            for (; planNumber < ranges.size() && ranges.get(planNumber).input.equals(step.getInput()); planNumber++) {
                if (!prepareThrough(planNumber)) {
                    return;
                }
                Plan plan = getPlan(planNumber);
                plan.prefetchDecoded();
                pipeline.runner.runPlan(plan, workspace);
                runCount = planNumber + 1;
            }
            step.afterPlans();
        }
    }

    /** Helps the workers until the plan's ids are claimed. Returns false if another task has failed. */
    private boolean prepareThrough(int planNumber) {
        while (claimedCount <= planNumber && !hasFailed) {
            if (!claimPlansThrough(planNumber) && !decodeNextPlan()) {
                waitUntil(() -> claimedCount > planNumber || canClaim());
            }
        }
        return !hasFailed;
    }

    /** A full ring shows that one worker is enough, so only the claiming one waits. */
    private void preparePlans(boolean claims) {
        while (claimedCount < ranges.size() && !hasFailed) {
            if ((claims && claimPlansThrough(Integer.MAX_VALUE)) || decodeNextPlan()) {
                continue;
            }
            if (!claims || !hasRunningStarted) {
                return;
            }
            waitUntil(() -> claimedCount == ranges.size() || canClaim() || canDecode(takenCount.get()));
        }
    }

    /** Parses the inputs unless another thread does. Returns false if another task has failed. */
    private boolean parseInputs() {
        if (!isParsed && isParsingTaken.compareAndSet(false, true)) {
            for (PlanPipeline.Step step : steps) {
                step.parseInput();
                PlanInput input = step.getInput();
                for (int start = 0; start < input.count; start += planOperationCount) {
                    ranges.add(new PlanRange(input, start));
                }
            }
            isParsed = true;
        }
        waitUntil(() -> isParsed);
        return !hasFailed;
    }

    private Plan getPlan(int planNumber) {
        return workspace.getPlan(planNumber % ringLength);
    }

    private boolean canDecode(int planNumber) {
        return planNumber < ranges.size() && planNumber < runCount + ringLength;
    }

    /** Returns whether there was a plan to decode. */
    private boolean decodeNextPlan() {
        for (int planNumber = takenCount.get(); canDecode(planNumber); planNumber = takenCount.get()) {
            if (takenCount.compareAndSet(planNumber, planNumber + 1)) {
                PlanRange range = ranges.get(planNumber);
                pipeline.decodePlan(getPlan(planNumber), range.input, range.firstIndex, planOperationCount);
                decodedLimits.set(planNumber % ringLength, planNumber + 1);
                return true;
            }
        }
        return false;
    }

    private boolean isDecoded(int planNumber) {
        return decodedLimits.get(planNumber % ringLength) == planNumber + 1;
    }

    private boolean canClaim() {
        return !isClaiming.get() && isDecoded(claimedCount);
    }

    /** Claims the ids of the next decoded plans through lastNumber. Returns false if there is none or another thread does. */
    private boolean claimPlansThrough(int lastNumber) {
        if (!canClaim() || !isClaiming.compareAndSet(false, true)) {
            return false;
        }
        for (int planNumber = claimedCount; planNumber <= lastNumber && isDecoded(planNumber); planNumber++) {
            Plan plan = getPlan(planNumber);
            plan.prefetchIds();
            pipeline.idChecker.claimIds(plan);
            claimedCount = planNumber + 1;
        }
        isClaiming.set(false);
        return true;
    }

    /** Also returns if another task has failed. */
    private void waitUntil(BooleanSupplier condition) {
        workers.waitUntil(() -> hasFailed || condition.getAsBoolean());
    }
}
