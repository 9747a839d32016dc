package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.submission.Submission;
import java.util.function.Consumer;

/** An admitted request. Only its first reply counts, so the work behind it may race with its timeout. */
public final class PendingCall {
    private final ClientConnection connection;
    private final long deadlineNanos;
    private final Timers timers;
    private final Timers.Timer timeoutTimer;
    private Consumer<Reply> onReply;
    private boolean isAnswered;

    PendingCall(ClientConnection connection, int timeoutMillis, long nowNanos, Timers timers, Consumer<Reply> onReply) {
        this.connection = connection;
        this.timers = timers;
        this.onReply = onReply;
        deadlineNanos = Submission.computeDeadline(nowNanos, timeoutMillis);
        timeoutTimer = timers.scheduleAt(
                deadlineNanos, () -> sendFailure(ErrorCode.TIMEOUT, "no answer within " + timeoutMillis + " ms"));
    }

    ClientConnection getConnection() {
        return connection;
    }

    public Token getToken() {
        return connection.getToken();
    }

    /** Returns the caller of this call's queries, which the end of its connection cancels. */
    public QueryCaller createCaller() {
        return new QueryCaller(getToken().principalNumber(), deadlineNanos, () -> !connection.isOpen());
    }

    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns whether the connection has ended, or its token has been revoked. */
    public boolean isAbandoned() {
        return !connection.isOpen() || connection.isRevoked;
    }

    public boolean isAnswered() {
        return isAnswered;
    }

    /** Runs cleanup when the call is answered, also by its timeout. */
    public void addCleanup(Runnable cleanup) {
        onReply = onReply.andThen(reply -> cleanup.run());
    }

    public void sendReply(Reply reply) {
        if (!isAnswered) {
            isAnswered = true;
            timers.cancelTimer(timeoutTimer);
            onReply.accept(reply);
        }
    }

    public void sendFailure(ErrorCode code, String message) {
        sendReply(new Reply.Failure(code, message));
    }
}
