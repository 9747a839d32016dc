package com.hexmoor.server.runtime;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times the background write and fsync that is in flight, because a hung disk returns no error. For the node thread. */
public final class SyncTimer {
    private static final long MAX_SYNC_SECONDS = 20;
    private static final long IDLE = Long.MAX_VALUE;

    private long startNanos = IDLE;

    public void onSyncStarted(long nowNanos) {
        startNanos = nowNanos;
    }

    public void onSyncCompleted() {
        startNanos = IDLE;
    }

    /** Returns a sentence without its subject, or null unless the sync is overdue. */
    public @Nullable String getProblem(long nowNanos) {
        long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos);
        return elapsedSeconds < MAX_SYNC_SECONDS
                ? null
                : "has waited " + elapsedSeconds + " s for a write: its disk is hung or overloaded";
    }
}
