package com.hexmoor.server.ledger.history;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.runtime.NodeRuntime;

/** Spaces the steps of one replica's scrub by its share of the node's rate, and pauses between passes. */
public final class ScrubSchedule {
    private static final long MAX_FIRST_PAUSE_NANOS = 600_000_000_000L;
    private static final long RETRY_INTERVAL_NANOS = 5_000_000_000L;

    private final NodeRuntime runtime;
    private final double nanosPerByte;
    private final long pauseNanos;

    /** Long.MAX_VALUE while a step runs, or if scrubbing is off. */
    private long nextStepNanos;

    public ScrubSchedule(NodeRuntime runtime) {
        this.runtime = runtime;
        Settings settings = runtime.getCluster().settings();
        long nodeBytesPerSecond = settings.get(SettingKeys.HISTORY_SCRUB_BYTES_PER_SECOND);
        nanosPerByte = 1e9 * Math.max(1, runtime.getSelf().ledgers().size()) / nodeBytesPerSecond;
        pauseNanos = settings.get(SettingKeys.HISTORY_SCRUB_PAUSE_MILLIS) * 1_000_000;
        nextStepNanos = nodeBytesPerSecond == 0
                ? Long.MAX_VALUE
                : runtime.getNanoTime() + Math.min(pauseNanos, MAX_FIRST_PAUSE_NANOS);
    }

    public long getDeadlineNanos() {
        return nextStepNanos;
    }

    public boolean startStepIfDue(long nowNanos) {
        boolean isDue = nowNanos >= nextStepNanos;
        nextStepNanos = isDue ? Long.MAX_VALUE : nextStepNanos;
        return isDue;
    }

    public void finishStep(long byteCount, boolean endsPass) {
        nextStepNanos = runtime.getNanoTime() + (long) (byteCount * nanosPerByte) + (endsPass ? pauseNanos : 0);
    }

    public void retryStep() {
        nextStepNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
    }
}
