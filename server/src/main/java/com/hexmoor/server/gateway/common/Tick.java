package com.hexmoor.server.gateway.common;

import java.util.function.LongUnaryOperator;

/** Coalesces output: it is flushed at once after an idle interval, and otherwise once per interval. */
public final class Tick {
    private final LongUnaryOperator findTickEndNanos;
    private final Runnable flush;
    private long nextFlushNanos;

    public Tick(LongUnaryOperator findTickEndNanos, Runnable flush) {
        this.findTickEndNanos = findTickEndNanos;
        this.flush = flush;
    }

    /** Flushes if there is output and the interval has passed, and returns the time at which to call again. */
    public long flushIfDue(boolean hasOutput, long nowNanos) {
        if (!hasOutput) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextFlushNanos) {
            return nextFlushNanos;
        }
        nextFlushNanos = findTickEndNanos.applyAsLong(nowNanos);
        flush.run();
        return Long.MAX_VALUE;
    }

    public long getNextFlushNanos() {
        return nextFlushNanos;
    }
}
