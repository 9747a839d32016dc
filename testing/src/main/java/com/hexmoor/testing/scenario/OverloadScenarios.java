package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.cluster.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The scenarios in which members ask for more than the cluster can do. They need no fault, so --cluster applies. */
final class OverloadScenarios {
    private static final int OVERLOAD_FACTOR = 3;
    private static final int LEAD_SECONDS = 2;
    private static final int RECOVERY_SECONDS = 6;
    private static final int QUIET_RATE = 2000;
    private static final int STATEMENT_COUNT = 600;
    private static final int BALANCE_READ_COUNT = 64;

    private final ScenarioContext context;
    private final ScenarioOptions options;
    private final int durationSeconds;
    private final Population population;

    OverloadScenarios(ScenarioContext context) {
        this.context = context;
        options = context.options;
        durationSeconds = options.getDurationSeconds(15);
        population = context.createPopulation(Workload.CLEARING);
    }

    /** With --capacity nothing but the account openings precedes the burst, so the cluster is cold. */
    void sendBurst(boolean isFxOnly) throws IOException, InterruptedException {
        ClientConfig config = prepareCluster();
        var mix = new TransferMix(population, transfer -> !isFxOnly || transfer.participantCount > 1);
        long capacity = findCapacity(config, mix);
        long steadyRate = capacity / 4;
        int endSecond = LEAD_SECONDS + durationSeconds;
        var steady = new MemberLoad(config, mix, createIdKey(), steadyRate, endSecond + RECOVERY_SECONDS);
        Thread.sleep(1000L * LEAD_SECONDS);
        MemberLoad burst = new MemberLoad(
                        config, mix, createIdKey(), OVERLOAD_FACTOR * capacity - steadyRate, durationSeconds)
                .awaitResults();
        steady.awaitResults();

        printLine(
                "burst, outcomes in each second: %s; failures %s",
                Arrays.toString(burst.getOutcomeCounts()), burst.getFailureCounts());
        printLine(
                "steady load: %s; failures %s", Arrays.toString(steady.getOutcomeCounts()), steady.getFailureCounts());
        printLine("its p99, ms: %s", steady.listP99Millis());
        double usefulRate = burst.getOutcomeRate(0, durationSeconds) + steady.getOutcomeRate(LEAD_SECONDS, endSecond);
        context.checkAtLeast(
                "offered load, % of capacity",
                100 * (steadyRate + (double) burst.getSentCount() / durationSeconds) / capacity, 95 * OVERLOAD_FACTOR);
        context.checkAtLeast("useful throughput, % of capacity", 100 * usefulRate / capacity, 80);
        context.checkAtMost(
                "failures other than overloaded",
                Stream.of(burst, steady)
                        .flatMap(load -> load.getFailureCounts().entrySet().stream())
                        .filter(entry -> entry.getKey() != ResultCode.OVERLOADED)
                        .mapToDouble(Map.Entry::getValue)
                        .sum(),
                0);
        int recoverySeconds = IntStream.rangeClosed(1, RECOVERY_SECONDS)
                .filter(second -> steady.getLatencyMillis(99, endSecond + second - 1, endSecond + second)
                        > LoadReport.MAX_P99_MILLIS)
                .max()
                .orElse(0);
        context.checkAtMost("seconds until every second's p99 holds", recoverySeconds, 2);
    }

    void runNoisyMember() throws IOException, InterruptedException {
        ClientConfig quiet = prepareCluster();
        var mix = new TransferMix(population, _ -> true);
        long capacity = findCapacity(quiet, mix);
        ClientConfig noisy;
        try (HexmoorClient admin = HexmoorClient.connect(quiet)) {
            noisy = quiet.withToken(Objects.requireNonNull(
                    admin.createToken("noisy", TokenRole.TRANSFER).join().secret()));
        }
        long idKey = createIdKey();
        checkQuietMember("new ids", quiet, mix, () -> sendTransfers(noisy, mix, idKey, options.rate));
        checkQuietMember(
                "three times capacity",
                quiet,
                mix,
                () -> sendTransfers(noisy, mix, createIdKey(), OVERLOAD_FACTOR * capacity));
        checkQuietMember("old ids", quiet, mix, () -> sendTransfers(noisy, mix, idKey, options.rate));
        try (HexmoorClient client = HexmoorClient.connect(noisy, ClientOptions.DEFAULTS.withPreferredGateway(0))) {
            // Account 0 is a market maker, whose statement is the longest.
            checkQuietMember(
                    "statements",
                    quiet,
                    mix,
                    () -> repeatRequest(client, createStatement(0, FrameLimits.MAX_ITEMS), STATEMENT_COUNT));
            List<Request.AccountKey> accounts = IntStream.range(0, FrameLimits.MAX_ITEMS)
                    .mapToObj(index -> new Request.AccountKey(0, population.getAccountNumber(index)))
                    .toList();
            checkQuietMember(
                    "balance reads",
                    quiet,
                    mix,
                    () -> repeatRequest(
                            client, new Request.ReadBalances(Request.LATEST, accounts), BALANCE_READ_COUNT));
        }
    }

