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
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The scenarios that measure throughput without a fault. */
final class CapacityScenarios {
    private static final double ROUND_TRIP_MILLIS = 2.5;
    private static final Profile DELAYED = new Profile("", ROUND_TRIP_MILLIS, false);
    private static final int BISECTION_STEPS = 4;
    private static final int PROBE_SECONDS = 6;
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

    void compareCapacities() throws IOException, InterruptedException {
        context.prepareCluster(DELAYED);
        double uniform = findCapacity(Workload.UNIFORM);
        context.checkAtLeast("clearing, % of uniform", 100 * findCapacity(Workload.CLEARING) / uniform, 80);
        double tightMakers = findCapacity(Workload.TIGHT_MAKERS);
        context.checkAtLeast("tight-makers, % of uniform", 100 * tightMakers / uniform, 50);
        context.checkAtLeast("tight-makers, transfers/s", tightMakers, 200_000);
    }

    void overloadCluster() throws IOException, InterruptedException {
        context.prepareCluster(DELAYED);
        Long known = context.options.capacity != null ? context.options.capacity : capacities.get(Workload.CLEARING);
        long capacity = known != null ? known : findCapacity(Workload.CLEARING);
        LoadReport report = runLoad(Workload.CLEARING, Long.toString(2 * capacity), durationSeconds);
        printLine("%s", report.describeRun());
        context.checkAtLeast("useful throughput, % of capacity", 100 * report.getRate() / capacity, 80);
        context.checkAtMost("transfers that timed out", report.getValue("/unknown"), 0);
    }

    void compareSchedulingRules() throws IOException, InterruptedException {
        for (String rule : context.options.schedulingRules) {
            context.prepareCluster(new Profile(rule, ROUND_TRIP_MILLIS, false));
            for (Workload workload : Workload.values()) {
                LoadReport report = runLoad(workload, "max --window " + BATCH_SIZE, durationSeconds);
                printLine("%s, %s; %s", rule, report.describeRun(), measureRounds(workload));
            }
        }
    }

    /** Bisects below the closed-loop rate with short runs, then lowers the result until it holds for a whole run. */
    private long findCapacity(Workload workload) throws IOException, InterruptedException {
        long closedLoopRate =
                (long) runLoad(workload, "max --window 100000", PROBE_SECONDS).getRate();
        long rate = 0;
        for (int step = 1; step <= BISECTION_STEPS; step++) {
            long candidate = rate + (closedLoopRate >> step);
            LoadReport probe = runLoad(workload, Long.toString(candidate), PROBE_SECONDS);
            System.err.println("probe: " + probe.describeRun());
            rate = probe.getWorstP99Millis() <= LoadReport.MAX_P99_MILLIS ? candidate : rate;
        }
        for (int attempt = 0; attempt < MAX_CONFIRMATIONS && rate > 0; attempt++, rate = rate * 9 / 10) {
            LoadReport report = runLoad(workload, Long.toString(rate), durationSeconds);
            printLine("%s (closed loop %,d/s)", report.describeRun(), closedLoopRate);
            if (report.getWorstP99Millis() <= LoadReport.MAX_P99_MILLIS) {
                capacities.put(workload, rate);
                return rate;
            }
        }
        throw new IllegalStateException("no tried rate of " + workload + " holds its p99");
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
