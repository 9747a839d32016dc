package com.hexmoor.server.gateway.connection;

import com.hexmoor.server.gateway.retry.RetryUsage;
import org.jspecify.annotations.Nullable;

/** What one principal holds of this gateway's shared resources, over all of its connections. */
public final class PrincipalUsage {
    /** The permits held of each {@link PermitKind}. */
    public final long[] readPermits = new long[PermitKind.values().length];

    /** The requests that hold those permits. */
    public final long[] requestCounts = new long[PermitKind.values().length];

    public long operationsInFlight;
    public final RetryUsage retries = new RetryUsage();

    // Maintained by AdmissionWindow.
    public long costInFlight;
    public @Nullable WindowCharge newestCharge;

    /** The share of repeats among the recent outcomes, in fixed point. */
    public int repeatScore;

    // Maintained by SubmissionQueues.

    public long queuedBytes;
    public long queuedOperationCount;

    /** Until this time, the principal's operations get no grace period in the queue. */
    public long overloadEndNanos;
}
