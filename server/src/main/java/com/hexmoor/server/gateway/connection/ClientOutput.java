package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.gateway.common.GatewayMetrics;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.sequencing.KnownHistory;
import com.hexmoor.server.runtime.Histogram;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.LongUnaryOperator;

/** Encodes everything that goes to clients, and collects results and small replies for one write. */
public final class ClientOutput {
    /** The time for which a link stays open after GOODBYE, so that the frame is delivered. */
    private static final long LINGER_NANOS = 1_000_000_000;

    private static final int MAX_RETAINED_BYTES = 16 << 10;

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final GatewayMetrics metrics;
    private final Histogram replyDurations;
    private final Timers timers;
    private final KnownHistory history;
    private final ByteWriter markFrame = new ByteWriter();
    private final BoundedSender sender;
    private final FlushScheduler flushes;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader pendingReplies = new ByteReader();

    public ClientOutput(
            NodeRuntime runtime,
            GatewaySettings settings,
            Timers timers,
            LongUnaryOperator findTickEndNanos,
            KnownHistory history) {
        this.history = history;
        this.runtime = runtime;
        this.settings = settings;
        this.timers = timers;
        metrics = new GatewayMetrics(runtime);
        sender = new BoundedSender(runtime, settings, metrics);
        replyDurations = Histogram.forStage(runtime, "reply");
        flushes = new FlushScheduler(findTickEndNanos, this::flushOutput);
    }

    public void addOutcome(
            ClientConnection connection, long operationNumber, int outcome, long position, long timeMillis) {
        metrics.countOutcome(outcome);
        if (connection.unsentOutcomeCount++ == 0) {
            connection.firstOutcomeNanos = runtime.getNanoTime();
        }
        raiseMark(connection, position);
        prepareResults(connection).addOutcome(operationNumber, outcome, position, timeMillis);
    }

    /** Refuses an operation, and sets the fence of cause if the client has asked for fences. */
    public void addRefusal(ClientConnection connection, long operationNumber, RefusalCause cause) {
        if (connection.fences != null) {
            connection.fences.addFence(cause);
        }
        addError(connection, operationNumber, cause.countRefusal());
    }

    public void addError(ClientConnection connection, long operationNumber, Reply.Failure failure) {
        metrics.countOperationError(failure.code());
        prepareResults(connection).addError(operationNumber, failure);
    }

    void sendWelcome(ClientConnection connection, Welcome welcome) {
        welcome.encode(out.clear());
        sender.sendFrame(connection, out);
    }

    /** Sends reply at once, except that a small one with balances shares the next write of results. */
    public void sendReply(ClientConnection connection, long requestId, Reply reply) {
        metrics.countReply(reply);
        raiseMark(connection, reply.position());
        new ReplyFrame(requestId, reply).encode(out.clear());
        if (reply instanceof Reply.Balances && connection.replies.getLength() + out.getLength() <= MAX_RETAINED_BYTES) {
            connection.replies.writeVarint(out.getLength()).writeBytes(out);
            flushes.scheduleFlush(connection);
        } else {
            flushReplies(connection);
            sendHistoryMark(connection);
            sender.sendFrame(connection, out);
        }
    }

    void sendPong(ClientConnection connection) {
        sender.sendFrame(connection, out.clear().writeByte(FrameType.PONG));
    }

    /** Sends the pending results, which include every refusal so far, and then RESUMED. */
    public void sendResumed(ClientConnection connection) {
        flushResults(connection);
        sender.sendFrame(connection, out.clear().writeByte(FrameType.RESUMED));
    }

    /** Sends the pending results and then GOODBYE, and closes the link after a delay. */
    void endConnection(ClientConnection connection, ErrorCode code, String message) {
        if (connection.state == ClientConnection.State.ENDED) {
            return;
        }
        metrics.countDisconnect(code);
        flushOutput(connection);
        new Reply.Failure(code, message).encodeBody(out.clear().writeByte(FrameType.GOODBYE));
        sender.sendFrame(connection, out);
        connection.state = ClientConnection.State.ENDED;
        timers.scheduleAt(runtime.getNanoTime() + LINGER_NANOS, connection.link::close);
    }

    /** Returns whether so much of connection's output is unread that new requests should be refused. */
    public boolean isBacklogged(ClientConnection connection) {
        return connection.link.getQueuedBytes() > settings.maxClientQueuedBytes() / 4;
    }

    /** Sends the pending results at once if they are large, which bounds them however long a burst of input lasts. */
    public void flushLargeResults(ClientConnection connection) {
        if (connection.results.getFrame().getLength() > MAX_RETAINED_BYTES) {
            flushResults(connection);
        }
    }

    public long doWork(long nowNanos) {
        sender.measureBacklogsIfDue(nowNanos);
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

    /** Every outcome and reply passes here, so the mark that precedes it covers position. The branch of position must be known. */
    private static void raiseMark(ClientConnection connection, long position) {
        connection.highestUnsentPosition = Math.max(connection.highestUnsentPosition, position);
    }

    /** Returns whether an outcome that a replica has reported at position may be added. */
    public boolean canMarkPosition(long position) {
        return history.tryAssignBranch(position);
    }

    /** A client whose own mark is lost or unchecked gets no later one, which would replace it. */
    private void sendHistoryMark(ClientConnection connection) {
        if (connection.historyMark == null
                || connection.awaitsHistoryCheck
                || connection.historyLoss != null
                || !history.hasBranchOf(connection.historyMark)) {
            return;
        }
        HistoryMark mark = history.createMark(connection.highestUnsentPosition);
        connection.highestUnsentPosition = 0;
        if (mark.position() > connection.historyMark.position()) {
            connection.historyMark = mark;
            sender.sendFrame(connection, mark.encode(markFrame.clear().writeByte(FrameType.HISTORY_MARK)));
        }
    }

    private void flushReplies(ClientConnection connection) {
        if (!connection.replies.isEmpty()) {
            sendHistoryMark(connection);
        }
        byte[] frames = connection.replies.getArray();
        pendingReplies.wrap(frames, 0, connection.replies.getLength());
        while (pendingReplies.hasRemaining()) {
            int length = pendingReplies.readCount();
            sender.sendFrame(connection, frames, pendingReplies.skip(length), length);
        }
        connection.replies.clear();
    }

    private void flushResults(ClientConnection connection) {
        ResultFrame results = connection.results;
        if (results.isEmpty()) {
            return;
        }
        replyDurations.recordDuration(
                runtime.getNanoTime() - connection.firstOutcomeNanos, connection.unsentOutcomeCount);
        connection.unsentOutcomeCount = 0;
        sendHistoryMark(connection);
        sender.sendFrame(connection, results.getFrame());
        if (results.getFrame().getLength() > MAX_RETAINED_BYTES) {
            connection.results = new ResultFrame();
        } else {
            results.clear();
        }
    }
}
