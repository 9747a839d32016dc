package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read or a token command that awaits its reply. */
final class PendingRequest {
    private static final int OVERHEAD_BYTES = 512;
    private static final int ACCOUNT_KEY_BYTES = 64;

    final Request request;
    final RetrySchedule schedule;
    final CompletableFuture<Reply> future = new CompletableFuture<>();
    boolean isInFlight;

    @Nullable
    Refusal latestRefusal;

    PendingRequest(Request request, RetrySchedule schedule) {
        this.request = request;
        this.schedule = schedule;
    }

    static long getBudgetedBytes(Request request) {
        int keyCount =
                request instanceof Request.ReadBalances read ? read.accounts().size() : 0;
        return OVERHEAD_BYTES + (long) ACCOUNT_KEY_BYTES * keyCount;
    }

    /** Returns false if a second attempt could create a second token, or misreport a revocation. */
    boolean isIdempotent() {
        return !(request instanceof Request.CreateToken || request instanceof Request.RevokeToken);
    }
}
