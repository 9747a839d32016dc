package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.FaultScenarios.AVOIDING_GAP;
import static com.hexmoor.testing.scenario.FaultScenarios.AVOIDING_RATE;
import static com.hexmoor.testing.scenario.FaultScenarios.LEAD_SECONDS;
import static com.hexmoor.testing.scenario.FaultScenarios.computeRatePercent;
import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.server.cluster.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The scenarios that show whether memory and the log level off. */
final class LongRunScenarios {
    private static final int WAITING_COUNT = 8000;
    private static final int RECOVERY_SECONDS = 15;

    private final ScenarioContext context;
    private final int durationSeconds;
    private final ScenarioContext.Profile profile;

    LongRunScenarios(ScenarioContext context) {
        this.context = context;
        durationSeconds = Math.max(ResourceSampler.INTERVAL_COUNT, context.options.getDurationSeconds(600));
        int percent = context.options.idMemoryPercent;
        profile = new ScenarioContext.Profile(
                Map.of("id_memory_percent", percent == 0 ? ScenarioCluster.UNSET : Integer.toString(percent)),
                0,
                false);
    }

    /** The control for {@link #stallLedger}: the same load with no fault. */
    void runSteadyLoad() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(profile);
        var sampler = new ResourceSampler(cluster, cluster.config.nodes());
        LoadRun run = startLoad();
        sampler.sampleRun(run, durationSeconds);
        LoadReport report = run.awaitReport();
        printLine("%s", report.describeRun());
        sampler.printSamples(report);
        sampler.checkGrowth(context);
    }

    /** Pauses all four replicas of a ledger while sequenced FX transfers wait for it. */
    void stallLedger() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(profile);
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
        var sampler = new ResourceSampler(cluster, running);
        LoadRun run = startLoad();
        try (HexmoorClient client = cluster.connectClient()) {
            run.sleepUntil(LEAD_SECONDS);
            cluster.signalNodes("STOP", paused);
            DirectClient.submitBatch(client, waiting);
            sampler.sampleRun(run, durationSeconds);
        }
        cluster.signalNodes("CONT", paused);
        checkStall(run.awaitReport(), sampler);
    }

    private LoadRun startLoad() throws IOException, InterruptedException {
        return new FaultScenarios(context)
                .startLoad(Workload.CLEARING, LEAD_SECONDS + durationSeconds + RECOVERY_SECONDS);
    }

    private void checkStall(LoadReport report, ResourceSampler sampler) {
        printLine("%s", report.describeRun());
        sampler.printSamples(report);
        int endSecond = durationSeconds + RECOVERY_SECONDS;
        FaultScenarios.checkReferenceRate(context, report);
        context.checkAtLeast(
                "hexmoor_replica_waiting_transfers", sampler.getFirstSample().waitingCount(), WAITING_COUNT);
        context.checkAtLeast("avoiding, % of rate in 10 s", computeRatePercent(report, AVOIDING_RATE, 0, 10), 90);
        context.checkAtMost(
                "avoiding, longest gap, return included, ms",
                report.summarizeTimeline(AVOIDING_GAP, LEAD_SECONDS, LEAD_SECONDS + endSecond)
                        .getMax(),
                FaultScenarios.MAX_GAP_MILLIS);
        context.checkAtLeast(
                "avoiding, % of rate in 10 s from the return",
                computeRatePercent(report, AVOIDING_RATE, durationSeconds, durationSeconds + 10), 90);
        context.checkAtLeast(
                "all transfers, % of rate 10 s after the return",
                computeRatePercent(report, "/acknowledged_per_second", endSecond - 5, endSecond), 90);
        sampler.checkGrowth(context);
    }
}
