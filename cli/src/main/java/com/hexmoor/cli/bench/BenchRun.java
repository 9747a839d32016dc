package com.hexmoor.cli.bench;

import com.hexmoor.cli.accounts.AccountFile;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One instance's part of a benchmark: opening the accounts, the load, and the verification. */
final class BenchRun {
    private static final double RATE_PER_THREAD = 500_000;
    private static final int CLOSED_LOOP_THREADS = 4;
    private static final long PROGRESS_INTERVAL_SECONDS = 2;
    /** How long the replaying instance waits for the last transfers of the others. */
    private static final Duration INSTANCE_SKEW = Duration.ofSeconds(2);

    private final BenchOptions options;
    private final HexmoorClient client;
    private final PrintWriter diagnostics;
    private final Instance instance;
    private final Schedule schedule;
    private final long idKey = new SecureRandom().nextLong();
    private final List<Traffic> traffic = new ArrayList<>();
    private boolean isClosedLoop;
    private String rateText;

    /** client serves the setup and the verification, and carries no load. */
    BenchRun(BenchOptions options, HexmoorClient client, PrintWriter diagnostics) {
        this.options = options;
        this.client = client;
        this.diagnostics = diagnostics;
        instance = Instance.parseInstance(options.instance);
        schedule = options.createSchedule();
        isClosedLoop = Double.isInfinite(options.getRate());
        rateText = isClosedLoop
                ? "max"
                : BigDecimal.valueOf(options.getRate()).stripTrailingZeros().toPlainString();
    }

    /** Creates the traffic and opens the accounts. */
    void prepareRun() throws IOException, InterruptedException {
        findSplitLedger();
        if (options.transfersFile != null) {
            prepareReplay(options.transfersFile);
            return;
        }
        Population population = new Population(
                Workload.parseName(options.workload),
                client.getLedgers().getCodes().size(),
                options.accountCount);
        int threadCount = chooseThreadCount();
        for (int thread = 0; thread < threadCount; thread++) {
            int streamIndex = thread * instance.count() + instance.index();
            // Each instance has its own idKey, so instances with different thread counts still never share an id.
            traffic.add(new GeneratedTraffic(
                    population,
                    options.seed,
                    idKey,
                    options.idKind,
                    streamIndex,
                    threadCount * instance.count(),
                    options.getRate()));
        }
        new PopulationOpener(client, population, diagnostics).openAccounts(instance);
    }

    /** Runs the load on new connections, and verifies it. */
    RunResult executeRun(Path directory, ClientConfig config, Duration timeout) throws InterruptedException {
        List<ClientConfig> targets =
                options.zone == null ? List.of(config) : pinToZone(directory, config, options.zone);
        int gatewayCount = options.zone == null ? config.endpoints().size() : targets.size();
        // A replay keeps the file's order by using one connection.
        int defaultCount = options.transfersFile != null
                ? 1
                : ConnectionPool.countBalancedConnections(traffic.size(), instance.count(), gatewayCount);
        int connectionCount = Objects.requireNonNullElse(options.connectionCount, defaultCount);
        try (ConnectionPool pool = new ConnectionPool(targets, timeout, traffic.size())) {
            return measureLoad(
                    pool.openConnections(connectionCount, instance.index() * connectionCount),
                    timeout,
                    () -> instance.index() == 0
                            ? MetricSample.fetchAll(directory, config)
                            : new MetricSample(Map.of()));
        }
    }

    /** Returns a copy of config for each gateway in zone. A client with one endpoint uses no other gateway. */
    private static List<ClientConfig> pinToZone(Path directory, ClientConfig config, int zone) {
        List<ClientConfig> targets =
                ClusterToml.read(new ClusterFiles(directory).getClusterFile()).findNodes(Role.GATEWAY).stream()
                        .filter(gateway -> gateway.site() == zone)
                        .map(gateway -> config.withEndpoints(List.of(gateway.formatAddress(gateway.clientPort()))))
                        .toList();
        if (targets.isEmpty()) {
            throw new IllegalArgumentException("cluster.toml has no gateway in --zone " + zone);
        }
        return targets;
    }

