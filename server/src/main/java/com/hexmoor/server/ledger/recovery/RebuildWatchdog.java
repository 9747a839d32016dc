package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects a rebuild that has no source, so that the files which it replaced may be the ledger's last copy.
 *
 * <p>Those files have failed a check, and may have diverged. They are therefore no fallback while a sibling that may have
 * the data is unreachable, or while two siblings are ready.
 */
public final class RebuildWatchdog {
    private static final long INITIAL_TIMEOUT_NANOS = 5_000_000_000L;
    private static final long MAX_STATUS_AGE_NANOS = 2_000_000_000;
    private static final int SUFFICIENT_READY_COUNT = 2;

    private record ReceivedStatus(boolean isReady, long receivedNanos) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaClient siblings;
    private final Map<Integer, ReceivedStatus> statusesByNode = new HashMap<>();
    private long stallTimeoutNanos = INITIAL_TIMEOUT_NANOS;
    private long stallStartNanos;

    public RebuildWatchdog(NodeRuntime runtime, int ledger, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.siblings = siblings;
    }

    public void onSiblingStatus(int node, SiblingStatus status) {
        statusesByNode.put(node, new ReceivedStatus(status.isReady(), runtime.getNanoTime()));
    }

    /** Must follow a failed fallback, during which the replica did not answer its siblings. */
    public void doubleTimeout() {
        stallTimeoutNanos *= 2;
    }

    /** Returns true at most once in each timeout. It must be called in every turn. */
    public boolean pollMissingSource(long nowNanos, CatchUp catchUp, boolean isCopying) {
        if (!catchUp.isBehindLog() || maySiblingsHaveLedger(nowNanos)) {
            stallStartNanos = nowNanos;
        }
        if (nowNanos - stallStartNanos < stallTimeoutNanos || isCopying) {
            return false;
        }
        stallStartNanos = nowNanos;
        return true;
    }

    private boolean maySiblingsHaveLedger(long nowNanos) {
        int readyCount = 0;
        for (int sibling : siblings.listSiblings(ledger)) {
            ReceivedStatus status = statusesByNode.get(sibling);
            if (runtime.getCluster().getPeer(sibling).role() == Role.STANDBY) {
                continue;
            }
            if (status == null || nowNanos - status.receivedNanos > MAX_STATUS_AGE_NANOS) {
                return true;
            }
            readyCount += status.isReady ? 1 : 0;
        }
        return readyCount >= SUFFICIENT_READY_COUNT;
    }
}
