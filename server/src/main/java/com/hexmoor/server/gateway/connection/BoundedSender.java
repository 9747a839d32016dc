package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.gateway.common.GatewayMetrics;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes frames to clients' links, and closes those whose unread output takes too much memory. */
final class BoundedSender {
    private static final long BACKLOG_CHECK_NANOS = 100_000_000;
    private static final int BACKLOG_THRESHOLD_BYTES = 16 << 10;

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final GatewayMetrics metrics;

    /** The unread bytes of each connection that was above the threshold when last measured. */
    private final Map<ClientConnection, Long> backlogs = new LinkedHashMap<>();

    private long backlogBytes;
    private long nextBacklogCheckNanos;

    BoundedSender(NodeRuntime runtime, GatewaySettings settings, GatewayMetrics metrics) {
        this.runtime = runtime;
        this.settings = settings;
        this.metrics = metrics;
    }

    void measureBacklogsIfDue(long nowNanos) {
        if (!backlogs.isEmpty() && nowNanos >= nextBacklogCheckNanos) {
            nextBacklogCheckNanos = nowNanos + BACKLOG_CHECK_NANOS;
            measureBacklogs();
        }
    }

    void sendFrame(ClientConnection connection, ByteWriter frame) {
        sendFrame(connection, frame.getArray(), 0, frame.getLength());
    }

    void sendFrame(ClientConnection connection, byte[] bytes, int offset, int length) {
        if (connection.state == ClientConnection.State.ENDED) {
            return;
        }
        // Measured before the send, so that one large frame does not count against a client that keeps up.
        long unreadBytes = connection.link.getQueuedBytes();
        if (unreadBytes > settings.maxClientQueuedBytes()) {
            closeSlowConnection(connection, unreadBytes);
            return;
        }
        connection.link.send(bytes, offset, length);
        if (unreadBytes + length > BACKLOG_THRESHOLD_BYTES) {
            recordBacklog(connection, unreadBytes + length);
            if (backlogBytes > settings.maxBufferedBytes()) {
                closeLargestBacklogs();
            }
        }
    }

    private void recordBacklog(ClientConnection connection, long unreadBytes) {
        Long previousBytes = unreadBytes == 0 ? backlogs.remove(connection) : backlogs.put(connection, unreadBytes);
        backlogBytes += unreadBytes - (previousBytes == null ? 0 : previousBytes);
    }

    private void measureBacklogs() {
        for (ClientConnection connection : List.copyOf(backlogs.keySet())) {
            recordBacklog(connection, connection.link.isOpen() ? connection.link.getQueuedBytes() : 0);
        }
    }

    private void closeLargestBacklogs() {
        measureBacklogs();
        while (backlogBytes > settings.maxBufferedBytes()) {
            var largest = Collections.max(backlogs.entrySet(), Map.Entry.comparingByValue());
            closeSlowConnection(largest.getKey(), largest.getValue());
        }
    }

    private void closeSlowConnection(ClientConnection connection, long unreadBytes) {
        runtime.log(System.Logger.Level.WARNING, "slow_client_closed", "unread_bytes", unreadBytes);
        metrics.countDisconnect(ErrorCode.OVERLOADED);
        connection.state = ClientConnection.State.ENDED;
        connection.link.close();
        recordBacklog(connection, 0);
    }
}
