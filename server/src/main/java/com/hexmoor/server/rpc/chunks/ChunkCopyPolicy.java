package com.hexmoor.server.rpc.chunks;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;

/** Selects the chunks whose copies save the leader more than their packets cost; see journal/chunk-replication.md. */
final class ChunkCopyPolicy {
    private static final int DEFAULT_MIN_CHUNK_BYTES = 8192;
    private static final long PERIOD_NANOS = 100_000_000;

    /** The leader carries this much of all gateways' chunks in a period without any delay: 20 MB/s. */
    private static final long LEADER_BYTES_PER_PERIOD = 2_000_000;

    private final int minChunkBytes;
    private final long minPeriodBytes;
    private long periodStartNanos;
    private long periodBytes;
    private long previousPeriodBytes;

    ChunkCopyPolicy(ClusterConfig cluster) {
        minChunkBytes = cluster.settings().getInt(SettingKeys.CHUNK_COPY_MIN_BYTES, DEFAULT_MIN_CHUNK_BYTES);
        minPeriodBytes = cluster.settings().isSet(SettingKeys.CHUNK_COPY_MIN_BYTES)
                ? 0
                : LEADER_BYTES_PER_PERIOD
                        / Math.max(1, cluster.findNodes(Role.GATEWAY).size());
    }

    /** Counts a chunk of byteCount toward this gateway's rate, and returns whether to copy it. */
    boolean addChunk(int byteCount, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            previousPeriodBytes = nowNanos - periodStartNanos < 2 * PERIOD_NANOS ? periodBytes : 0;
            periodStartNanos = nowNanos;
            periodBytes = 0;
        }
        periodBytes += byteCount;
        return byteCount >= minChunkBytes && Math.max(periodBytes, previousPeriodBytes) >= minPeriodBytes;
    }
}
