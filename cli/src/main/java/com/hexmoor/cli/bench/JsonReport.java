package com.hexmoor.cli.bench;

import static com.hexmoor.cli.bench.Measurements.FX;
import static com.hexmoor.cli.bench.Measurements.MARKET_MAKER;
import static com.hexmoor.cli.bench.Measurements.TOUCHES_SPLIT_LEDGER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Builds the report of a run. docs/benchmarking.md lists its fields. */
final class JsonReport {
    /** JSON has no infinity. JavaScript, Python and jq parse this number as one, or as the largest double. */
    static final BigDecimal INFINITY = new BigDecimal("1e999");

    private static final String MERGE_DATA = "merge_data";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final RunResult result;
    private final Measurements measurements;
    private final double durationSeconds;
    private final int warmUpMillis;
    private final int endMillis;
    private final Timeline overallTimeline;

    JsonReport(RunResult result) {
        this.result = result;
        measurements = result.measurements();
        durationSeconds = (measurements.findEndNanos() - measurements.schedule.warmUpNanos()) / 1e9;
        warmUpMillis = (int) TimeUnit.NANOSECONDS.toMillis(measurements.schedule.warmUpNanos());
        endMillis = (int) TimeUnit.NANOSECONDS.toMillis(measurements.findEndNanos());
        overallTimeline = new Timeline(measurements.schedule.intervalMillis());
        overallTimeline.addAll(measurements.avoidingTimeline);
        overallTimeline.addAll(measurements.touchingTimeline);
    }

    /** Reads back the report of one instance of several. */
    static RunResult readResult(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        try {
            return MAPPER.treeToValue(MAPPER.readTree(bytes).required(MERGE_DATA), RunResult.class);
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(file + " is not the output of bench --json --instance I/N with N > 1", e);
        }
    }

    JsonNode buildReport() {
        ObjectNode report = MAPPER.createObjectNode();
        putDescription(report);
        putThroughput(report, _ -> true, overallTimeline);
        report.put("committed", measurements.committedCount)
                .put("rejected", measurements.rejectedCount)
                .put("fx_rejected", measurements.fxRejectedCount)
                .put("refused", measurements.refusedCount)
                .put("unknown", measurements.unknownCount)
                .put("repeated", measurements.repeatCount)
                .put("acknowledged_in_warm_up", measurements.warmUpCount)
                .put("max_send_lag_ms", roundValue(measurements.maxSendLagNanos / 1e6))
                .set("failures", MAPPER.valueToTree(measurements.failuresByCode));
        ObjectNode latency = report.putObject("latency_ms");
        putLatency(latency.putObject("all"), measurements.sumLatencies(_ -> true));
        putLatency(latency.putObject("single_ledger"), measurements.sumLatencies(category -> (category & FX) == 0));
        putLatency(latency.putObject("fx"), measurements.sumLatencies(category -> (category & FX) != 0));
        putLatency(
                latency.putObject("market_maker"),
                measurements.sumLatencies(category -> (category & MARKET_MAKER) != 0));
        measurements.latencyByStep.forEach((step, latencies) -> putLatency(latency.putObject(step), latencies));
        ObjectNode reads = report.putObject("reads")
                .put("answered_per_second", roundValue(measurements.arrivedReadCount / durationSeconds))
                .put("batched", result.description().batchesReads());
        putLatency(reads.putObject("latency_ms"), measurements.readLatency);
        putSplit(report);
        putVerification(report);
        report.put("bottleneck", result.profile().describeBottleneck())
                .set("cluster", MAPPER.valueToTree(result.profile()));
        putTimeline(report.putArray("timeline"));
        if (result.instanceIndexes().size() < result.description().instanceCount()) {
            report.set(MERGE_DATA, MAPPER.valueToTree(result));
        }
        return report;
    }

