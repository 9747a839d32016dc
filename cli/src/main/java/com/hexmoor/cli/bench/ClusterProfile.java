package com.hexmoor.cli.bench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Where the cluster spent its time during a run, from the nodes' metrics.
 *
 * @param nodeCount the nodes whose metrics it covers
 * @param busiestNodes the node of each role with the busiest node thread, the busiest first
 */
@JsonNaming(SnakeCaseStrategy.class)
record ClusterProfile(
        int nodeCount, Map<String, Stage> stages, Map<String, Long> refusalsByCause, List<NodeLoad> busiestNodes) {
    /** A queue's tail latency rises steeply above this utilization. */
    private static final double SATURATED_UTILIZATION = 0.8;

    @JsonNaming(SnakeCaseStrategy.class)
    record Stage(double p50Millis, double p99Millis) {}

    @JsonNaming(SnakeCaseStrategy.class)
    record NodeLoad(String node, String role, double threadUtilization, double cpuCores, double sentBytesPerSecond) {}

    /** Summarizes the increase of the metrics over durationSeconds of load. */
    static ClusterProfile computeFrom(MetricSample increases, double durationSeconds) {
        Map<String, NavigableMap<Double, Double>> bucketsByStage = new TreeMap<>();
        Map<String, Long> refusals = new TreeMap<>();
        increases
                .nodes()
                .values()
                .forEach(node -> node.values().forEach((series, value) -> {
                    if (series.name().equals("stage_seconds_bucket")) {
                        bucketsByStage
                                .computeIfAbsent(series.getLabel("stage"), _ -> new TreeMap<>())
                                .merge(
                                        Double.parseDouble(series.getLabel("le").replace("+Inf", "Infinity")),
                                        value,
                                        Double::sum);
                    } else if (series.name().equals("gateway_refusals_total") && value > 0) {
                        refusals.merge(
                                String.join(" ", new TreeMap<>(series.labels()).values()),
                                value.longValue(),
                                Long::sum);
                    }
                }));
        Map<String, Stage> stages = new TreeMap<>();
        bucketsByStage.forEach((name, buckets) -> {
            if (buckets.lastEntry().getValue() > 0) {
                stages.put(name, new Stage(estimateMillis(buckets, 0.5), estimateMillis(buckets, 0.99)));
            }
        });
        return new ClusterProfile(
                increases.nodes().size(), stages, refusals, findBusiestNodes(increases, durationSeconds));
    }

    String describeBottleneck() {
        if (busiestNodes.isEmpty()) {
            return "unknown: no node returned its metrics";
        }
        NodeLoad busiest = busiestNodes.getFirst();
        String thread = String.format(
                Locale.ROOT, "the node thread of %s, %.0f%% busy", busiest.node(), 100 * busiest.threadUtilization());
        if (!refusalsByCause.isEmpty()) {
            return Collections.max(refusalsByCause.entrySet(), Map.Entry.comparingByValue())
                            .getKey() + " caused the most refusals; the busiest is " + thread;
        }
        return busiest.threadUtilization() >= SATURATED_UTILIZATION
                ? thread
                : "no node thread is saturated; the busiest is " + thread;
    }

    private static List<NodeLoad> findBusiestNodes(MetricSample increases, double durationSeconds) {
        Comparator<NodeLoad> byUtilization = Comparator.comparingDouble(NodeLoad::threadUtilization);
        return increases.nodes().entrySet().stream()
                .map(entry -> new NodeLoad(
                        entry.getKey(),
                        entry.getValue().role(),
                        entry.getValue().getValue("node_busy_seconds_total") / durationSeconds,
                        entry.getValue().getValue("cpu_seconds_total") / durationSeconds,
                        entry.getValue().getValue("sent_bytes_total") / durationSeconds))
                .collect(Collectors.toMap(NodeLoad::role, load -> load, BinaryOperator.maxBy(byUtilization)))
                .values()
                .stream()
                .sorted(byUtilization.reversed())
                .toList();
    }

    /** Interpolates in the bucket that holds quantile; buckets maps upper bounds in seconds to cumulative counts. */
    private static double estimateMillis(NavigableMap<Double, Double> buckets, double quantile) {
        double rank = quantile * buckets.lastEntry().getValue();
        double lowerSeconds = 0;
        double lowerCount = 0;
        for (Map.Entry<Double, Double> bucket :
                buckets.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            if (bucket.getValue() >= rank) {
                double fraction = (rank - lowerCount) / (bucket.getValue() - lowerCount);
                return 1000 * (lowerSeconds + fraction * (bucket.getKey() - lowerSeconds));
            }
            lowerSeconds = bucket.getKey();
            lowerCount = bucket.getValue();
        }
        return 1000 * lowerSeconds;
    }
}
