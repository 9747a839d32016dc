package com.hexmoor.testing.simulation;

import com.hexmoor.testing.history.PromiseViolation;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind bin/simulate. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        description = "Runs whole-cluster simulations and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_LISTED_SEEDS = 12;
    private static final int MAX_SUMMARY_LENGTH = 150;
    private static final int PROGRESS_INTERVAL_SEEDS = 2000;

    @Parameters(paramLabel = "SEED", description = "The first seed.")
    private long firstSeed;

    @Option(names = "--count", description = "The number of consecutive seeds (default 1).")
    private long seedCount = 1;

    @Option(names = "--threads", description = "Seeds run in parallel (default: one for each core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Start no more seeds after this many have failed (default 50).")
    private int maxFailedCount = 50;

    @Option(names = "--trace", description = "Print every fault, log event, message and client result.")
    private boolean tracing;

    @Option(names = "--statistics", description = "Print counts of the faults, results and events exercised.")
    private boolean printsStatistics;

    @Option(names = "--scenario", description = "Force one of ${COMPLETION-CANDIDATES}.")
    private @Nullable Scenario scenario;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Override a node setting.")
    private Map<String, String> settings = new TreeMap<>();

    private final Statistics statistics = new Statistics();
    private final Map<String, TreeSet<Long>> seedsByFailure = new TreeMap<>();
    private final AtomicLong startedCount = new AtomicLong();
    private final AtomicLong finishedCount = new AtomicLong();
    private final AtomicLong failedCount = new AtomicLong();
    private final AtomicLong traceHashSum = new AtomicLong();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int thread = 0; thread < (tracing ? 1 : threadCount); thread++) {
                executor.execute(this::runSeeds);
            }
        }
        if (printsStatistics) {
            statistics.getCounts().forEach((name, count) -> System.out.printf("%14d %s%n", count, name));
        }
        seedsByFailure.forEach((failure, seeds) -> System.out.printf(
                "%d x %s%n    seeds %s%n",
                seeds.size(), failure, seeds.stream().limit(MAX_LISTED_SEEDS).toList()));
        System.out.printf(
                "%d seeds from %d: %d failed, trace hash %016x, %.1f s%n",
                finishedCount.get(),
                firstSeed,
                failedCount.get(),
                traceHashSum.get(),
                (System.nanoTime() - startNanos) / 1e9);
        return failedCount.get() == 0 ? 0 : 1;
    }

    private void runSeeds() {
        while (failedCount.get() < maxFailedCount) {
            long index = startedCount.getAndIncrement();
            if (index >= seedCount) {
                return;
            }
            runSeed(firstSeed + index);
            long count = finishedCount.incrementAndGet();
            if (count % PROGRESS_INTERVAL_SEEDS == 0) {
                System.err.printf("%d of %d seeds finished, %d failed%n", count, seedCount, failedCount.get());
            }
        }
    }

    private void runSeed(long seed) {
        try {
            var simulation = new Simulation(seed, scenario, settings);
            simulation.getScheduler().setTraceOutput(tracing ? System.out::println : null);
            simulation.run();
            traceHashSum.addAndGet(simulation.getScheduler().getTraceHash());
            statistics.addAll(simulation.getStatistics());
        } catch (RuntimeException | Error failure) {
            recordFailure(seed, failure);
        }
    }

    private synchronized void recordFailure(long seed, Throwable failure) {
        if (seedCount == 1) {
            failure.printStackTrace(System.out);
        }
        TreeSet<Long> seeds = seedsByFailure.computeIfAbsent(summarizeFailure(failure), summary -> new TreeSet<>());
        if (seeds.isEmpty() && seedCount > 1) {
            System.err.printf("seed %d failed: %s%n", seed, summarizeFailure(failure));
        }
        seeds.add(seed);
        failedCount.incrementAndGet();
    }

    /** Returns a text without run-specific values, so that failures with one cause are grouped. */
    private static String summarizeFailure(Throwable failure) {
        if (failure instanceof PromiseViolation violation) {
            return violation.getPromise();
        }
        Throwable cause = failure.getCause() == null ? failure : failure.getCause();
        String text = cause.toString().lines().findFirst().orElseThrow().replaceAll("-?\\d+", "N");
        String origin = Arrays.stream(cause.getStackTrace())
                .map(StackTraceElement::toString)
                .filter(frame -> frame.startsWith("com.hexmoor"))
                .findFirst()
                .orElse("an unknown location");
        return text.substring(0, Math.min(text.length(), MAX_SUMMARY_LENGTH)) + " at " + origin;
    }
}
