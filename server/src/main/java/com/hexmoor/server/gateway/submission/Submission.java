package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.server.gateway.admission.AdmittedOperations;
import com.hexmoor.server.gateway.approval.ApprovedTransfer;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.WindowCharge;
import org.jspecify.annotations.Nullable;

/**
 * What the operations of one SUBMIT frame that were admitted together share. A listener gets the results instead of the connection.
 *
 * @param approved null unless this is the submission of one operation with approvals
 */
public record Submission(
        ClientConnection connection,
        long firstOperationNumber,
        long arrivalNanos,
        int timeoutMillis,
        WindowCharge charge,
        @Nullable OutcomeListener listener,
        boolean hasCountedOpenings,
        @Nullable ApprovedTransfer approved)
        implements AdmittedOperations {
    /** Returns the deadline of a frame that arrived at arrivalNanos. */
    public static long computeDeadline(long arrivalNanos, int timeoutMillis) {
        return arrivalNanos + Math.min(timeoutMillis, FrameLimits.MAX_TIMEOUT_MILLIS) * GatewaySettings.NANOS_PER_MILLI;
    }

    long getDeadlineNanos() {
        return computeDeadline(arrivalNanos, timeoutMillis);
    }

    Submission copyForCountedOpenings() {
        return new Submission(
                connection, firstOperationNumber, arrivalNanos, timeoutMillis, charge, listener, true, approved);
    }

    Submission withApprovedTransfer(@Nullable ApprovedTransfer transfer) {
        return transfer == null
                ? this
                : new Submission(
                        connection,
                        firstOperationNumber,
                        arrivalNanos,
                        timeoutMillis,
                        charge,
                        listener,
                        hasCountedOpenings,
                        transfer);
    }
}
