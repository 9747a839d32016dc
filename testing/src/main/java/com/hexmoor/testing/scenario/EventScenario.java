package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccessToken;
import com.hexmoor.protocol.model.AccountRange;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.testing.audit.DirectConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocketFactory;
import org.HdrHistogram.Histogram;

/**
 * Members divide all accounts among them, and each follows its events on a connection of its own. A transfer's delay runs from its
 * submitter's result to the event of the last of its members.
 */
final class EventScenario {
    private static final int MAX_P99_MILLIS = 100;
    private static final int MAX_PENDING_TOKEN_COUNT = 100;
    private static final Duration DRAIN_TIME = Duration.ofSeconds(5);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final ScenarioContext context;
    private final int warmUpSeconds;
    private final int endSecond;

    /** By position after startPosition, in nanoseconds after startNanos; 0 until it has arrived. */
    private final AtomicLongArray resultTimes;

    private final AtomicLongArray eventTimes;
    private final long startNanos = System.nanoTime();
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder pageCount = new LongAdder();
    private final Map<String, Long> failureCounts = new ConcurrentHashMap<>();
    private long startPosition;

    EventScenario(ScenarioContext context) {
        this.context = context;
        warmUpSeconds = context.options.warmUpSeconds;
        endSecond = warmUpSeconds + context.options.getDurationSeconds(30);
        int positionCount = Math.toIntExact(context.options.rate * (endSecond + 1));
        resultTimes = new AtomicLongArray(positionCount);
        eventTimes = new AtomicLongArray(positionCount);
    }