    private void putDescription(ObjectNode report) {
        RunResult.Description description = result.description();
        report.put("workload", description.workload())
                .put("ledgers", description.ledgerCount())
                .put("accounts", description.accountCount())
                .put("rate", description.rate())
                .put("seed", description.seed())
                .put("instances", result.instanceIndexes().size())
                .put("connections", result.connectionCount())
                .put("start_epoch_ms", result.startEpochMillis())
                .put("warm_up_seconds", roundValue(warmUpMillis / 1e3))
                .put("duration_seconds", roundValue(durationSeconds));
    }

    private void putThroughput(ObjectNode target, IntPredicate includesCategory, Timeline timeline) {
        target.put("acknowledged_per_second", roundValue(measurements.sumArrivals(includesCategory) / durationSeconds))
                .put("longest_gap_ms", timeline.findLongestGapMillis(warmUpMillis, endMillis));
    }

    private void putSplit(ObjectNode report) {
        if (result.description().splitLedger() == null) {
            return;
        }
        ObjectNode split =
                report.putObject("split").put("ledger", result.description().splitLedger());
        IntPredicate touches = category -> (category & TOUCHES_SPLIT_LEDGER) != 0;
        putSplitPart(split.putObject("touching"), touches, measurements.touchingTimeline);
        putSplitPart(split.putObject("avoiding"), touches.negate(), measurements.avoidingTimeline);
    }

    private void putSplitPart(ObjectNode target, IntPredicate includesCategory, Timeline timeline) {
        putThroughput(target, includesCategory, timeline);
        putLatency(target.putObject("latency_ms"), measurements.sumLatencies(includesCategory));
    }

    private void putVerification(ObjectNode report) {
        RunCheck check = result.check();
        report.put("verified", check.provesRun())
                .putObject("verification")
                .put("results_compared", check.resultsCompared())
                .put("highest_position", check.highestPosition())
                .put("replayed_position", check.replayedPosition())
                .put("mismatch_count", check.mismatchCount())
                .set("mismatches", MAPPER.valueToTree(check.mismatches()));
    }

    private void putTimeline(ArrayNode timeline) {
        int intervalMillis = measurements.schedule.intervalMillis();
        for (int index = 0; index < Math.max(1, Math.ceilDiv(endMillis, intervalMillis)); index++) {
            ObjectNode interval = timeline.addObject()
                    .put("start_ms", index * intervalMillis)
                    .put("warm_up", index * intervalMillis < warmUpMillis);
            putInterval(interval, overallTimeline, index);
            if (result.description().splitLedger() != null) {
                putInterval(interval.putObject("touching"), measurements.touchingTimeline, index);
                putInterval(interval.putObject("avoiding"), measurements.avoidingTimeline, index);
            }
        }
    }

    private void putInterval(ObjectNode target, Timeline timeline, int index) {
        int intervalMillis = measurements.schedule.intervalMillis();
        int startMillis = index * intervalMillis;
        LatencyDistribution results = timeline.getInterval(index);
        target.put("acknowledged_per_second", roundValue(results.getFiniteCount() * 1000.0 / intervalMillis))
                .put("failed", results.getInfiniteCount())
                .put("p50_ms", roundValue(results.getPercentileMillis(500)))
                .put("p99_ms", roundValue(results.getPercentileMillis(990)))
                .put(
                        "longest_gap_ms",
                        timeline.findLongestGapMillis(startMillis, Math.min(endMillis, startMillis + intervalMillis)));
    }

    private static void putLatency(ObjectNode target, LatencyDistribution latencies) {
        target.put("count", latencies.getFiniteCount() + latencies.getInfiniteCount())
                .put("failed", latencies.getInfiniteCount())
                .put("p50", roundValue(latencies.getPercentileMillis(500)))
                .put("p99", roundValue(latencies.getPercentileMillis(990)))
                .put("p999", roundValue(latencies.getPercentileMillis(999)))
                .put("max", roundValue(latencies.getPercentileMillis(1000)));
    }

    private static BigDecimal roundValue(double value) {
        return Double.isInfinite(value) ? INFINITY : BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_UP);
    }
}
