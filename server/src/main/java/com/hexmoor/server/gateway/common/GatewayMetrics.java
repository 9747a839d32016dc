package com.hexmoor.server.gateway.common;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.runtime.NodeRuntime;

/** Counts what the gateway has answered. */
public final class GatewayMetrics {
    private static final ErrorCode[] CODES = ErrorCode.values();

    private final long[] operationErrorCounts = new long[CODES.length];
    private final long[] requestErrorCounts = new long[CODES.length];
    private final long[] disconnectCounts = new long[CODES.length];
    private long committedCount;
    private long rejectedCount;
    private long duplicateCount;
    private long requestCount;

    public GatewayMetrics(NodeRuntime runtime) {
        String name = "hexmoor_gateway_outcomes_total";
        String help = "Operations answered with a final outcome";
        runtime.registerMetric(name, help, () -> committedCount, "status", "committed");
        runtime.registerMetric(name, help, () -> rejectedCount, "status", "rejected");
        runtime.registerMetric(name, help, () -> duplicateCount, "status", "duplicate");
        runtime.registerMetric("hexmoor_gateway_requests_total", "Reads and other calls answered", () -> requestCount);
        registerCodes(runtime, "operation_errors", "Operations refused or timed out", operationErrorCounts);
        registerCodes(runtime, "request_errors", "Reads and other calls that failed", requestErrorCounts);
        registerCodes(runtime, "disconnects", "Client connections that the gateway ended", disconnectCounts);
    }

    public void countOutcome(int outcome) {
        if (outcome == Outcome.COMMITTED) {
            committedCount++;
        } else if (Outcome.isDuplicate(outcome)) {
            duplicateCount++;
        } else {
            rejectedCount++;
        }
    }

    public void countOperationError(ErrorCode code) {
        operationErrorCounts[code.getWireValue()]++;
    }

    public void countReply(Reply reply) {
        requestCount++;
        if (reply instanceof Reply.Failure failure) {
            requestErrorCounts[failure.code().getWireValue()]++;
        }
    }

    public void countDisconnect(ErrorCode code) {
        disconnectCounts[code.getWireValue()]++;
    }

    private static void registerCodes(NodeRuntime runtime, String name, String help, long[] counts) {
        for (ErrorCode code : CODES) {
            runtime.registerMetric(
                    "hexmoor_gateway_" + name + "_total",
                    help,
                    () -> counts[code.getWireValue()],
                    "code",
                    code.getPublicName());
        }
    }
}
