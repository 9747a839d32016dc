package com.hexmoor.server.relay;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;

/** Finds the zones whose roots a root does not hear while it follows the log. It is isolated if it hears none. */
final class IsolationDetector {
    private final NodeRuntime runtime;
    private final long[] silentSinceNanos = new long[ZONE_COUNT];
    private long lastUpdateNanos;
    private int silentZones;

    IsolationDetector(NodeRuntime runtime) {
        this.runtime = runtime;
        lastUpdateNanos = runtime.getNanoTime();
        Arrays.fill(silentSinceNanos, lastUpdateNanos);
    }

    /** Handles the heartbeat of another zone's root that follows the log. */
    void onHeartbeat(int zone, long nowNanos) {
        silentSinceNanos[zone] = nowNanos;
        silentZones &= ~(1 << zone);
    }

    /** Returns a bit for each zone whose root is silent. */
    int getSilentZones() {
        return silentZones;
    }

    /** Returns whether the root is isolated. It must be called at least once in each heartbeat interval. */
    boolean updateIsolation(boolean followsLog, long nowNanos) {
        // A pause restarts the timeout, because after this relay's own pause, the heartbeats may still be unread.
        boolean wasPaused = nowNanos - lastUpdateNanos > FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        lastUpdateNanos = nowNanos;
        if (wasPaused || !followsLog) {
            Arrays.fill(silentSinceNanos, nowNanos);
        }
        long timeoutNanos = FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        for (int zone = 0; zone < ZONE_COUNT; zone++) {
            if (nowNanos - silentSinceNanos[zone] > timeoutNanos
                    && zone != runtime.getSelf().zone()) {
                silentZones |= 1 << zone;
            }
        }
        return Integer.bitCount(silentZones) == ZONE_COUNT - 1;
    }
}
