package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.FaultScenarios.LEAD_SECONDS;
import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The scenario in which one gateway is paused or delayed under a constant load, and its clients must leave it. */
final class GatewayScenarios {
    private static final int MAX_FIRST_P99_MILLIS = 250;
    private static final int DETECTION_SECONDS = 2;
    private static final int DELAY_MILLIS = 100;

    /** Long enough for clients to return to the gateway. */
    private static final int RECOVERY_SECONDS = 10;

    private interface Fault {
        void setActive(boolean isActive) throws IOException, InterruptedException;
    }

    private final ScenarioContext context;
    private final int faultSeconds;

    GatewayScenarios(ScenarioContext context) {
        this.context = context;
        faultSeconds = context.options.getDurationSeconds(5);
    }

    void slowDownGateway() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(ScenarioContext.Profile.DEFAULT);
        NodeConfig gateway = cluster.config.findNodes(Role.GATEWAY).getFirst();
        runFault("paused", isActive -> cluster.signalNodes(isActive ? "STOP" : "CONT", List.of(gateway)));

        Path clientFile = new ClusterFiles(cluster.directory).getClientFile();
        String directConfig = Files.readString(clientFile);
        try (var proxy = new DelayProxy()) {
            // With another host name in every endpoint, clients do not learn the address that bypasses the proxy.
            Files.writeString(
                    clientFile,
                    directConfig
                            .replace(
                                    gateway.formatAddress(gateway.clientPort()),
                                    gateway.formatAddress(proxy.addRoute(gateway.clientPort())))
                            .replace(gateway.host(), "localhost"));
            runFault("delayed", isActive -> proxy.setRoundTripMillis(isActive ? DELAY_MILLIS : 0));
        } finally {
            Files.writeString(clientFile, directConfig);
        }
    }

    private void runFault(String name, Fault fault) throws IOException, InterruptedException {
        int endSecond = LEAD_SECONDS + faultSeconds + RECOVERY_SECONDS;
        LoadRun run =
                context.startLoad(Workload.CLEARING, "--rate " + context.options.rate + " --duration " + endSecond);
        run.sleepUntil(LEAD_SECONDS);
        fault.setActive(true);
        run.sleepUntil(LEAD_SECONDS + faultSeconds);
        fault.setActive(false);
        LoadReport report = run.awaitReport();
        printLine(
                "gateway %s from second %d to %d; %s",
                name, LEAD_SECONDS, LEAD_SECONDS + faultSeconds, report.describeRun());
        printLine(
                "  each second's p99: %s",
                IntStream.range(0, endSecond)
                        .mapToObj(second -> Math.round(findWorstP99(report, second, second + 1)))
                        .toList());
        context.checkAtMost("worst second's p99, ms", findWorstP99(report, 0, endSecond), MAX_FIRST_P99_MILLIS);
        context.checkAtMost(
                "from " + DETECTION_SECONDS + " s on, return included, ms",
                findWorstP99(report, LEAD_SECONDS + DETECTION_SECONDS, endSecond),
                LoadReport.MAX_P99_MILLIS);
    }

    private static double findWorstP99(LoadReport report, int fromSecond, int toSecond) {
        return report.summarizeTimeline("/p99_ms", fromSecond, toSecond).getMax();
    }
}
