package com.hexmoor.server.gateway.common;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One-shot timers that run on the node thread, at most a millisecond late. Every read sets and cancels two, so those
 * of one millisecond share a tree node.
 */
public final class Timers {
    /** A scheduled action, by which it can be cancelled. */
    public static final class Timer {
        private final Bucket bucket;

        /** Null once the timer has run or been cancelled. */
        private @Nullable Runnable action;

        private Timer(Bucket bucket, Runnable action) {
            this.bucket = bucket;
            this.action = action;
        }
    }

    private static final class Bucket {
        final long deadlineNanos;
        final List<Timer> timers = new ArrayList<>();
        int pendingCount;

        Bucket(long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final TreeMap<Long, Bucket> buckets = new TreeMap<>();

    /** Reads arrive in runs, so most timers need no search. A bucket without pending timers is not in the tree. */
    private Bucket recentBucket = new Bucket(0);

    public Timer scheduleAt(long deadlineNanos, Runnable action) {
        long roundedNanos =
                Math.ceilDiv(deadlineNanos, GatewaySettings.NANOS_PER_MILLI) * GatewaySettings.NANOS_PER_MILLI;
        if (recentBucket.deadlineNanos != roundedNanos || recentBucket.pendingCount == 0) {
            recentBucket = buckets.computeIfAbsent(roundedNanos, Bucket::new);
        }
        Bucket bucket = recentBucket;
        var timer = new Timer(bucket, action);
        bucket.timers.add(timer);
        bucket.pendingCount++;
        return timer;
    }

    public void cancelTimer(@Nullable Timer timer) {
        if (timer != null && timer.action != null) {
            timer.action = null;
            if (--timer.bucket.pendingCount == 0) {
                buckets.remove(timer.bucket.deadlineNanos);
            }
        }
    }

    public void runExpired(long nowNanos) {
        while (getNextDeadline() <= nowNanos) {
            // The loop uses an index, because an action may add a timer to this bucket.
            List<Timer> timers = buckets.firstEntry().getValue().timers;
            for (int index = 0; index < timers.size(); index++) {
                Runnable action = timers.get(index).action;
                if (action != null) {
                    cancelTimer(timers.get(index));
                    action.run();
                }
            }
        }
    }

    public long getNextDeadline() {
        return buckets.isEmpty() ? Long.MAX_VALUE : buckets.firstKey();
    }
}
