package com.hexmoor.server.relay;

import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.runtime.NodeRuntime;

/** Finds whether a root follows the log while it hears no other root that does. */
final class IsolationDetector {
    private final NodeRuntime runtime;
    private long silentSinceNanos;
    private long lastUpdateNanos;
    private boolean isIsolated;

    IsolationDetector(NodeRuntime runtime) {
        this.runtime = runtime;
        silentSinceNanos = runtime.getNanoTime();
        lastUpdateNanos = silentSinceNanos;
    }

    /** Handles the heartbeat of another root that follows the log. */
    void onHeartbeat(long nowNanos) {
        silentSinceNanos = nowNanos;
        isIsolated = false;
    }

    /** Returns whether the root is isolated. It must be called at least once in each heartbeat interval. */
    boolean updateIsolation(boolean followsLog, long nowNanos) {
        // A pause restarts the timeout, because after this relay's own pause, the heartbeats may still be unread.
        boolean wasPaused = nowNanos - lastUpdateNanos > FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        lastUpdateNanos = nowNanos;
        if (wasPaused || !followsLog) {
            silentSinceNanos = nowNanos;
        }
        isIsolated |= nowNanos - silentSinceNanos > FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        return isIsolated;
    }
}
