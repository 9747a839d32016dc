package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.engine.state.PlanChecks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The buffers of the thread that calls an engine. They hold nothing between calls, so all ledgers share them, and find them in the cache. Workers
 * that prepare plans for that thread use its workspace.
 */
public final class Workspace {
    /** How many plans the workers may be ahead. A whole turn's input fits, so they seldom wait. */
    static final int MAX_PLAN_COUNT = 64;

    /** Only wide transfers need more. */
    private static final int MAX_RETAINED_CHECKS = 2048;

    private static final ThreadLocal<Workspace> CURRENT = ThreadLocal.withInitial(Workspace::new);

    private final int[] outcomes = new int[Plan.MAX_OPERATIONS];
    private final int[] selectedOperations = new int[Plan.MAX_OPERATIONS];
    private final @Nullable Plan[] plans = new Plan[MAX_PLAN_COUNT];
    private final List<PlanInput> inputs = new ArrayList<>();
    private PlanChecks lastChecks = new PlanChecks(0);

    private Workspace() {}

    public static Workspace getCurrent() {
        return CURRENT.get();
    }

    /** index must not exceed the number of earlier distinct indexes. */
    public PlanInput getInput(int index) {
        if (index == inputs.size()) {
            inputs.add(new PlanInput());
        }
        return inputs.get(index);
    }

    /** Frees the arrays of the first inputCount inputs, as far as each exceeds maxInputBytes. They must be empty. */
    public void trimInputs(int inputCount, long maxInputBytes) {
        for (int index = 0; index < inputCount; index++) {
            // Few calls have many slices, and those are small.
            inputs.get(index).trimArrays(maxInputBytes >> Math.min(index, 4));
        }
    }

    Plan getPlan(int index) {
        Plan plan = plans[index];
        if (plan == null) {
            plan = new Plan();
            plan.outcomes = outcomes;
            plan.selectedOperations = selectedOperations;
            plans[index] = plan;
        }
        return plan;
    }

    /** Gives plan the arrays that execution writes. */
    void startExecution(Plan plan) {
        plan.checks.startExecution(lastChecks);
        lastChecks = plan.checks;
    }

    void finishExecution(Plan plan) {
        if (plan.checks.accounts.length > MAX_RETAINED_CHECKS) {
            plan.checks = new PlanChecks(1);
            lastChecks = plan.checks;
        }
    }
}