    /** Measures the quiet member's transfers and statements while noise runs; noise describes what it achieved. */
    private void checkQuietMember(String name, ClientConfig quiet, TransferMix mix, Supplier<String> noise)
            throws InterruptedException {
        if (!options.includesCase(name)) {
            return;
        }
        var statementMicros = new Histogram(2);
        try (HexmoorClient client = HexmoorClient.connect(
                quiet, ClientOptions.DEFAULTS.withPreferredGateway(0).withRetryRefusals(false))) {
            // Lets the slower replicas finish the previous load.
            Thread.sleep(1000L * LEAD_SECONDS);
            // An account's first statement builds summaries of the history.
            Request statement = createStatement(0, 10);
            client.sendRequest(statement, Reply.Statement.class).join();
            var transfers = new MemberLoad(quiet, mix, createIdKey(), QUIET_RATE, durationSeconds);
            CompletableFuture<String> description = CompletableFuture.supplyAsync(noise);
            while (!description.isDone()) {
                long startNanos = System.nanoTime();
                client.sendRequest(statement, Reply.Statement.class).join();
                statementMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                Thread.sleep(10);
            }
            transfers.awaitResults();
            printLine("noisy member, %s: %s", name, description.join());
            printLine(
                    "  quiet member: transfer p50 %.1f ms; statement p50 %.1f ms, p99 %.1f ms",
                    transfers.getLatencyMillis(50, 0, durationSeconds),
                    statementMicros.getValueAtPercentile(50) / 1e3,
                    statementMicros.getValueAtPercentile(99) / 1e3);
            printLine("  each second's p99: %s", transfers.listP99Millis());
            context.checkAtMost(
                    "quiet member's transfer p99, ms",
                    transfers.getLatencyMillis(99, 0, durationSeconds),
                    LoadReport.MAX_P99_MILLIS);
            context.checkAtMost(
                    "its failed transfers",
                    transfers.getFailureCounts().values().stream()
                            .mapToDouble(Long::doubleValue)
                            .sum(),
                    0);
        }
    }

    private String sendTransfers(ClientConfig config, TransferMix mix, long idKey, long rate) {
        MemberLoad load = new MemberLoad(config, mix, idKey, rate, durationSeconds).awaitResults();
        return String.format(
                Locale.ROOT,
                "%,.0f of %,d/s, failures %s",
                load.getOutcomeRate(0, durationSeconds),
                load.getSentCount() / durationSeconds,
                load.getFailureCounts());
    }

    /** Keeps concurrency copies of request unanswered. */
    private String repeatRequest(HexmoorClient client, Request request, int concurrency) {
        var permits = new Semaphore(concurrency);
        var answerCount = new AtomicLong();
        for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
                System.nanoTime() - endNanos < 0; ) {
            permits.acquireUninterruptibly();
            var _ = client.sendRequest(request, Reply.class).whenComplete((_, failure) -> {
                answerCount.addAndGet(failure == null ? 1 : 0);
                permits.release();
            });
        }
        permits.acquireUninterruptibly(concurrency);
        return answerCount + " answered, " + concurrency + " at a time";
    }

    private Request createStatement(int accountIndex, int limit) {
        return new Request.ReadStatement(
                Request.LATEST, 0, population.getAccountNumber(accountIndex), 0, Long.MAX_VALUE, "", limit);
    }

    /** Returns --capacity, or else the throughput of a closed loop, which also warms the cluster up. */
    private long findCapacity(ClientConfig config, TransferMix mix) {
        if (options.capacity != null) {
            return options.capacity;
        }
        int endSecond = options.compilationSeconds + RECOVERY_SECONDS;
        MemberLoad load = new MemberLoad(config, mix, createIdKey(), MemberLoad.CLOSED_LOOP, endSecond).awaitResults();
        long capacity = (long) load.getOutcomeRate(options.compilationSeconds, endSecond);
        printLine("closed loop: %,d/s, failures %s", capacity, load.getFailureCounts());
        return capacity;
    }

    ClientConfig prepareCluster() throws IOException, InterruptedException {
        Path directory = options.clusterDirectory != null
                ? options.clusterDirectory
                : context.prepareCluster(ScenarioContext.Profile.DEFAULT).directory;
        ClientConfig config = ClientConfig.load(new ClusterFiles(directory).getClientFile());
        try (HexmoorClient client = HexmoorClient.connect(config)) {
            DirectClient.openAccounts(client, population, balance -> balance);
        }
        return config;
    }

    private static long createIdKey() {
        return ThreadLocalRandom.current().nextLong();
    }
}
