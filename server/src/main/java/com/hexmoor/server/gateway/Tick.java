package com.hexmoor.server.gateway;

import java.util.function.LongSupplier;

/** Coalesces output: it is flushed at once after an idle interval, and otherwise once per interval. */
final class Tick {
    private final LongSupplier intervalNanos;
    private final Runnable flush;
    private long nextFlushNanos;

    Tick(LongSupplier intervalNanos, Runnable flush) {
        this.intervalNanos = intervalNanos;
        this.flush = flush;
    }

    /** Flushes if there is output and the interval has passed, and returns the time at which to call again. */
    long flushIfDue(boolean hasOutput, long nowNanos) {
        if (!hasOutput) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextFlushNanos) {
            return nextFlushNanos;
        }
        nextFlushNanos = nowNanos + intervalNanos.getAsLong();
        flush.run();
        return Long.MAX_VALUE;
    }

    long getNextFlushNanos() {
        return nextFlushNanos;
    }
}
