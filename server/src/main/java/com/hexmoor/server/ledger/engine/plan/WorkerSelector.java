package com.hexmoor.server.ledger.engine.plan;

/**
 * Chooses between workers and inline execution for large inputs, by timing both. Workers exchange cache lines and wake
 * each other, and whether that pays depends on the cores that the machine happens to give them. The choice never
 * affects an outcome.
 */
public final class WorkerSelector {
    /** One input in this many runs the slower way. Consecutive ones would build a backlog on a busy ledger. */
    static final int CYCLE_INPUTS = 64;

    /** The choice follows the median of this many cycles. */
    static final int SAMPLE_COUNT = 9;

    /** Workers take cores from background threads, so a smaller gain is not worth them. */
    private static final double MIN_SPEEDUP = 1.1;

    /** A bit for each recent cycle, set if the workers were not worth it. */
    private int inlineVotes;

    private double previousNanosPerOperation;
    private int inputIndex;

    public boolean prefersWorkers() {
        boolean areWorkersFaster = Integer.bitCount(inlineVotes) <= SAMPLE_COUNT / 2;
        return areWorkersFaster != (inputIndex == CYCLE_INPUTS - 1);
    }

    /** Reports an input that ran as {@link #prefersWorkers} said. */
    public void recordInput(int operationCount, long elapsedNanos) {
        double nanosPerOperation = (double) elapsedNanos / operationCount;
        if (inputIndex == CYCLE_INPUTS - 1) {
            double workerNanos = prefersWorkers() ? nanosPerOperation : previousNanosPerOperation;
            double inlineNanos = prefersWorkers() ? previousNanosPerOperation : nanosPerOperation;
            int vote = workerNanos * MIN_SPEEDUP > inlineNanos ? 1 : 0;
            inlineVotes = (inlineVotes << 1 | vote) & ((1 << SAMPLE_COUNT) - 1);
        }
        previousNanosPerOperation = nanosPerOperation;
        inputIndex = (inputIndex + 1) % CYCLE_INPUTS;
    }
}