    void followEvents() throws IOException, InterruptedException {
        ScenarioCluster cluster = context.prepareCluster(ScenarioContext.Profile.DEFAULT);
        context.prepareWorkload(Workload.CLEARING);
        ClientConfig config = ClientConfig.load(new ClusterFiles(cluster.directory).getClientFile());
        Population population = context.createPopulation(Workload.CLEARING);
        var mix = new TransferMix(population, _ -> true);
        List<String> secrets;
        long creationNanos = System.nanoTime();
        try (HexmoorClient admin = cluster.connectClient()) {
            secrets = createTokens(admin.withTimeout(Duration.ofMinutes(2)), population);
            startPosition = HexmoorClient.await(admin.readPosition());
        }
        printLine("created %,d tokens in %.0f s", secrets.size(), (System.nanoTime() - creationNanos) / 1e9);
        SSLSocketFactory tls = DirectConnection.createTlsContext(config).getSocketFactory();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                // 15,000 TLS handshakes on one thread would take longer than the load.
                IntStream.range(0, secrets.size())
                        .parallel()
                        .mapToObj(member -> connectMember(tls, config, member, secrets.get(member)))
                        .forEach(connection -> threads.execute(() -> readPages(connection)));
                printLine("all members are connected");
                runLoad(cluster, config, mix);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private EventConnection connectMember(SSLSocketFactory tls, ClientConfig config, int member, String secret) {
        int gateway = member % config.endpoints().size();
        try {
            return context.options.usesHttp
                    ? new HttpEventConnection(tls, config.httpEndpoints().get(gateway), secret, startPosition + 1)
                    : new BinaryEventConnection(tls, config.endpoints().get(gateway), secret, startPosition + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runLoad(ScenarioCluster cluster, ClientConfig config, TransferMix mix) throws InterruptedException {
        var load = new MemberLoad(
                config,
                mix,
                ThreadLocalRandom.current().nextLong(),
                context.options.rate,
                endSecond,
                position -> recordArrival(resultTimes, position));
        Thread.sleep(Duration.ofSeconds(warmUpSeconds));
        long measuredFromNanos = System.nanoTime() - startNanos;
        long firstEventCount = eventCount.sum();
        long firstPageCount = pageCount.sum();
        double firstGatewaySeconds = sumCpuSeconds(cluster, Role.GATEWAY);
        double firstLedgerSeconds = sumCpuSeconds(cluster, Role.LEDGER);
        load.awaitResults();
        double seconds = (System.nanoTime() - startNanos - measuredFromNanos) / 1e9;
        printLine(
                "%,d members; a second: %,.0f transfers, %,.0f events, %,.0f pages; cores: gateways %.2f, ledger nodes %.2f",
                context.options.memberCount,
                load.getOutcomeRate(warmUpSeconds, endSecond),
                (eventCount.sum() - firstEventCount) / seconds,
                (pageCount.sum() - firstPageCount) / seconds,
                (sumCpuSeconds(cluster, Role.GATEWAY) - firstGatewaySeconds) / seconds,
                (sumCpuSeconds(cluster, Role.LEDGER) - firstLedgerSeconds) / seconds);
        printLine(
                "  transfers: p50 %.1f ms, p99 %.1f ms, failures %s",
                load.getLatencyMillis(50, warmUpSeconds, endSecond),
                load.getLatencyMillis(99, warmUpSeconds, endSecond),
                load.getFailureCounts());
        Thread.sleep(DRAIN_TIME);
        checkDelays(measuredFromNanos);
    }

    private void checkDelays(long measuredFromNanos) {
        var delaysMicros = new Histogram(2);
        long missingCount = 0;
        for (int index = 0; index < resultTimes.length(); index++) {
            if (resultTimes.get(index) >= measuredFromNanos) {
                missingCount += eventTimes.get(index) == 0 ? 1 : 0;
                delaysMicros.recordValue(Math.max(0, eventTimes.get(index) - resultTimes.get(index)) / 1000);
            }
        }
        printLine(
                "  result to event: p50 %.1f ms, maximum %.1f ms, failed reads %s",
                delaysMicros.getValueAtPercentile(50) / 1e3, delaysMicros.getMaxValue() / 1e3, failureCounts);
        context.checkAtLeast("measured transfers", (double) delaysMicros.getTotalCount(), 1);
        context.checkAtMost("committed transfers without an event", (double) missingCount, 0);
        context.checkAtMost("ended connections", (double) failureCounts.getOrDefault("connection", 0L), 0);
        context.checkAtMost(
                "p99 from result to event, ms", delaysMicros.getValueAtPercentile(99) / 1e3, MAX_P99_MILLIS);
    }

    /** Each member has an equal part of all ledgers' accounts, which is one range or, at the end of a ledger, several. */
    private List<String> createTokens(HexmoorClient admin, Population population) {
        long accountCount = IntStream.range(0, population.getLedgerCount())
                .mapToLong(population::getAccountCount)
                .sum();
        var tokens = new ArrayList<CompletableFuture<AccessToken>>();
        int memberCount = context.options.memberCount;
        int ledger = 0;
        int accountIndex = 0;
        for (int member = 0; member < memberCount; member++) {
            var scope = new ArrayList<AccountRange>();
            long remainingCount = accountCount * (member + 1) / memberCount - accountCount * member / memberCount;
            while (remainingCount > 0) {
                int count = (int) Math.min(remainingCount, population.getAccountCount(ledger) - accountIndex);
                scope.add(new AccountRange(
                        admin.getLedgers().getCode(ledger),
                        population.getAccountNumber(accountIndex),
                        population.getAccountNumber(accountIndex + count - 1)));
                remainingCount -= count;
                accountIndex = (accountIndex + count) % population.getAccountCount(ledger);
                ledger += accountIndex == 0 ? 1 : 0;
            }
            tokens.add(admin.createToken("m" + member, TokenRole.READ, scope));
            HexmoorClient.await(tokens.get(Math.max(0, member - MAX_PENDING_TOKEN_COUNT)));
        }
        return tokens.stream()
                .map(token -> Objects.requireNonNull(HexmoorClient.await(token).secret()))
                .toList();
    }

    private void readPages(EventConnection connection) {
        try (connection) {
            while (true) {
                String failure = connection.readPage(position -> {
                    recordArrival(eventTimes, position);
                    eventCount.increment();
                });
                if (failure == null) {
                    pageCount.increment();
                } else {
                    failureCounts.merge(failure, 1L, Long::sum);
                    Thread.sleep(RETRY_INTERVAL);
                }
            }
        } catch (IOException | InterruptedException _) {
            // The scenario's end also interrupts each member, after the counts have been checked.
            failureCounts.merge("connection", 1L, Long::sum);
        }
    }

    private void recordArrival(AtomicLongArray times, long position) {
        times.accumulateAndGet(Math.toIntExact(position - startPosition), System.nanoTime() - startNanos, Math::max);
    }

    private static double sumCpuSeconds(ScenarioCluster cluster, Role role) {
        return cluster.config.findNodes(role).stream()
                .mapToDouble(cluster::readCpuSeconds)
                .sum();
    }
}
