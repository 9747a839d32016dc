package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.server.gateway.admission.AdmittedOperations;
import com.hexmoor.server.gateway.approval.QuoteRejections;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.WindowCharge;
import org.jspecify.annotations.Nullable;

/**
 * What the operations of one SUBMIT frame that were admitted together share. A listener gets the results instead of the connection.
 *
 * @param firstHiddenCheck see {@link QuoteRejections}
 */
public record Submission(
        ClientConnection connection,
        long firstOperationNumber,
        long arrivalNanos,
        int timeoutMillis,
        WindowCharge charge,
        @Nullable OutcomeListener listener,
        boolean hasCountedOpenings,
        int firstHiddenCheck)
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
                connection,
                firstOperationNumber,
                arrivalNanos,
                timeoutMillis,
                charge,
                listener,
                true,
                firstHiddenCheck);
    }

    Submission withFirstHiddenCheck(int check) {
        return check == firstHiddenCheck
                ? this
                : new Submission(
                        connection,
                        firstOperationNumber,
                        arrivalNanos,
                        timeoutMillis,
                        charge,
                        listener,
                        hasCountedOpenings,
                        check);
    }
}
