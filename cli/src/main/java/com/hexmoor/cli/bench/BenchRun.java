package com.hexmoor.cli.bench;

import com.hexmoor.cli.accounts.AccountFile;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccessToken;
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
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One instance's part of a benchmark: opening the accounts, the load, and the verification. */
final class BenchRun {
    private static final double RATE_PER_THREAD = 500_000;
    private static final double PAYMENTS_PER_PAYEE_THREAD = 25_000;
    private static final int DEFAULT_MEMBER_COUNT = 100;

    /** How long the members' tokens outlast the load, if the run ends without revoking them. */
    private static final Duration TOKEN_MARGIN = Duration.ofDays(1);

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
    private @Nullable Members members;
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
        if (options.isInstant()) {
            long expiresAtMillis = System.currentTimeMillis()
                    + TOKEN_MARGIN.plusNanos(schedule.endNanos()).toMillis();
            members = new Members(
                    population,
                    Objects.requireNonNullElse(options.memberCount, DEFAULT_MEMBER_COUNT),
                    instance,
                    expiresAtMillis);
        }
        int threadCount = chooseThreadCount();
        for (int thread = 0; thread < threadCount; thread++) {
            int streamIndex = thread * instance.count() + instance.index();
            // Each instance has its own idKey, so instances with different thread counts still never share an id.
            var stream = new GeneratedTraffic(
                    population,
                    options.seed,
                    idKey,
                    options.idKind,
                    streamIndex,
                    threadCount * instance.count(),
                    options.getRate());
            traffic.add(members == null ? stream : stream.withHolds(members));
        }
        new PopulationOpener(client, population, diagnostics).openAccounts(instance);
    }

    /** Runs the load on new connections, and verifies it. */
    RunResult executeRun(Path directory, ClientConfig config, Duration timeout) throws InterruptedException {
        List<ClientConfig> targets =
                options.zone == null ? List.of(config) : pinToZone(directory, config, options.zone);
        Supplier<MetricSample> metrics =
                () -> instance.index() == 0 ? MetricSample.fetchAll(directory, config) : new MetricSample(Map.of());
        if (members != null) {
            return measurePayments(members, targets, timeout, metrics);
        }
        int gatewayCount = options.zone == null ? config.endpoints().size() : targets.size();
        // A replay keeps the file's order by using one connection.
        int defaultCount = options.transfersFile != null
                ? 1
                : ConnectionPool.countBalancedConnections(traffic.size(), instance.count(), gatewayCount);
        int connectionCount = Objects.requireNonNullElse(options.connectionCount, defaultCount);
        try (ConnectionPool pool = new ConnectionPool(targets, timeout, traffic.size())) {
            List<List<HexmoorClient>> groups =
                    pool.openConnections(connectionCount, instance.index() * connectionCount);
            return measureLoad(groups, thread -> Sender.createRotating(groups.get(thread)), timeout, metrics);
        }
    }

    /** Gives each member a token and a connection, and revokes the tokens after the run. */
    private RunResult measurePayments(
            Members payers, List<ClientConfig> targets, Duration timeout, Supplier<MetricSample> metrics)
            throws InterruptedException {
        List<AccessToken> tokens = payers.createTokens(client);
        List<ClientConfig> configs = IntStream.range(0, tokens.size())
                .mapToObj(member -> targets.get(member % targets.size())
                        .withToken(Objects.requireNonNull(tokens.get(member).secret())))
                .toList();
        int groupCount = Math.clamp(
                (long) Math.ceil(options.getRate() / instance.count() / PAYMENTS_PER_PAYEE_THREAD),
                1,
                Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, tokens.size()));
        try (ConnectionPool pool = new ConnectionPool(configs, timeout, groupCount)) {
            List<List<HexmoorClient>> groups = pool.openConnections(tokens.size(), 0);
            List<HexmoorClient> connections = IntStream.range(0, tokens.size())
                    .mapToObj(member -> groups.get(member % groupCount).get(member / groupCount))
                    .toList();
            return measureLoad(groups, _ -> new MemberSender(payers, connections), timeout, metrics);
        } finally {
            // A failed revocation must not lose the measurements, and the token expires anyway.
            tokens.stream()
                    .map(token ->
                            client.withTimeout(timeout).revokeToken(token.id()).exceptionally(_ -> null))
                    .toList()
                    .forEach(CompletableFuture::join);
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
            List<List<HexmoorClient>> connections,
            IntFunction<Sender> createSender,
            Duration timeout,
            Supplier<MetricSample> metrics)
            throws InterruptedException {
        long startPosition = HexmoorClient.await(client.readPosition());
        RunVerifier verifier = new RunVerifier(startPosition, idKey);
        List<LoadDriver> drivers = IntStream.range(0, traffic.size())
                .mapToObj(thread -> createDriver(thread, createSender.apply(thread), timeout, verifier))
                .toList();
        List<PayeeDriver> payees = (members == null ? List.<List<HexmoorClient>>of() : connections)
                .stream()
                        .map(group ->
                                new PayeeDriver(group, createSettings(timeout), new Measurements(schedule), verifier))
                        .toList();
        var profiler = new RunProfiler(metrics);
        // A collection of the setup's garbage would otherwise pause the load.
        System.gc();
        long startEpochMillis = chooseStartEpochMillis();
        long startNanos =
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis());
        profiler.scheduleStart(startNanos, schedule.warmUpNanos());
        List<CompletableFuture<Void>> payeeEnds = payees.stream()
                .map(payee -> startThread(
                        "payee-driver", () -> payee.runLoad(startNanos, startEpochMillis, startPosition + 1)))
                .toList();
        runDrivers(drivers, startNanos);
        payees.forEach(payee -> payee.onHoldsFinished(System.nanoTime() - startNanos));
        ClusterProfile profile = profiler.finishProfile();
        payeeEnds.forEach(CompletableFuture::join);
        Measurements measurements = new Measurements(schedule);
        payees.forEach(payee -> measurements.addAll(payee.getMeasurements()));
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

    private LoadDriver.Settings createSettings(Duration timeout) {
        return new LoadDriver.Settings(
                TimeUnit.MICROSECONDS.toNanos(options.getTickMicros()),
                timeout.toNanos(),
                isClosedLoop ? Math.ceilDiv(options.window, traffic.size()) : LoadDriver.OPEN_LOOP,
                findSplitLedger(),
                options.batchesReads);
    }

    private LoadDriver createDriver(int thread, Sender sender, Duration timeout, RunVerifier verifier) {
        PoissonArrivals extraReads = new PoissonArrivals(
                options.extraReadRate / instance.count() / traffic.size(),
                new SplittableRandom(options.seed + (long) thread * instance.count() + instance.index()).split());
        return new LoadDriver(
                createSettings(timeout), sender, traffic.get(thread), extraReads, new Measurements(schedule), verifier);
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
                .map(driver -> startThread("load-driver", () -> driver.runLoad(startNanos)))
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

    private static CompletableFuture<Void> startThread(String name, Runnable body) {
        return CompletableFuture.runAsync(
                body, task -> Thread.ofPlatform().daemon().name(name).start(task));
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
