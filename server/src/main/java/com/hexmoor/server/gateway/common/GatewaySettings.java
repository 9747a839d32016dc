package com.hexmoor.server.gateway.common;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * A gateway's tunable values.
 *
 * @param fixedTickNanos the interval of chunks, result frames and balance reads; if negative, it adapts
 * @param outageGraceNanos how long operations are deferred while no leader takes chunks, or no relay reports
 * @param tokenLeaseNanos how long reads rely on a token table that no sequencer confirms
 * @param outcomeFetchNanos how long a placed operation waits for the relays before replicas are asked
 * @param readHedgeNanos the shortest wait before a balance read is repeated on another relay
 * @param targetDelayMillis the backlog of a ledger that the admission window holds
 * @param targetLatencyMillis the mean latency that one principal may cause while others are active
 * @param overloadGraceNanos how long operations wait for the window before their principal counts as overloading
 * @param graceOperations the number of a principal's waiting operations at which that grace period ends early
 * @param minOperationsInFlight the waiting operations that are no overload; the initial window is an eighth of it
 * @param maxOperationsInFlight the limit on admitted and unanswered operations
 * @param maxUnplacedBytes the limit on chunks that wait for the sequencer, and on frames that wait for the window
 * @param maxBalanceItems the limit on accounts in unanswered balance reads
 * @param maxQueries the limit on other unanswered requests
 * @param maxClientQueuedBytes the unread output at which a connection is closed
 * @param maxBufferedBytes the limit on all clients' unread output, and on input that awaits authentication
 */
public record GatewaySettings(
        long fixedTickNanos,
        int maxChunkBytes,
        long outageGraceNanos,
        long tokenLeaseNanos,
        long outcomeFetchNanos,
        long readHedgeNanos,
        int targetDelayMillis,
        int targetLatencyMillis,
        long overloadGraceNanos,
        int graceOperations,
        int minOperationsInFlight,
        long maxOperationsInFlight,
        long maxUnplacedBytes,
        long maxBalanceItems,
        int maxQueries,
        long maxClientQueuedBytes,
        long maxBufferedBytes) {
    public static final long NANOS_PER_MILLI = 1_000_000;

    /** Limits derived from a smaller heap would be below the size of a single request. */
    private static final long MIN_SIZING_BYTES = 64 << 20;

    public static GatewaySettings readFrom(NodeRuntime runtime) {
        Settings settings = runtime.getCluster().settings();
        long memoryBytes = Math.max(runtime.getMemoryBytes(), MIN_SIZING_BYTES);
        int gatewayCount = runtime.getCluster().findNodes(Role.GATEWAY).size();
        int nodeCount = runtime.getCluster().nodes().size();
        return new GatewaySettings(
                settings.getLong(SettingKeys.GATEWAY_TICK_MICROS, -1) * 1000,
                Math.min(settings.get(SettingKeys.GATEWAY_CHUNK_BYTES), SequencerClient.MAX_CHUNK_BYTES),
                settings.get(SettingKeys.GATEWAY_OUTAGE_HOLD_MILLIS) * NANOS_PER_MILLI,
                settings.get(SettingKeys.GATEWAY_TOKEN_LEASE_MILLIS) * NANOS_PER_MILLI,
                settings.get(SettingKeys.GATEWAY_OUTCOME_FETCH_MILLIS) * NANOS_PER_MILLI,
                settings.get(SettingKeys.GATEWAY_READ_HEDGE_MILLIS) * NANOS_PER_MILLI,
                settings.getInt(SettingKeys.GATEWAY_TARGET_DELAY_MILLIS, 20 + nodeCount / 4),
                settings.getInt(SettingKeys.GATEWAY_TARGET_LATENCY_MILLIS, 14 + nodeCount / 10),
                settings.get(SettingKeys.GATEWAY_OVERLOAD_GRACE_MILLIS) * NANOS_PER_MILLI,
                settings.getInt(SettingKeys.GATEWAY_GRACE_OPERATIONS, Math.max(200_000, 600_000 / gatewayCount)),
                settings.getInt(SettingKeys.GATEWAY_MIN_OPERATIONS_IN_FLIGHT, Math.max(32_000, 96_000 / gatewayCount)),
                settings.getLong(SettingKeys.GATEWAY_MAX_OPERATIONS_IN_FLIGHT, Math.min(memoryBytes / 512, 4_000_000)),
                settings.getLong(SettingKeys.GATEWAY_MAX_UNPLACED_BYTES, Math.min(memoryBytes / 8, 64 << 20)),
                settings.getLong(SettingKeys.GATEWAY_MAX_BALANCE_ITEMS, Math.min(memoryBytes / 2048, 400_000)),
                settings.get(SettingKeys.GATEWAY_MAX_QUERIES),
                settings.getLong(SettingKeys.GATEWAY_MAX_CLIENT_QUEUED_BYTES, Math.min(memoryBytes / 8, 64 << 20)),
                settings.getLong(SettingKeys.GATEWAY_MAX_BUFFERED_BYTES, memoryBytes / 4));
    }
}
