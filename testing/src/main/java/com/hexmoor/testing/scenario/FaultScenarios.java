package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.testing.scenario.ScenarioContext.Profile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The scenarios in which nodes fail under a constant load, and return. */
final class FaultScenarios {
    /** The measured seconds before a fault, which give the reference rate. */
    static final int LEAD_SECONDS = 3;

    static final String AVOIDING_RATE = "/avoiding/acknowledged_per_second";
    static final String AVOIDING_GAP = "/avoiding/longest_gap_ms";
    static final int MAX_GAP_MILLIS = 1000;

    private static final int MAX_SECOND_P99_MILLIS = 75;
    static final int RECOVERY_SECONDS = 7;
    private static final int ZONE_RESTART_SECONDS = 20;
    private static final int BUSIEST_LEDGER = 0;
    static final Profile LOW_BALANCES = new Profile(Map.of(), 0, true);

    private enum Fault {
        PAUSED,
        KILLED
    }

    private final ScenarioContext context;
    private final ScenarioOptions options;
    private final int faultSeconds;

    FaultScenarios(ScenarioContext context) {
        this.context = context;
        options = context.options;
        faultSeconds = options.getDurationSeconds(30);
    }

    void pauseReplica() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        checkLatency(runFault(
                Workload.CLEARING,
                Fault.PAUSED,
                cluster.findReplicas(BUSIEST_LEDGER).subList(0, 1)));
    }

    /** The leader's zone is the first to answer, so its relay is the one that matters most. */
    void pauseRelay() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        NodeConfig relay =
                cluster.config.findNodes(Role.RELAY).get(cluster.findLeader().zone());
        checkLatency(runFault(Workload.CLEARING, Fault.PAUSED, List.of(relay)));
    }

    void loseLedger() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        List<NodeConfig> replicas = cluster.findReplicas(cluster.failingLedger);
        for (Workload workload : List.of(Workload.CLEARING, Workload.TIGHT_MAKERS)) {
            checkAvoiding(runFault(workload, Fault.KILLED, replicas.subList(0, 2)));
            // A paused node keeps its links open, so it is detected later than a killed one.
            checkAvoiding(runFault(workload, Fault.PAUSED, replicas.subList(0, 3)));
        }
    }

    void pauseReplicaInEachZone() throws IOException, InterruptedException {
        context.prepareCluster(Profile.DEFAULT);
        for (Workload workload : List.of(Workload.CLEARING, Workload.TIGHT_MAKERS)) {
            checkThroughput(runFault(workload, Fault.PAUSED, findReplicaInEachZone()), "");
        }
    }

    void failWithLowBalances() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(LOW_BALANCES);
        checkThroughput(runFault(Workload.TIGHT_MAKERS, Fault.PAUSED, findReplicaInEachZone()), "");
        checkAvoiding(runFault(
                Workload.TIGHT_MAKERS,
                Fault.PAUSED,
                cluster.findReplicas(cluster.failingLedger).subList(0, 3)));
    }

    void failLeader() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        for (Fault fault : Fault.values()) {
            LoadReport report = runFault(Workload.CLEARING, fault, List.of(cluster.findLeader()));
            context.checkAtMost("longest gap, ms", report.getValue("/longest_gap_ms"), MAX_GAP_MILLIS);
        }
    }

    void restartZones() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        LoadRun run = startLoad(Workload.CLEARING, LEAD_SECONDS + ClusterConfig.ZONE_COUNT * ZONE_RESTART_SECONDS);
        for (int zone : List.of(0, 1, 2)) {
            run.sleepUntil(LEAD_SECONDS + zone * ZONE_RESTART_SECONDS);
            List<NodeConfig> nodes = cluster.config.nodes().stream()
                    .filter(node -> node.zone() == zone)
                    .toList();
            cluster.signalNodes("TERM", nodes);
            while (nodes.stream().anyMatch(cluster::isRunning)) {
                Thread.sleep(50);
            }
            printLine("zone %d was ready %.1f s after its start", zone, cluster.startNodes(nodes));
        }
        LoadReport report = run.awaitReport();
        printLine("%s", report.describeRun());
        context.checkAtMost("longest gap, ms", report.getValue("/longest_gap_ms"), MAX_GAP_MILLIS);
        checkUndisturbed(report, 0, LEAD_SECONDS + ClusterConfig.ZONE_COUNT * ZONE_RESTART_SECONDS);
    }

    /** Pauses the busiest ledger's replicas and then a whole zone, and checks the seconds after each return. */
    void resumePausedNodes() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        List<NodeConfig> zone =
                cluster.config.nodes().stream().filter(node -> node.zone() == 0).toList();
        for (List<NodeConfig> nodes :
                List.of(cluster.findReplicas(BUSIEST_LEDGER).subList(0, 3), zone)) {
            int returnSecond = LEAD_SECONDS + faultSeconds;
            checkUndisturbed(
                    runFault(Workload.CLEARING, Fault.PAUSED, nodes),
                    returnSecond + 1,
                    returnSecond + RECOVERY_SECONDS);
        }
    }

    void recoverReplica() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(Profile.DEFAULT);
        long transferCount = options.rate * options.getDurationSeconds(600);
        long position = readPosition(cluster);
        // The history is written as fast as possible. Account openings do not count toward it.
        while (position < options.accountCount + transferCount) {
            context.runProbe(Workload.CLEARING, "--rate max --window 100000 --duration 10");
            position = readPosition(cluster);
        }
        printLine("the log has %,d operations", position);
        List<NodeConfig> replica = cluster.findReplicas(BUSIEST_LEDGER).subList(0, 1);
        for (boolean deletesDisk : List.of(false, true)) {
            int limitSeconds = deletesDisk ? 120 : 15;
            LoadRun run = startLoad(Workload.CLEARING, 2 * LEAD_SECONDS + limitSeconds);
            run.sleepUntil(LEAD_SECONDS);
            cluster.killNodes(replica);
            if (deletesDisk) {
                ScenarioCluster.deleteTree(cluster.getDataDirectory(replica.getFirst()));
            }
            double readySeconds = cluster.startNodes(replica);
            printLine("%s", run.awaitReport().describeRun());
            context.checkAtMost(
                    "seconds until ready, " + (deletesDisk ? "from an empty disk" : "after a crash"),
                    readySeconds,
                    limitSeconds);
        }
    }

    LoadRun startLoad(Workload workload, int durationSeconds) throws IOException, InterruptedException {
        return context.startLoad(
                workload,
                "--rate " + options.rate + " --duration " + durationSeconds + " --split-ledger "
                        + options.failingLedger);
    }

    /** Returns the mean of a rate over the first seconds of a fault, in percent of its mean before the fault. */
    static double computeRatePercent(LoadReport report, String pointer, int fromSecond, int toSecond) {
        return 100
                * report.summarizeTimeline(pointer, LEAD_SECONDS + fromSecond, LEAD_SECONDS + toSecond)
                        .getAverage()
                / report.summarizeTimeline(pointer, 0, LEAD_SECONDS).getAverage();
    }

    /** A share of the rate before the fault means nothing if the cluster was already behind then. */
    static void checkReferenceRate(ScenarioContext context, LoadReport report) {
        double rate = report.summarizeTimeline("/acknowledged_per_second", 0, LEAD_SECONDS)
                .getAverage();
        context.checkAtLeast("before the fault, % of offered rate", 100 * rate / context.options.rate, 95);
    }

    private static long readPosition(ScenarioCluster cluster) {
        try (HexmoorClient client = cluster.connectClient()) {
            return HexmoorClient.await(client.readPosition());
        }
    }

    /** Returns one node in each zone, with the busiest ledgers that share no node. */
    private List<NodeConfig> findReplicaInEachZone() {
        List<NodeConfig> nodes = new ArrayList<>();
        for (int ledger = 0; nodes.size() < ClusterConfig.ZONE_COUNT; ledger++) {
            NodeConfig node = context.getCluster().findReplicas(ledger).get(nodes.size());
            if (nodes.stream().noneMatch(other -> other.ledgers().equals(node.ledgers()))) {
                nodes.add(node);
            }
        }
        return nodes;
    }

    private LoadReport runFault(Workload workload, Fault fault, List<NodeConfig> nodes)
            throws IOException, InterruptedException {
        ScenarioCluster cluster = context.getCluster();
        LoadRun run = startLoad(workload, LEAD_SECONDS + faultSeconds + RECOVERY_SECONDS);
        run.sleepUntil(LEAD_SECONDS);
        cluster.signalNodes(fault == Fault.PAUSED ? "STOP" : "KILL", nodes);
        run.sleepUntil(LEAD_SECONDS + faultSeconds);
        if (fault == Fault.PAUSED) {
            cluster.signalNodes("CONT", nodes);
        }
        cluster.startNodes(nodes);
        LoadReport report = run.awaitReport();
        printLine("%s %s; %s", fault, nodes.stream().map(NodeConfig::id).toList(), report.describeRun());
        return report;
    }

    private void checkUndisturbed(LoadReport report, int fromSecond, int toSecond) {
        context.checkAtMost(
                "worst second's p99, ms",
                report.summarizeTimeline("/p99_ms", fromSecond, toSecond).getMax(),
                MAX_SECOND_P99_MILLIS);
        context.checkAtMost(
                "failed transfers",
                report.summarizeTimeline("/failed", fromSecond, toSecond).getSum(),
                0);
    }

    private void checkLatency(LoadReport report) {
        context.checkAtMost("p99, return included, ms", report.getWorstP99Millis(), LoadReport.MAX_P99_MILLIS);
        printWorstSecond(report, "");
    }

    void checkAvoiding(LoadReport report) {
        checkThroughput(report, "/avoiding");
    }

    /** part is the timeline's object for the transfers that the fault must not stop, or empty for all transfers. */
    private void checkThroughput(LoadReport report, String part) {
        checkReferenceRate(context, report);
        String subject = part.isEmpty() ? "" : "avoiding " + options.failingLedger + ", ";
        context.checkAtLeast(
                subject + "% of rate",
                computeRatePercent(report, part + "/acknowledged_per_second", 0, faultSeconds),
                95);
        context.checkAtMost(
                subject + "longest gap, ms",
                report.getValue((part.isEmpty() ? "" : "/split" + part) + "/longest_gap_ms"),
                MAX_GAP_MILLIS);
        printWorstSecond(report, part);
    }

    private void printWorstSecond(LoadReport report, String part) {
        int endSecond = LEAD_SECONDS + faultSeconds;
        printLine(
                "  worst second's p99: %.0f ms before, %.0f during, %.0f after",
                report.summarizeTimeline(part + "/p99_ms", 0, LEAD_SECONDS).getMax(),
                report.summarizeTimeline(part + "/p99_ms", LEAD_SECONDS, endSecond)
                        .getMax(),
                report.summarizeTimeline(part + "/p99_ms", endSecond, endSecond + RECOVERY_SECONDS)
                        .getMax());
    }
}