    private RunResult measureLoad(
            List<List<HexmoorClient>> connections, Duration timeout, Supplier<MetricSample> metrics)
            throws InterruptedException {
        RunVerifier verifier = new RunVerifier(HexmoorClient.await(client.readPosition()), idKey);
        List<LoadDriver> drivers = IntStream.range(0, traffic.size())
                .mapToObj(thread -> createDriver(thread, connections.get(thread), timeout, verifier))
                .toList();
        var profiler = new RunProfiler(metrics);
        // A collection of the setup's garbage would otherwise pause the load.
        System.gc();
        long startEpochMillis = chooseStartEpochMillis();
        long startNanos =
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis());
        profiler.scheduleStart(startNanos, schedule.warmUpNanos());
        runDrivers(drivers, startNanos);
        ClusterProfile profile = profiler.finishProfile();
        Measurements measurements = new Measurements(schedule);
        drivers.forEach(driver -> measurements.addAll(driver.getMeasurements()));
        long highestPosition = connections.stream()
                .flatMap(List::stream)
                .mapToLong(HexmoorClient::getHighestPosition)
                .max()
                .orElse(0);
        RunCheck check = verifier.verifyRun(client, awaitVerificationLevel(), highestPosition, diagnostics);
        int connectionCount = connections.stream().mapToInt(List::size).sum();
        return new RunResult(
                describeRun(),
                List.of(instance.index()),
                connectionCount,
                startEpochMillis,
                measurements,
                check,
                profile);
    }

    private void prepareReplay(Path transfersFile) throws IOException {
        PoissonArrivals arrivals = options.rate == null
                ? null
                : new PoissonArrivals(
                        options.getRate() / instance.count(), new SplittableRandom(options.seed + instance.index()));
        RecordedTraffic recorded = new RecordedTraffic(transfersFile, client.getLedgers(), instance, arrivals);
        traffic.add(recorded);
        if (options.rate == null) {
            isClosedLoop = !recorded.isPaced();
            rateText = isClosedLoop ? "max" : "recorded";
        }
        if (options.accountsFile != null) {
            diagnostics.println(AccountFile.importFile(options.accountsFile, client, diagnostics));
        }
    }

    private int chooseThreadCount() {
        int neededCount = isClosedLoop
                ? CLOSED_LOOP_THREADS
                : (int) Math.ceil((options.getRate() + 4 * options.extraReadRate) / instance.count() / RATE_PER_THREAD);
        // Each sending thread has an I/O thread too.
        int defaultCount =
                Math.clamp(neededCount, 1, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
        return Math.min(
                Objects.requireNonNullElse(options.threadCount, defaultCount),
                Objects.requireNonNullElse(options.connectionCount, Integer.MAX_VALUE));
    }

    private int findSplitLedger() {
        return options.splitLedger == null ? -1 : client.getLedgers().getIndex(options.splitLedger);
    }

    private LoadDriver createDriver(
            int thread, List<HexmoorClient> connections, Duration timeout, RunVerifier verifier) {
        LoadDriver.Settings settings = new LoadDriver.Settings(
                TimeUnit.MICROSECONDS.toNanos(options.tickMicros),
                timeout.toNanos(),
                isClosedLoop ? Math.ceilDiv(options.window, traffic.size()) : LoadDriver.OPEN_LOOP,
                findSplitLedger(),
                options.batchesReads);
        PoissonArrivals extraReads = new PoissonArrivals(
                options.extraReadRate / instance.count() / traffic.size(),
                new SplittableRandom(options.seed + (long) thread * instance.count() + instance.index()).split());
        return new LoadDriver(
                settings, connections, traffic.get(thread), extraReads, new Measurements(schedule), verifier);
    }

    private long chooseStartEpochMillis() {
        long nowMillis = System.currentTimeMillis();
        if (options.startEpochSeconds == null) {
            return nowMillis + 10;
        }
        long startMillis = Math.round(options.startEpochSeconds * 1000);
        if (startMillis < nowMillis) {
            throw new IllegalStateException("--start-at passed " + (nowMillis - startMillis)
                    + " ms before this instance was ready; choose a later time, or run --open-only first");
        }
        diagnostics.println("the load starts in " + (startMillis - nowMillis) + " ms");
        return startMillis;
    }

    private void runDrivers(List<LoadDriver> drivers, long startNanos) throws InterruptedException {
        CompletableFuture<Void> allDone = CompletableFuture.allOf(drivers.stream()
                .map(driver -> CompletableFuture.runAsync(
                        () -> driver.runLoad(startNanos),
                        task -> Thread.ofPlatform().daemon().name("load-driver").start(task)))
                .toArray(CompletableFuture[]::new));
        while (true) {
            try {
                allDone.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
                return;
            } catch (TimeoutException _) {
                printProgress(drivers, System.nanoTime() - startNanos);
            } catch (ExecutionException e) {
                throw new IllegalStateException("a sending thread failed: " + e.getCause(), e);
            }
        }
    }

    private void printProgress(List<LoadDriver> drivers, long elapsedNanos) {
        int lastInterval = (int) (TimeUnit.NANOSECONDS.toMillis(elapsedNanos) / schedule.intervalMillis()) - 1;
        if (lastInterval < 0) {
            return;
        }
        LatencyDistribution results = LatencyDistribution.createCompact();
        drivers.forEach(driver -> driver.getMeasurements().copyInterval(lastInterval, results));
        diagnostics.printf(
                Locale.ROOT,
                "%4d s: %,.0f acknowledged/s, %,d failed, p99 %s ms%s%n",
                TimeUnit.NANOSECONDS.toSeconds(elapsedNanos),
                results.getFiniteCount() * 1000.0 / schedule.intervalMillis(),
                results.getInfiniteCount(),
                ReportPrinter.formatMillis(results.getPercentileMillis(990)),
                (long) lastInterval * schedule.intervalMillis() < schedule.warmUpNanos() / 1_000_000
                        ? " (warm-up)"
                        : "");
    }

    /** Returns the level of verification, once the other instances can be expected to have finished. */
    private RunVerifier.Level awaitVerificationLevel() throws InterruptedException {
        if (instance.count() > 1) {
            Thread.sleep(INSTANCE_SKEW);
        }
        RunVerifier.Level defaultLevel = instance.index() == 0 ? RunVerifier.Level.REPLAY : RunVerifier.Level.RESULTS;
        return Objects.requireNonNullElse(options.verificationLevel, defaultLevel);
    }

    private RunResult.Description describeRun() {
        boolean isReplay = options.transfersFile != null;
        return new RunResult.Description(
                isReplay ? "replay" : Workload.parseName(options.workload).toString(),
                client.getLedgers().getCodes().size(),
                isReplay ? 0 : options.accountCount,
                rateText,
                options.seed,
                instance.count(),
                options.batchesReads,
                options.splitLedger == null ? null : LedgerCodes.normalize(options.splitLedger));
    }
}
