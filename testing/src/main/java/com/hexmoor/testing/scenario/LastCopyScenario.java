package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.FaultScenarios.LEAD_SECONDS;
import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.util.List;

/** Pauses a ledger's three replicas while accounts are nearly empty, and measures the cost of its second computation. */
final class LastCopyScenario {
    private static final double MEBIBYTE = 1 << 20;

    private final ScenarioContext context;
    private final int faultSeconds;

    LastCopyScenario(ScenarioContext context) {
        this.context = context;
        faultSeconds = context.options.getDurationSeconds(30);
    }

    void loseReplicas() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(FaultScenarios.LOW_BALANCES);
        List<NodeConfig> copies = cluster.findReplicas(cluster.failingLedger);
        List<NodeConfig> replicas = copies.subList(0, ClusterConfig.ZONE_COUNT);
        List<NodeConfig> standbys = cluster.config.findNodes(Role.STANDBY);
        var faults = new FaultScenarios(context);
        LoadRun run =
                faults.startLoad(Workload.TIGHT_MAKERS, LEAD_SECONDS + faultSeconds + FaultScenarios.RECOVERY_SECONDS);
        run.sleepUntil(0);
        double clusterCpuSeconds = sumCpuSeconds(cluster.config.nodes());
        double standbyCpuSeconds = sumCpuSeconds(standbys);
        run.sleepUntil(LEAD_SECONDS);
        printLine(
                "before the fault: %.2f cores, of which %.2f for the standbys",
                (sumCpuSeconds(cluster.config.nodes()) - clusterCpuSeconds) / LEAD_SECONDS,
                (sumCpuSeconds(standbys) - standbyCpuSeconds) / LEAD_SECONDS);
        cluster.signalNodes("STOP", replicas);
        double readSeconds = measureSecondsUntilRead();
        run.sleepUntil(LEAD_SECONDS + faultSeconds);
        double faultHeapBytes = cluster.measureLiveHeapBytes(copies.getLast());
        cluster.signalNodes("CONT", replicas);
        LoadReport report = run.awaitReport();
        cluster.waitUntilReady(replicas);
        while (cluster.readMetric(copies.getLast(), "shadow_ledgers").sum() > 0) {
            Thread.sleep(100);
        }
        printLine("%s", report.describeRun());
        printLine(
                "live heap of %s: %.0f MiB during the fault, %.0f after",
                copies.getLast().id(),
                faultHeapBytes / MEBIBYTE,
                cluster.measureLiveHeapBytes(copies.getLast()) / MEBIBYTE);
        context.checkAtMost("seconds until the ledger answers a read", readSeconds, faultSeconds);
        faults.checkAvoiding(report);
    }

    /** Returns more than faultSeconds if no read succeeds in that time. */
    private double measureSecondsUntilRead() {
        long startNanos = System.nanoTime();
        long deadlineNanos = startNanos + faultSeconds * 1_000_000_000L;
        var maker = new AccountKey(
                context.options.failingLedger,
                context.createPopulation(Workload.TIGHT_MAKERS).getAccountNumber(0));
        try (HexmoorClient client = context.getCluster().connectClient()) {
            boolean isAnswered = false;
            while (!isAnswered && System.nanoTime() <= deadlineNanos) {
                isAnswered = client.readBalances(List.of(maker))
                        .handle((_, failure) -> failure == null)
                        .join();
            }
            return (System.nanoTime() - startNanos) / 1e9;
        }
    }

    private double sumCpuSeconds(List<NodeConfig> nodes) {
        return nodes.stream().mapToDouble(context.getCluster()::readCpuSeconds).sum();
    }
}
