package com.hexmoor.testing.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.stream.Stream;

/** The JSON report of bench. */
record LoadReport(JsonNode json) {
    static final double MAX_P99_MILLIS = 50;

    double getValue(String pointer) {
        return json.requiredAt(pointer).asDouble();
    }

    double getRate() {
        return getValue("/acknowledged_per_second");
    }

    /** Returns the highest p99 of single-ledger, FX and market maker transfers. */
    double getWorstP99Millis() {
        return Stream.of("single_ledger", "fx", "market_maker")
                .mapToDouble(category -> getValue("/latency_ms/" + category + "/p99"))
                .max()
                .orElseThrow();
    }

    /** Summarizes a timeline field over [fromSecond, toSecond), counted from the end of the warm-up. */
    DoubleSummaryStatistics summarizeTimeline(String pointer, int fromSecond, int toSecond) {
        return json.required("timeline")
                .valueStream()
                .skip((long) getValue("/warm_up_seconds") + fromSecond)
                .limit(toSecond - fromSecond)
                .mapToDouble(interval -> interval.requiredAt(pointer).asDouble())
                .summaryStatistics();
    }

    String describeRun() {
        return String.format(
                Locale.ROOT,
                "%s at %s: %,.0f/s, p50 %.1f ms, p99 %.1f ms, gap %.0f ms, failures %s",
                json.required("workload").asText(),
                json.required("rate").asText(),
                getRate(),
                getValue("/latency_ms/all/p50"),
                getWorstP99Millis(),
                getValue("/longest_gap_ms"),
                json.required("failures"));
    }
}
