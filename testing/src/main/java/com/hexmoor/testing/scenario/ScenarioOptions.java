package com.hexmoor.testing.scenario;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.server.cluster.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all scenarios share. */
final class ScenarioOptions {
    static final int LEDGER_COUNT = 40;

    @Option(names = "--rate", description = "Transfers a second during a fault, and at the start of a search.")
    long rate = 200_000;

    @Option(names = "--accounts", description = "Accounts of each workload.")
    long accountCount = 30_000_000;

    @Option(
            names = "--duration",
            description =
                    "Seconds of a burst (15), of a fault (30), of a capacity run (60), or of a long run and history (600).")
    @Nullable
    Integer durationSeconds;

    @Option(names = "--warm-up", description = "Seconds of load before a measurement.")
    int warmUpSeconds = 10;

    @Option(names = "--jit-warm-up", description = "Seconds of closed-loop load before a workload's first run.")
    int compilationSeconds = 20;

    @Option(names = "--ledger", description = "The ledger that fails; it gets its own nodes.")
    String failingLedger = "EUR";

    @Option(names = "--ledger-nodes", description = "Nodes in each zone for the other ledgers.")
    int ledgerNodeCount = 4;

    @Option(names = "--standbys", description = "Standbys of each ledger: 1 or 2.")
    int standbysPerLedger = 2;

    @Option(names = "--round-trip-ms", description = "Delay between nodes (2.5 for capacity and rules, otherwise 0).")
    @Nullable
    Double roundTripMillis;

    @Option(
            names = "--capacity",
            description = "The known capacity, instead of a search; the bursts then find a cold cluster.")
    @Nullable
    Long capacity;

    @Option(
            names = "--id-memory-percent",
            description = "For stalled-ledger and steady-load: the reserved id budget; 0 is the default of init.")
    int idMemoryPercent;

    @Option(names = "--estimate", description = "For capacity: the rate of the first full run, instead of the probes.")
    @Nullable
    Long estimatedRate;

    @Option(names = "--members", description = "For events: the members that follow their events.")
    int memberCount = 15_000;

    @Option(names = "--http", description = "For events: the members follow through HTTP.")
    boolean usesHttp;

    @Option(names = "--gateways", description = "The cluster's gateways.")
    int gatewayCount = ClusterConfig.ZONE_COUNT;

    @Option(names = "--workloads", split = ",", description = "For capacity: the workloads to measure.")
    List<Workload> workloads = List.of(Workload.UNIFORM, Workload.TIGHT_MAKERS, Workload.CLEARING);

    @Option(names = "--rules", split = ",", description = "For scheduling-rules: the rules to measure.")
    List<String> schedulingRules = List.of("locks", "bounds", "deferred");

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Override a setting on every node.")
    Map<String, String> settings = new TreeMap<>();

    @Option(names = "--directory", description = "Where to create the cluster's temporary directory.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--cluster",
            paramLabel = "DIRECTORY",
            description =
                    "For the bursts and noisy-member: load this running test cluster instead, and do not verify it.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--cases",
            paramLabel = "REGEX",
            description = "For noisy-member and noisy-http: run only the cases whose printed names have a match.")
    Pattern casePattern = Pattern.compile(".*");

    @Option(names = "--keep", description = "Keep that directory, with its logs and bench reports.")
    boolean keepsDirectory;

    boolean includesCase(String name) {
        return casePattern.matcher(name).find();
    }

    int getDurationSeconds(int defaultSeconds) {
        return Objects.requireNonNullElse(durationSeconds, defaultSeconds);
    }
}
