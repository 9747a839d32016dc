package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.auth.Token;
import java.util.function.Consumer;

/** An admitted request. Only its first reply counts, so the work behind it may race with its timeout. */
final class PendingCall {
    private final Token token;
    private final long deadlineNanos;
    private final Timers timers;
    private final Timers.Timer timeoutTimer;
    private Consumer<Reply> onReply;
    private boolean isAnswered;

    PendingCall(Token token, int timeoutMillis, long nowNanos, Timers timers, Consumer<Reply> onReply) {
        this.token = token;
        this.timers = timers;
        this.onReply = onReply;
        deadlineNanos = Submission.computeDeadline(nowNanos, timeoutMillis);
        timeoutTimer = timers.scheduleAt(
                deadlineNanos, () -> sendFailure(ErrorCode.TIMEOUT, "no answer within " + timeoutMillis + " ms"));
    }

    Token getToken() {
        return token;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    boolean isAnswered() {
        return isAnswered;
    }

    /** Runs cleanup when the call is answered, also by its timeout. */
    void addCleanup(Runnable cleanup) {
        onReply = onReply.andThen(reply -> cleanup.run());
    }

    void sendReply(Reply reply) {
        if (!isAnswered) {
            isAnswered = true;
            timers.cancelTimer(timeoutTimer);
            onReply.accept(reply);
        }
    }

    void sendFailure(ErrorCode code, String message) {
        sendReply(new Reply.Failure(code, message));
    }
}
