package com.hexmoor.server.bootstrap;

import java.util.function.LongSupplier;

/**
 * Finds when the JVM has compiled a loop's code. The JVM drops a queued method that has stopped running, so a warm-up must
 * outlast the compiler's queue. See journal/cold-start-on-two-cores.md.
 */
final class CompilerActivity {
    /** A compilation counts only when it ends, so an interval must outlast the longest one. */
    static final long INTERVAL_NANOS = 1_500_000_000;

    static final long TIMEOUT_NANOS = 30_000_000_000L;

    /** The compiler is idle if it has run for less than this share of an interval. */
    private static final double MAX_IDLE_SHARE = 0.15;

    private final LongSupplier compilationMillis;
    private final LongSupplier clockNanos;
    private final long startNanos;
    private long intervalStartNanos;
    private long intervalStartCompilationMillis;
    private boolean isIdle;

    CompilerActivity(LongSupplier compilationMillis, LongSupplier clockNanos) {
        this.compilationMillis = compilationMillis;
        this.clockNanos = clockNanos;
        startNanos = clockNanos.getAsLong();
        intervalStartNanos = startNanos;
        intervalStartCompilationMillis = compilationMillis.getAsLong();
    }

    /** Returns whether the compiler was idle in the last complete interval, or the timeout has passed. */
    boolean isFinished() {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            long totalMillis = compilationMillis.getAsLong();
            isIdle = (totalMillis - intervalStartCompilationMillis) * 1e6
                    < MAX_IDLE_SHARE * (nowNanos - intervalStartNanos);
            intervalStartNanos = nowNanos;
            intervalStartCompilationMillis = totalMillis;
        }
        return isIdle || nowNanos - startNanos >= TIMEOUT_NANOS;
    }
}
