package com.hexmoor.server.gateway;

import com.hexmoor.server.runtime.NodeRuntime;
import java.math.BigDecimal;
import java.util.Arrays;

/** Exports the time from an operation's arrival to its outcome as a Prometheus histogram. */
final class LatencyHistogram {
    private static final String NAME = "hexmoor_gateway_latency_seconds";
    private static final String HELP = "Time from an operation's arrival at the gateway to its outcome";
    private static final long[] BOUNDS_MILLIS = {1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000};

    /** Not cumulative; the last bucket has no bound. */
    private final long[] counts = new long[BOUNDS_MILLIS.length + 1];

    private double sumNanos;

    LatencyHistogram(NodeRuntime runtime) {
        for (int index = 0; index < counts.length; index++) {
            int bucketCount = index + 1;
            String bound = index == BOUNDS_MILLIS.length
                    ? "+Inf"
                    : BigDecimal.valueOf(BOUNDS_MILLIS[index], 3)
                            .stripTrailingZeros()
                            .toPlainString();
            runtime.registerMetric(NAME + "_bucket", HELP, () -> sumCounts(bucketCount), "le", bound);
        }
        runtime.registerMetric(NAME + "_count", HELP, () -> sumCounts(counts.length));
        runtime.registerMetric(NAME + "_sum", HELP, () -> sumNanos / 1e9);
    }

    void recordLatency(long latencyNanos) {
        int index = 0;
        while (index < BOUNDS_MILLIS.length && latencyNanos > BOUNDS_MILLIS[index] * GatewaySettings.NANOS_PER_MILLI) {
            index++;
        }
        counts[index]++;
        sumNanos += (double) latencyNanos;
    }

    private long sumCounts(int bucketCount) {
        return Arrays.stream(counts, 0, bucketCount).sum();
    }
}
