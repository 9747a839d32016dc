package com.hexmoor.server.scheduling;

/**
 * Decides for how long {@link EvictedOperations} keeps each window. A chain of dependent transfers advances only while all of its ledgers have their first
 * batches loaded. That batch therefore stays for twice as long as a pass may wait in the others, and a pass waits only in those that are due.
 */
final class PassSchedule {
    /** Why a batch is due, in ascending order of priority. */
    enum Urgency {
        NONE,
        /** It is new, or has not asked for results for long. */
        POLL,
        /** A result for it was dropped. */
        RESULT
    }

    // A window's timeout, which leaves time for a round of requests to all participants. The interval of those grows
    // with the operations in memory.
    private static final long ROUND_NANOS = 200_000_000;
    private static final long ROUND_NANOS_PER_OPERATION = 100_000;

    // For how long a pass starts to wait in further windows. It rewrites every stored operation, so it is longer and
    // rarer with many.
    private static final long PASS_NANOS = 2_000_000_000;
    private static final long PASS_NANOS_PER_OPERATION = 50_000;

    /** Without a due batch, all become due after this many timeouts of the first window, because a relay may have lost a result. */
    private static final int IDLE_TIMEOUT_COUNT = 2;

    private int windowCount;
    private long lastProgressNanos;
    private long pollEndNanos;
    private long passEndNanos;
    private Urgency urgency = Urgency.NONE;
    private boolean waitsForResults;

    void startPass(long storedCount, long nowNanos) {
        pollEndNanos = nowNanos + computePassNanos(storedCount) / 2;
        passEndNanos = nowNanos + computePassNanos(storedCount);
    }

    void startWindow(boolean isFirst, Urgency batchUrgency, long nowNanos) {
        urgency = batchUrgency;
        waitsForResults = isFirst
                || switch (urgency) {
                    case NONE -> false;
                    case POLL -> nowNanos < pollEndNanos;
                    case RESULT -> nowNanos < passEndNanos;
                };
        lastProgressNanos = nowNanos;
    }

    /** A window's timeout restarts with each outcome. */
    void recordWindowCount(int undecidedCount, long nowNanos) {
        lastProgressNanos = undecidedCount == windowCount ? lastProgressNanos : nowNanos;
        windowCount = undecidedCount;
    }

    /** The window's batch stays due if the pass had no time left for it. */
    Urgency getRemainingUrgency() {
        return waitsForResults ? Urgency.NONE : urgency;
    }

    /** graphCount is the number of operations in the replica's own graph. */
    long computeWindowEnd(int graphCount) {
        return lastProgressNanos + (waitsForResults ? computeRoundNanos(graphCount) : 0);
    }

    long computeFirstWindowEnd(int graphCount, long storedCount, boolean hasDueBatch) {
        long timeoutNanos = 2 * (computePassNanos(storedCount) + computeRoundNanos(graphCount));
        return lastProgressNanos + (hasDueBatch ? 1 : IDLE_TIMEOUT_COUNT) * timeoutNanos;
    }

    private long computeRoundNanos(int graphCount) {
        return ROUND_NANOS + ((long) windowCount + graphCount) * ROUND_NANOS_PER_OPERATION;
    }

    private static long computePassNanos(long storedCount) {
        return PASS_NANOS + storedCount * PASS_NANOS_PER_OPERATION;
    }
}
