package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read or a token command that awaits its reply. */
sealed class PendingRequest extends PendingCall permits PendingResolutions {
    private static final int OVERHEAD_BYTES = 512;
    private static final int ACCOUNT_KEY_BYTES = 64;
    private static final int RESOLUTION_BYTES = 128;

    /** Enough for the read of one balance. */
    private static final int FRAME_BYTES = 48;

    /** What the next attempt sends. */
    Request request;

    final long budgetedBytes;
    final CompletableFuture<Reply> future;
    boolean isInFlight;
    private boolean wasAbandoned;
    private long sendNanos;

    @Nullable
    Refusal latestRefusal;

    PendingRequest(Request request, RetrySchedule schedule) {
        this(request, schedule, new CompletableFuture<>());
    }

    PendingRequest(Request request, RetrySchedule schedule, CompletableFuture<Reply> future) {
        super(schedule);
        this.future = future;
        this.request = request;
        budgetedBytes = estimateBytes(request);
    }

    private static long estimateBytes(Request request) {
        if (request instanceof Request.ResolveHolds resolve) {
            return OVERHEAD_BYTES + (long) RESOLUTION_BYTES * resolve.items().size();
        }
        int keyCount =
                request instanceof Request.ReadBalances read ? read.accounts().size() : 0;
        return OVERHEAD_BYTES + (long) ACCOUNT_KEY_BYTES * keyCount;
    }

    /** Takes the reply to the attempt in flight, and returns the failure for which the request is incomplete, or null. */
    Reply.@Nullable Failure acceptReply(Reply reply) {
        return reply instanceof Reply.Failure failure ? failure : null;
    }

    @Override
    boolean hasInFlight() {
        return isInFlight;
    }

    @Override
    boolean mayHaveTakenEffect() {
        return false;
    }

    @Override
    void abandonAttempt() {
        wasAbandoned |= isInFlight;
        isInFlight = false;
    }

    @Override
    void sendUnsent(long nowNanos, Consumer<ByteWriter> send) {
        if (isInFlight || future.isDone()) {
            return;
        }
        var frame = new ByteWriter(FRAME_BYTES);
        new RequestFrame(id, schedule.getRemainingMillis(nowNanos), request).encode(frame);
        isInFlight = true;
        sendNanos = nowNanos;
        send.accept(frame);
    }

    boolean isRestartedQuery() {
        return isInFlight && wasAbandoned && StallDetector.isQuery(request);
    }

    /** Returns whether the attempt in flight has used less than half of the time that was left at its start. */
    boolean isInFirstHalf(long nowNanos) {
        return nowNanos - sendNanos < schedule.getDeadlineNanos() - nowNanos;
    }

    /** Returns false if a second attempt could create a second token, misreport a revocation, or end later approvals. */
    boolean isIdempotent() {
        return !(request instanceof Request.CreateToken
                || request instanceof Request.RevokeToken
                || request instanceof Request.RotateApprovalKey);
    }
}
