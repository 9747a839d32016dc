package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Samples the memory of some nodes and the log's size during a long run, and checks that both level off. */
final class ResourceSampler {
    static final int INTERVAL_COUNT = 10;

    private static final int FINAL_SAMPLE_COUNT = 3;
    private static final int MAX_MEMORY_GROWTH_PERCENT = 2;
    /** Measuring the live heap frees garbage, which hides growth of resident memory, so only this zone is measured. */
    private static final int COLLECTED_ZONE = 2;

    private static final int MAX_METRIC_ATTEMPTS = 10;
    private static final double MEBIBYTE = 1 << 20;

    /** waitingCount is the highest of any replica, and the memory figures are sums over the nodes. */
    record Sample(
            int second,
            double waitingCount,
            double residentBytes,
            double uncollectedResidentBytes,
            double idFilterBytes,
            double logBytes) {}

    private final ScenarioCluster cluster;
    private final List<NodeConfig> nodes;
    private final List<Sample> samples = new ArrayList<>();
    /** The live heap of the collected zone before the final samples, and after them. */
    private final List<Double> liveHeapBytes = new ArrayList<>();

    ResourceSampler(ScenarioCluster cluster, List<NodeConfig> nodes) {
        this.cluster = cluster;
        this.nodes = nodes;
    }

    /** Samples run for durationSeconds, which start after its lead. */
    void sampleRun(LoadRun run, int durationSeconds) throws IOException, InterruptedException {
        for (int index = 0; index <= INTERVAL_COUNT; index++) {
            int second = Math.max(1, durationSeconds * index / INTERVAL_COUNT);
            run.sleepUntil(FaultScenarios.LEAD_SECONDS + second);
            samples.add(takeSample(second));
            if (index == INTERVAL_COUNT - FINAL_SAMPLE_COUNT || index == INTERVAL_COUNT) {
                liveHeapBytes.add(measureLiveHeapBytes());
            }
        }
    }

    Sample getFirstSample() {
        return samples.getFirst();
    }

    /** Prints each sample with the rate of the transfers that avoid the failing ledger since the previous one. */
    void printSamples(LoadReport report) {
        printLine("second, most waiting on a replica, resident MiB, id filter MiB, log MiB, %% of rate");
        int previousSecond = 0;
        for (Sample sample : samples) {
            printLine(
                    "%4d %7.0f %6.0f %5.0f %5.0f %5.1f",
                    sample.second,
                    sample.waitingCount,
                    sample.residentBytes / MEBIBYTE,
                    sample.idFilterBytes / MEBIBYTE,
                    sample.logBytes / MEBIBYTE,
                    FaultScenarios.computeRatePercent(
                            report,
                            FaultScenarios.AVOIDING_RATE,
                            Math.min(previousSecond, sample.second - 1),
                            sample.second));
            previousSecond = sample.second;
        }
        printLine(
                "live heap of zone %d: %.0f MiB before the last %d samples, %.0f after",
                COLLECTED_ZONE,
                liveHeapBytes.getFirst() / MEBIBYTE,
                FINAL_SAMPLE_COUNT,
                liveHeapBytes.getLast() / MEBIBYTE);
    }

    void checkGrowth(ScenarioContext context) {
        context.checkAtMost(
                "resident memory growth, %", computeGrowthPercent(Sample::residentBytes, 1), MAX_MEMORY_GROWTH_PERCENT);
        context.checkAtMost(
                "the same without zone " + COLLECTED_ZONE + ", %",
                computeGrowthPercent(Sample::uncollectedResidentBytes, 1),
                MAX_MEMORY_GROWTH_PERCENT);
        context.checkAtMost(
                "live heap growth, %",
                100 * (liveHeapBytes.getLast() / liveHeapBytes.getFirst() - 1), MAX_MEMORY_GROWTH_PERCENT);
        // The log is dropped in whole segments, of which it has few.
        context.checkAtMost("log growth, %", computeGrowthPercent(Sample::logBytes, samples.size()), 30);
    }

    private Sample takeSample(int second) {
        NodeConfig sequencer = cluster.config.findNodes(Role.SEQUENCER).getFirst();
        return new Sample(
                second,
                readReplicaMetric("replica_waiting_transfers").max().orElse(0),
                nodes.stream().mapToLong(cluster::readResidentBytes).sum(),
                nodes.stream()
                        .filter(node -> node.zone() != COLLECTED_ZONE)
                        .mapToLong(cluster::readResidentBytes)
                        .sum(),
                readReplicaMetric("replica_id_filter_bytes").sum(),
                measureTree(cluster.getDataDirectory(sequencer).toFile()));
    }

    private double measureLiveHeapBytes() throws IOException, InterruptedException {
        double totalBytes = 0;
        for (NodeConfig node : nodes) {
            totalBytes += node.zone() == COLLECTED_ZONE ? cluster.measureLiveHeapBytes(node) : 0;
        }
        return totalBytes;
    }

    private DoubleStream readReplicaMetric(String name) {
        return nodes.stream()
                .filter(node -> node.role().hostsReplicas())
                .flatMapToDouble(node -> DoubleStream.of(readRequiredMetric(node, name)));
    }

    /** A sum that silently lacked a node would distort the growth. */
    private double[] readRequiredMetric(NodeConfig node, String name) {
        for (int attempt = 0; attempt < MAX_METRIC_ATTEMPTS; attempt++) {
            double[] values = cluster.readMetric(node, name).toArray();
            if (values.length > 0) {
                return values;
            }
        }
        throw new IllegalStateException("node " + node.id() + " does not report metric=" + name);
    }

    /** Uses java.io.File, which tolerates the files that are deleted meanwhile. */
    private static long measureTree(File root) {
        return root.length()
                + Stream.of(Objects.requireNonNullElse(root.listFiles(), new File[0]))
                        .mapToLong(ResourceSampler::measureTree)
                        .sum();
    }

    /** Compares the peak of the final samples with the peak of the baselineCount samples before them. */
    private double computeGrowthPercent(ToDoubleFunction<Sample> value, int baselineCount) {
        int splitIndex = samples.size() - FINAL_SAMPLE_COUNT;
        double earlierPeak = samples.subList(Math.max(0, splitIndex - baselineCount), splitIndex).stream()
                .mapToDouble(value)
                .max()
                .orElseThrow();
        return 100 * (samples.stream().skip(splitIndex).mapToDouble(value).max().orElseThrow() / earlierPeak - 1);
    }
}
