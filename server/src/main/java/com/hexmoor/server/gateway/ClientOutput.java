package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends everything that goes to clients, and bounds the memory of output that they do not read. */
final class ClientOutput {
    /** The time for which a link stays open after GOODBYE, so that the frame is delivered. */
    private static final long LINGER_NANOS = 1_000_000_000;

    private static final long BACKLOG_CHECK_NANOS = 100_000_000;
    private static final int BACKLOG_THRESHOLD_BYTES = 16 << 10;
    private static final int MAX_RETAINED_BYTES = 16 << 10;

    final DelayedResults delayedResults = new DelayedResults(this::sendFrame);

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final GatewayMetrics metrics;
    private final Timers timers;
    private final FlushScheduler flushes;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader pendingReplies = new ByteReader();

    /** The unread bytes of each connection that was above the threshold when last measured. */
    private final Map<ClientConnection, Long> backlogs = new LinkedHashMap<>();

    private long backlogBytes;
    private long nextBacklogCheckNanos;

    ClientOutput(NodeRuntime runtime, GatewaySettings settings, Timers timers) {
        this.runtime = runtime;
        this.settings = settings;
        this.timers = timers;
        metrics = new GatewayMetrics(runtime);
        flushes = new FlushScheduler(settings.tickNanos(), this::flushOutput);
    }

    /** Sends an outcome at the next tick if dueNanos is 0, and otherwise at about dueNanos. */
    void addOutcome(
            ClientConnection connection,
            long operationNumber,
            int outcome,
            long position,
            long timeMillis,
            long dueNanos) {
        metrics.countOutcome(outcome);
        ResultFrame results =
                dueNanos == 0 ? prepareResults(connection) : delayedResults.prepareResults(connection, dueNanos);
        results.addOutcome(operationNumber, outcome, position, timeMillis);
    }

    void addError(ClientConnection connection, long operationNumber, Reply.Failure failure) {
        metrics.countOperationError(failure.code());
        prepareResults(connection).addError(operationNumber, failure.code(), failure.message());
    }

    void sendWelcome(ClientConnection connection, Welcome welcome) {
        welcome.encode(out.clear());
        sendFrame(connection, out);
    }

    /** Sends reply at once, except that a small one with balances shares the next write of results. */
    void sendReply(ClientConnection connection, long requestId, Reply reply) {
        metrics.countReply(reply);
        new ReplyFrame(requestId, reply).encode(out.clear());
        if (reply instanceof Reply.Balances && connection.replies.getLength() + out.getLength() <= MAX_RETAINED_BYTES) {
            connection.replies.writeVarint(out.getLength()).writeBytes(out);
            flushes.scheduleFlush(connection);
        } else {
            flushReplies(connection);
            sendFrame(connection, out);
        }
    }

    void sendPong(ClientConnection connection) {
        sendFrame(connection, out.clear().writeByte(FrameType.PONG));
    }

    /** Sends the pending results, which include every refusal so far, and then RESUMED. */
    void sendResumed(ClientConnection connection) {
        flushResults(connection);
        sendFrame(connection, out.clear().writeByte(FrameType.RESUMED));
    }

    /** Sends the pending results and then GOODBYE, and closes the link after a delay. */
    void endConnection(ClientConnection connection, ErrorCode code, String message) {
        if (connection.state == ClientConnection.State.ENDED) {
            return;
        }
        metrics.countDisconnect(code);
        delayedResults.sendResults(connection);
        flushOutput(connection);
        new Reply.Failure(code, message).encodeBody(out.clear().writeByte(FrameType.GOODBYE));
        sendFrame(connection, out);
        connection.state = ClientConnection.State.ENDED;
        timers.scheduleAt(runtime.getNanoTime() + LINGER_NANOS, connection.link::close);
    }

    /** Returns whether so much of connection's output is unread that new requests should be refused. */
    boolean isBacklogged(ClientConnection connection) {
        return connection.link.getQueuedBytes() > settings.maxClientQueuedBytes() / 4;
    }

    /** Sends the pending results at once if they are large, which bounds them however long a burst of input lasts. */
    void flushLargeResults(ClientConnection connection) {
        if (connection.results.getFrame().getLength() > MAX_RETAINED_BYTES) {
            flushResults(connection);
        }
    }

    long doWork(long nowNanos) {
        if (!backlogs.isEmpty() && nowNanos >= nextBacklogCheckNanos) {
            nextBacklogCheckNanos = nowNanos + BACKLOG_CHECK_NANOS;
            measureBacklogs();
        }
        return flushes.doWork(nowNanos);
    }

    private ResultFrame prepareResults(ClientConnection connection) {
        flushes.scheduleFlush(connection);
        return connection.results;
    }

    private void flushOutput(ClientConnection connection) {
        flushResults(connection);
        flushReplies(connection);
    }

    private void flushReplies(ClientConnection connection) {
        byte[] frames = connection.replies.getArray();
        pendingReplies.wrap(frames, 0, connection.replies.getLength());
        while (pendingReplies.hasRemaining()) {
            int length = pendingReplies.readCount();
            sendFrame(connection, frames, pendingReplies.skip(length), length);
        }
        connection.replies.clear();
    }

    private void flushResults(ClientConnection connection) {
        ResultFrame results = connection.results;
        if (results.isEmpty()) {
            return;
        }
        sendFrame(connection, results.getFrame());
        if (results.getFrame().getLength() > MAX_RETAINED_BYTES) {
            connection.results = new ResultFrame();
        } else {
            results.clear();
        }
    }

    private void sendFrame(ClientConnection connection, ByteWriter frame) {
        sendFrame(connection, frame.getArray(), 0, frame.getLength());
    }

    private void sendFrame(ClientConnection connection, byte[] bytes, int offset, int length) {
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
