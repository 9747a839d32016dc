package com.hexmoor.cli.bench;

import com.hexmoor.cli.cluster.MonitoringClient;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** The metrics of the nodes that answered, by node id. */
record MetricSample(Map<String, NodeMetrics> nodes) {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final Pattern SAMPLE = Pattern.compile("hexmoor_(\\w+)(.*) ([-0-9.E]+)");
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

    /** A metric's name without the common prefix, and its labels. */
    record Series(String name, Map<String, String> labels) {
        String getLabel(String labelName) {
            return labels.getOrDefault(labelName, "");
        }
    }

    record NodeMetrics(String role, Map<Series, Double> values) {
        double getValue(String name) {
            return values.getOrDefault(new Series(name, Map.of()), 0.0);
        }
    }

    /** Asks every node of the directory's cluster.toml, or only the gateways if there is none. */
    static MetricSample fetchAll(Path directory, ClientConfig config) {
        Path clusterFile = new ClusterFiles(directory).getClusterFile();
        List<String> urls = Files.exists(clusterFile)
                ? ClusterToml.read(clusterFile).nodes().stream()
                        .map(NodeConfig::getHttpUrl)
                        .toList()
                : config.httpEndpoints();
        return parseAll(urls.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, url -> fetchOrEmpty(url, config)))
                .toList());
    }

    /** Parses one text in the Prometheus format for each node. */
    static MetricSample parseAll(List<String> texts) {
        Map<String, NodeMetrics> nodes = new HashMap<>();
        for (String text : texts) {
            Map<Series, Double> values = new HashMap<>();
            text.lines().map(SAMPLE::matcher).filter(Matcher::matches).forEach(sample -> {
                var series = new Series(
                        sample.group(1),
                        LABEL.matcher(sample.group(2))
                                .results()
                                .collect(Collectors.toMap(label -> label.group(1), label -> label.group(2))));
                values.put(series, Double.parseDouble(sample.group(3)));
                if (series.name().equals("node_info")) {
                    nodes.put(series.getLabel("node"), new NodeMetrics(series.getLabel("role"), values));
                }
            });
        }
        return new MetricSample(nodes);
    }

    /** Returns the increase of every value since earlier, on the nodes that answered twice and did not restart. */
    MetricSample subtractEarlier(MetricSample earlier) {
        Map<String, NodeMetrics> increases = new HashMap<>();
        nodes.forEach((id, node) -> {
            NodeMetrics before = earlier.nodes.get(id);
            if (before != null && before.getValue("cpu_seconds_total") <= node.getValue("cpu_seconds_total")) {
                Map<Series, Double> values = new HashMap<>(node.values());
                values.replaceAll((series, value) -> value - before.values().getOrDefault(series, 0.0));
                increases.put(id, new NodeMetrics(node.role(), values));
            }
        });
        return new MetricSample(increases);
    }

    private static String fetchOrEmpty(String url, ClientConfig config) {
        try {
            return MonitoringClient.fetchText(url + "/metrics", config);
        } catch (IOException _) {
            // A run may stop nodes on purpose; the report counts those that answered.
            return "";
        }
    }
}
