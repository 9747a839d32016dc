package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.testing.scenario.ScenarioContext.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The scenarios that measure throughput without a fault. */
final class CapacityScenarios {
    private static final double ROUND_TRIP_MILLIS = 2.5;
    private static final Profile DELAYED = new Profile(Map.of(), ROUND_TRIP_MILLIS, false);
    private static final int BISECTION_STEPS = 3;
    private static final double NEAR_MISS_MILLIS = 200;
    private static final int PROBE_SECONDS = 5;
    private static final int MAX_CONFIRMATIONS = 5;
    private static final int BATCH_SIZE = 10_000;

    /** Gateway to leader, leader to follower and back, leader to relay, and relay to gateway. */
    private static final double SEQUENCING_ROUND_TRIPS = 2.5;

    private final ScenarioContext context;
    private final int durationSeconds;
    private final Map<Workload, Long> capacities = new EnumMap<>(Workload.class);

    CapacityScenarios(ScenarioContext context) {
        this.context = context;
        durationSeconds = context.options.getDurationSeconds(60);
    }

    /** Each workload gets an empty cluster, so that none runs on the accounts and history of another. */
    void compareCapacities() throws IOException, InterruptedException {
        for (Workload workload : context.options.workloads) {
            context.replaceCluster(DELAYED);
            printLine("capacity of %s: %,d/s", workload, findCapacity(workload));
        }
        checkShareOfUniform(Workload.CLEARING, 80);
        checkShareOfUniform(Workload.TIGHT_MAKERS, 50);
        Long tightMakers = capacities.get(Workload.TIGHT_MAKERS);
        if (tightMakers != null) {
            context.checkAtLeast("tight-makers, transfers/s", tightMakers, 200_000);
        }
    }

    void overloadCluster() throws IOException, InterruptedException {
        context.prepareCluster(DELAYED);
        Long known = context.options.capacity != null ? context.options.capacity : capacities.get(Workload.CLEARING);
        long capacity = known != null ? known : findCapacity(Workload.CLEARING);
        LoadReport report = runLoad(Workload.CLEARING, Long.toString(2 * capacity), durationSeconds);
        printLine("%s", report.describeRun());
        context.checkAtLeast("useful throughput, % of capacity", 100 * report.getRate() / capacity, 80);
        context.checkAtMost("transfers that timed out", report.getValue("/unknown"), 0);
        context.checkAtMost(
                "transfers that the generator did not send",
                report.json().at("/failures/not_sent").asDouble(),
                0);
    }

    void compareSchedulingRules() throws IOException, InterruptedException {
        for (String rule : context.options.schedulingRules) {
            context.prepareCluster(new Profile(Map.of("scheduling", rule), ROUND_TRIP_MILLIS, false));
            for (Workload workload : EnumSet.complementOf(EnumSet.of(Workload.INSTANT))) {
                LoadReport report = runLoad(workload, "max --window " + BATCH_SIZE, durationSeconds);
                printLine("%s, %s; %s", rule, report.describeRun(), measureRounds(workload));
            }
        }
    }

    private void checkShareOfUniform(Workload workload, double minPercent) {
        Long capacity = capacities.get(workload);
        Long uniform = capacities.get(Workload.UNIFORM);
        if (capacity != null && uniform != null) {
            context.checkAtLeast(workload + ", % of uniform", 100.0 * capacity / uniform, minPercent);
        }
    }

    /** Lowers an estimate until a whole, verified run holds its p99. */
    private long findCapacity(Workload workload) throws IOException, InterruptedException {
        long rate = estimateCapacity(workload);
        for (int attempt = 0; attempt < MAX_CONFIRMATIONS && rate > 0; attempt++, rate = rate * 85 / 100) {
            LoadReport report = runLoad(workload, Long.toString(rate), durationSeconds);
            printLine("%s", report.describeRun());
            if (report.getWorstP99Millis() <= LoadReport.MAX_P99_MILLIS) {
                capacities.put(workload, rate);
                return rate;
            }
        }
        throw new IllegalStateException("no tried rate of " + workload + " holds its p99");
    }

