package com.hexmoor.testing.scenario;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.Workload;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster that consecutive scenarios share, and their verdicts. */
final class ScenarioContext implements AutoCloseable {
    /** Scenarios with equal profiles share a cluster. Its settings override those of --set. */
    record Profile(Map<String, String> settings, double defaultRoundTripMillis, boolean hasLowBalances) {
        static final Profile DEFAULT = new Profile(Map.of(), 0, false);
    }

    private static final int PROBE_WARM_UP_SECONDS = 3;
    private static final int WARM_UP_WINDOW = 5000;

    final ScenarioOptions options;

    private final Set<Workload> openedWorkloads = EnumSet.noneOf(Workload.class);
    private @Nullable Profile profile;
    private volatile @Nullable ScenarioCluster cluster;
    private int missedCount;

    ScenarioContext(ScenarioOptions options) {
        this.options = options;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would add a runtime dependency.
    static void printLine(String format, Object... arguments) {
        System.out.println(String.format(Locale.ROOT, format, arguments));
    }

    /** Returns a ready cluster with newProfile; one with another profile is verified and replaced. */
    ScenarioCluster prepareCluster(Profile newProfile) throws IOException, InterruptedException {
        if (!newProfile.equals(profile)) {
            replaceCluster(newProfile);
        }
        getCluster().waitUntilReady(getCluster().config.nodes());
        return getCluster();
    }

    /** Verifies and deletes the current cluster, and starts an empty one. */
    void replaceCluster(Profile newProfile) throws IOException, InterruptedException {
        verifyCluster();
        close();
        profile = newProfile;
        openedWorkloads.clear();
        Map<String, String> settings = new TreeMap<>(options.settings);
        settings.putAll(newProfile.settings());
        cluster = new ScenarioCluster(options, settings, getRoundTripMillis());
        getCluster().startNodes(getCluster().config.nodes());
    }

    ScenarioCluster getCluster() {
        return Objects.requireNonNull(cluster);
    }

    double getRoundTripMillis() {
        return Objects.requireNonNullElse(
                options.roundTripMillis, Objects.requireNonNull(profile).defaultRoundTripMillis());
    }

    Population createPopulation(Workload workload) {
        return new Population(workload, ScenarioOptions.LEDGER_COUNT, options.accountCount);
    }

    /** Starts a measured run. It compares its results with the published order, which verifyCluster replays once. */
    LoadRun startLoad(Workload workload, String arguments) throws IOException, InterruptedException {
        prepareWorkload(workload);
        return new LoadRun(
                getCluster(), formatPopulation(workload) + " --verify results " + arguments, options.warmUpSeconds);
    }

    /** Runs load whose figures only guide a scenario, so its results are not compared. */
    LoadReport runProbe(Workload workload, String arguments) throws IOException, InterruptedException {
        prepareWorkload(workload);
        String allArguments = formatPopulation(workload) + " --verify none " + arguments;
        return LoadRun.runImmediately(getCluster(), allArguments + " --warm-up " + PROBE_WARM_UP_SECONDS);
    }

    void verifyCluster() throws IOException, InterruptedException {
        if (cluster != null) {
            printLine("%s", getCluster().runCommand("verify --require-all-replicas"));
        }
    }

    void checkAtMost(String measure, double value, double limit) {
        printVerdict(measure, value, "<=", limit, value <= limit);
    }

    void checkAtLeast(String measure, double value, double limit) {
        printVerdict(measure, value, ">=", limit, value >= limit);
    }

    int getMissedCount() {
        return missedCount;
    }

    @Override
    public synchronized void close() throws IOException {
        if (cluster != null) {
            getCluster().close();
            cluster = null;
        }
    }

    /** Opens workload's accounts and warms up the nodes' JIT compilers, once, and waits for lagging replicas. */
    void prepareWorkload(Workload workload) throws IOException, InterruptedException {
        if (openedWorkloads.add(workload)) {
            if (Objects.requireNonNull(profile).hasLowBalances()) {
                DirectClient.openLowBalances(getCluster(), createPopulation(workload));
            }
            // A closed loop, because nodes that still interpret their code cannot carry the scenario's rate.
            getCluster()
                    .runCommand("bench %s --verify none --rate max --window %d --warm-up 0 --duration %d"
                            .formatted(formatPopulation(workload), WARM_UP_WINDOW, options.compilationSeconds));
        }
        getCluster().waitUntilReady(getCluster().config.nodes());
    }

    private String formatPopulation(Workload workload) {
        return "--workload " + workload + " --accounts " + options.accountCount;
    }

    private void printVerdict(String measure, double value, String relation, double limit, boolean isMet) {
        missedCount += isMet ? 0 : 1;
        printLine("  %s %s: %,.1f (required %s %,.0f)", isMet ? "met" : "MISSED", measure, value, relation, limit);
    }
}
