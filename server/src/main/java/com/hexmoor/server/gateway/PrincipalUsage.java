package com.hexmoor.server.gateway;

import com.hexmoor.server.gateway.retry.RetryUsage;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** What one principal holds of this gateway's shared resources, over all of its connections. */
final class PrincipalUsage {
    /** The permits held of each {@link ReadPermits.Kind}. */
    final long[] readPermits = new long[ReadPermits.Kind.values().length];

    /** The requests that hold those permits. */
    final long[] requestCounts = new long[ReadPermits.Kind.values().length];

    long operationsInFlight;
    final RetryUsage retries = new RetryUsage();

    // Maintained by AdmissionWindow.
    long costInFlight;
    AdmissionWindow.@Nullable Charge newestCharge;

    /** The share of repeats among the recent outcomes, in fixed point. */
    int repeatScore;

    // Maintained by RequestPacer.
    final ArrayDeque<RequestPacer.Task> pacedRequests = new ArrayDeque<>(1);
    int recentRequestBytes;

    // Maintained by LargeReads.
    final LinkedHashSet<LargeReads.Turn> waitingReads = new LinkedHashSet<>();
    int runningReadAccountCount;

    // Maintained by SubmissionQueues.
    final ArrayDeque<ClientConnection> readyConnections = new ArrayDeque<>(1);
    long queuedBytes;
    long queuedOperationCount;

    /** Until this time, the principal's operations get no grace period in the queue. */
    long overloadEndNanos;
}