    /** Doubles --rate until a short run fails, and then bisects. */
    private long estimateCapacity(Workload workload) throws IOException, InterruptedException {
        // The first run at a high rate grows the heaps and compiles more code, which would fail a probe.
        LoadReport closedLoop = context.runProbe(workload, "--rate max --duration " + PROBE_SECONDS);
        System.err.println("warm-up: " + closedLoop.describeRun());
        if (context.options.estimatedRate != null) {
            return context.options.estimatedRate;
        }
        long sustainedRate = 0;
        long failedRate = context.options.rate;
        for (; probeRate(workload, failedRate); failedRate *= 2) {
            sustainedRate = failedRate;
        }
        for (int step = 0; step < BISECTION_STEPS; step++) {
            long candidate = (sustainedRate + failedRate) / 2;
            if (probeRate(workload, candidate)) {
                sustainedRate = candidate;
            } else {
                failedRate = candidate;
            }
        }
        return sustainedRate;
    }

    /** Returns whether a short run holds its p99. One pause fails such a run, so a near miss is repeated. */
    private boolean probeRate(Workload workload, long rate) throws IOException, InterruptedException {
        double p99Millis = runProbe(workload, rate);
        if (p99Millis > LoadReport.MAX_P99_MILLIS && p99Millis < NEAR_MISS_MILLIS) {
            p99Millis = runProbe(workload, rate);
        }
        return p99Millis <= LoadReport.MAX_P99_MILLIS;
    }

    private double runProbe(Workload workload, long rate) throws IOException, InterruptedException {
        LoadReport report = context.runProbe(workload, "--rate " + rate + " --duration " + PROBE_SECONDS);
        System.err.println("probe: " + report.describeRun());
        return report.getWorstP99Millis();
    }

    private LoadReport runLoad(Workload workload, String rate, int seconds) throws IOException, InterruptedException {
        return context.startLoad(workload, "--rate " + rate + " --duration " + seconds)
                .awaitReport();
    }

    /**
     * Times one batch on the idle cluster at two round trips. The slope is the number of sequential round trips, and
     * those that sequencing does not explain are exchanges between the relay and the replicas.
     */
    private String measureRounds(Workload workload) {
        DelayProxy proxy = Objects.requireNonNull(context.getCluster().proxy, "--round-trip-ms must be positive");
        try (HexmoorClient client = context.getCluster().connectClient()) {
            double batchMillis = timeBatch(client, workload);
            // Long round trips resolve few rounds from the noise, and short ones shorten a run of many.
            double stepMillis = batchMillis < 150 ? 30 : 5;
            proxy.setRoundTripMillis(stepMillis);
            double fastMillis = timeBatch(client, workload);
            proxy.setRoundTripMillis(2 * stepMillis);
            double slowMillis = timeBatch(client, workload);
            proxy.setRoundTripMillis(context.getRoundTripMillis());
            return String.format(
                    Locale.ROOT,
                    "batch %.0f ms; %.0f and %.0f ms at round trips of %.0f and %.0f: %.1f rounds",
                    batchMillis,
                    fastMillis,
                    slowMillis,
                    stepMillis,
                    2 * stepMillis,
                    (slowMillis - fastMillis) / stepMillis - SEQUENCING_ROUND_TRIPS);
        }
    }

    /** Returns the median of three batches. */
    private double timeBatch(HexmoorClient client, Workload workload) {
        double[] millis = new double[3];
        for (int index = 0; index < millis.length; index++) {
            OperationBatch batch =
                    DirectClient.generateBatch(context.createPopulation(workload), BATCH_SIZE, _ -> true);
            millis[index] = DirectClient.submitBatch(client.withTimeout(Duration.ofMinutes(1)), batch)
                    .join();
        }
        Arrays.sort(millis);
        return millis[1];
    }
}
