package com.hexmoor.server.gateway;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One-shot timers that run on the node thread, in deadline order. */
final class Timers {
    /** A scheduled action, by which it can be cancelled. */
    record Timer(long deadlineNanos, long number, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            int order = Long.compare(deadlineNanos, other.deadlineNanos);
            return order != 0 ? order : Long.compare(number, other.number);
        }
    }

    private final TreeSet<Timer> pending = new TreeSet<>();
    private long lastNumber;

    Timer scheduleAt(long deadlineNanos, Runnable action) {
        var timer = new Timer(deadlineNanos, ++lastNumber, action);
        pending.add(timer);
        return timer;
    }

    void cancelTimer(@Nullable Timer timer) {
        if (timer != null) {
            pending.remove(timer);
        }
    }

    void runExpired(long nowNanos) {
        while (getNextDeadline() <= nowNanos) {
            pending.removeFirst().action.run();
        }
    }

    long getNextDeadline() {
        return pending.isEmpty() ? Long.MAX_VALUE : pending.first().deadlineNanos;
    }
}
