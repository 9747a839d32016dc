package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.FaultScenarios.AVOIDING_GAP;
import static com.hexmoor.testing.scenario.FaultScenarios.AVOIDING_RATE;
import static com.hexmoor.testing.scenario.FaultScenarios.LEAD_SECONDS;
import static com.hexmoor.testing.scenario.FaultScenarios.computeRatePercent;
import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Pauses all four replicas of a ledger while sequenced FX transfers wait for it. */
final class StalledLedgerScenario {
    private static final int WAITING_COUNT = 8000;
    private static final int SAMPLE_COUNT = 10;
    private static final int RECOVERY_SECONDS = 15;
    private static final double MEBIBYTE = 1 << 20;

    private record Sample(int second, double waitingCount, double residentBytes, double logBytes) {}

    private final ScenarioContext context;
    private final int faultSeconds;

    StalledLedgerScenario(ScenarioContext context) {
        this.context = context;
        faultSeconds = Math.max(SAMPLE_COUNT, context.options.getDurationSeconds(600));
    }

    void runScenario() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(ScenarioContext.Profile.DEFAULT);
        List<NodeConfig> paused = cluster.findReplicas(cluster.failingLedger);
        List<NodeConfig> running = cluster.config.nodes().stream()
                .filter(node -> !paused.contains(node))
                .toList();
        // These all touch the busiest other ledger too, so that one replica's metric counts each of them once. The
        // load adds the transfers that are admitted before the pause is detected.
        int observedLedger = cluster.failingLedger == 0 ? 1 : 0;
        OperationBatch waiting = DirectClient.generateBatch(
                context.createPopulation(Workload.CLEARING),
                WAITING_COUNT,
                transfer -> transfer.findParticipant(cluster.failingLedger) >= 0
                        && transfer.findParticipant(observedLedger) >= 0);
        List<Sample> samples = new ArrayList<>();
        LoadRun run = new FaultScenarios(context)
                .startLoad(Workload.CLEARING, LEAD_SECONDS + faultSeconds + RECOVERY_SECONDS);
        try (HexmoorClient client = cluster.connectClient()) {
            run.sleepUntil(LEAD_SECONDS);
            cluster.signalNodes("STOP", paused);
            DirectClient.submitBatch(client, waiting);
            for (int index = 0; index <= SAMPLE_COUNT; index++) {
                int second = Math.max(1, faultSeconds * index / SAMPLE_COUNT);
                run.sleepUntil(LEAD_SECONDS + second);
                samples.add(takeSample(cluster, running, second));
            }
        }
        cluster.signalNodes("CONT", paused);
        printFigures(run.awaitReport(), samples);
    }

    private static Sample takeSample(ScenarioCluster cluster, List<NodeConfig> running, int second) {
        return new Sample(
                second,
                running.stream()
                        .filter(node -> node.role() == Role.LEDGER)
                        .flatMapToDouble(node -> cluster.readMetric(node, "replica_waiting_transfers"))
                        .max()
                        .orElse(0),
                running.stream().mapToLong(cluster::readResidentBytes).sum(),
                measureTree(cluster.getDataDirectory(cluster.config.nodes().getFirst())
                        .toFile()));
    }

    /** Uses java.io.File, which tolerates the files that are deleted meanwhile. */
    private static long measureTree(File root) {
        return root.length()
                + Stream.of(Objects.requireNonNullElse(root.listFiles(), new File[0]))
                        .mapToLong(StalledLedgerScenario::measureTree)
                        .sum();
    }

    private void printFigures(LoadReport report, List<Sample> samples) {
        printLine("%s%nsecond, most waiting on a replica, resident MiB, log MiB, %% of rate", report.describeRun());
        int previousSecond = 0;
        for (Sample sample : samples) {
            printLine(
                    "%4d %7.0f %6.0f %5.0f %5.1f",
                    sample.second,
                    sample.waitingCount,
                    sample.residentBytes / MEBIBYTE,
                    sample.logBytes / MEBIBYTE,
                    computeRatePercent(
                            report, AVOIDING_RATE, Math.min(previousSecond, sample.second - 1), sample.second));
            previousSecond = sample.second;
        }
        int endSecond = faultSeconds + RECOVERY_SECONDS;
        printLine(
                "  all transfers, 10 s after the return: %.1f%% of rate",
                computeRatePercent(report, "/acknowledged_per_second", endSecond - 5, endSecond));
        context.checkAtLeast("hexmoor_replica_waiting_transfers", samples.getFirst().waitingCount, WAITING_COUNT);
        context.checkAtLeast("avoiding, % of rate in 10 s", computeRatePercent(report, AVOIDING_RATE, 0, 10), 90);
        context.checkAtMost(
                "avoiding, longest gap, ms",
                report.summarizeTimeline(AVOIDING_GAP, LEAD_SECONDS, LEAD_SECONDS + faultSeconds)
                        .getMax(),
                FaultScenarios.MAX_GAP_MILLIS);
        context.checkAtMost("memory growth, %", computeGrowthPercent(samples, Sample::residentBytes), 2);
        // The log is dropped in whole segments, of which it has few.
        context.checkAtMost("log growth, %", computeGrowthPercent(samples, Sample::logBytes), 30);
    }

    /** Compares the peak of the last three samples with the peak of the earlier ones. */
    private static double computeGrowthPercent(List<Sample> samples, ToDoubleFunction<Sample> value) {
        int splitIndex = samples.size() - 3;
        double earlierPeak =
                samples.stream().limit(splitIndex).mapToDouble(value).max().orElseThrow();
        return 100 * (samples.stream().skip(splitIndex).mapToDouble(value).max().orElseThrow() / earlierPeak - 1);
    }
}
