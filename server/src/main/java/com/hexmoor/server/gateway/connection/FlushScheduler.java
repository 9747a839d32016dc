package com.hexmoor.server.gateway.connection;

import com.hexmoor.server.gateway.common.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Decides when each connection's pending results and replies are written. A write is a packet and its acknowledgement,
 * so with many active connections, one that still awaits answers is delayed briefly and gets them together.
 */
final class FlushScheduler {
    private static final long DELAY_NANOS_PER_CONNECTION = 10_000;
    private static final long MAX_DELAY_NANOS = 8_000_000;
    private static final long PERIOD_NANOS = 1_000_000_000;

    private final LongUnaryOperator findTickEndNanos;
    private final Consumer<ClientConnection> flush;
    private final Tick tick;
    private final List<ClientConnection> scheduled = new ArrayList<>();
    private long nowNanos;

    /** The connections that have had output since periodStartNanos. */
    private int activeCount;

    private long periodStartNanos = 1;
    private long delayNanos;

    FlushScheduler(LongUnaryOperator findTickEndNanos, Consumer<ClientConnection> flush) {
        this.findTickEndNanos = findTickEndNanos;
        this.flush = flush;
        tick = new Tick(findTickEndNanos, () -> scheduled.removeIf(this::flushUnlessDelayed));
    }

    void scheduleFlush(ClientConnection connection) {
        if (!connection.isFlushScheduled) {
            connection.isFlushScheduled = true;
            activeCount += connection.flushScheduledNanos < periodStartNanos ? 1 : 0;
            connection.flushScheduledNanos = nowNanos;
            scheduled.add(connection);
        }
    }

    long doWork(long currentNanos) {
        nowNanos = currentNanos;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            delayNanos = Math.min(activeCount * DELAY_NANOS_PER_CONNECTION, MAX_DELAY_NANOS);
            delayNanos = nowNanos + delayNanos > findTickEndNanos.applyAsLong(nowNanos) ? delayNanos : 0;
            periodStartNanos = nowNanos;
            activeCount = 0;
        }
        tick.flushIfDue(!scheduled.isEmpty(), nowNanos);
        return scheduled.isEmpty() ? Long.MAX_VALUE : tick.getNextFlushNanos();
    }

    private boolean flushUnlessDelayed(ClientConnection connection) {
        if (nowNanos - connection.flushScheduledNanos < delayNanos && connection.awaitsAnswers()) {
            return false;
        }
        connection.isFlushScheduled = false;
        flush.accept(connection);
        return true;
    }
}
