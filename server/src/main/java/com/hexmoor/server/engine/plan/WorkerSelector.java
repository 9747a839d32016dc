package com.hexmoor.server.engine.plan;

import java.util.Arrays;

/**
 * Chooses between workers and inline execution for large inputs, by timing both. Workers exchange cache lines and wake
 * each other, and whether that pays depends on the cores that the machine happens to give them. The choice never
 * affects an outcome.
 */
public final class WorkerSelector {
    static final int SAMPLE_INPUTS = 16;

    /** A cycle samples workers, then samples inline execution, and runs its remaining inputs the faster way. */
    static final int CYCLE_INPUTS = 512;

    /** Workers take cores from background threads, so a smaller gain is not worth them. */
    private static final double MIN_SPEEDUP = 1.1;

    private final double[] nanosPerOperation = new double[SAMPLE_INPUTS];
    private double workerMedianNanos;
    private int inputIndex;
    private boolean prefersWorkers = true;

    public boolean prefersWorkers() {
        return prefersWorkers;
    }

    /** Reports an input that ran as {@link #prefersWorkers} said. */
    public void recordInput(int operationCount, long elapsedNanos) {
        nanosPerOperation[inputIndex++ % SAMPLE_INPUTS] = (double) elapsedNanos / operationCount;
        if (inputIndex == SAMPLE_INPUTS) {
            workerMedianNanos = computeMedianNanos();
            prefersWorkers = false;
        } else if (inputIndex == 2 * SAMPLE_INPUTS) {
            prefersWorkers = workerMedianNanos * MIN_SPEEDUP <= computeMedianNanos();
        } else if (inputIndex == CYCLE_INPUTS) {
            inputIndex = 0;
            prefersWorkers = true;
        }
    }

    private double computeMedianNanos() {
        Arrays.sort(nanosPerOperation);
        return nanosPerOperation[SAMPLE_INPUTS / 2];
    }
}
