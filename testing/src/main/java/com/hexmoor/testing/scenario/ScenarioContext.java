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
    /** Scenarios with equal profiles share a cluster. An empty scheduling keeps the default rule. */
    record Profile(String scheduling, double defaultRoundTripMillis, boolean hasLowBalances) {
        static final Profile DEFAULT = new Profile("", 0, false);
    }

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
            verifyCluster();
            close();
            profile = newProfile;
            openedWorkloads.clear();
            Map<String, String> settings = new TreeMap<>(options.settings);
            if (!newProfile.scheduling().isEmpty()) {
                settings.put("scheduling", newProfile.scheduling());
            }
            cluster = new ScenarioCluster(options, settings, getRoundTripMillis());
            getCluster().startNodes(getCluster().config.nodes());
        }
        getCluster().waitUntilReady(getCluster().config.nodes());
        return getCluster();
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

    /** Starts bench, after opening workload's accounts if this is its first run on the cluster. */
    LoadRun startLoad(Workload workload, String arguments) throws IOException, InterruptedException {
        String population = "--workload " + workload + " --accounts " + options.accountCount;
        if (openedWorkloads.add(workload)) {
            if (Objects.requireNonNull(profile).hasLowBalances()) {
                DirectClient.openLowBalances(getCluster(), createPopulation(workload));
            }
            getCluster().runCommand("bench --open-only " + population);
        }
        // Each run compares its results with the published order, which verifyCluster replays once.
        return new LoadRun(getCluster(), population + " --verify results " + arguments, options.warmUpSeconds);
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

    private void printVerdict(String measure, double value, String relation, double limit, boolean isMet) {
        missedCount += isMet ? 0 : 1;
        printLine("  %s %s: %,.1f (required %s %,.0f)", isMet ? "met" : "MISSED", measure, value, relation, limit);
    }
}
