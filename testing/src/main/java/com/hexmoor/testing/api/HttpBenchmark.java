package com.hexmoor.testing.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times each HTTP route on small and large inputs, then measures closed-loop throughput through one gateway. */
@Command(name = "benchmark-http", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class HttpBenchmark implements Callable<Integer> {
    private static final int LARGE_COUNT = 10_000;
    private static final int ACCOUNT_COUNT = 100_000;
    private static final long FIRST_ACCOUNT = 1L << 40;
    private static final int TIMED_REPEATS = 21;

    @Option(
            names = {"-d", "--directory"},
            description = "The directory of a running cluster. Accounts are added to it.")
    private Path directory = Path.of(".hexmoor");

    @Option(names = "--duration", description = "Seconds of each throughput run, after as many of warm-up.")
    private int durationSeconds = 10;

    @Option(names = "--connections", description = "Connections in the run with one transfer a request.")
    private int unbatchedConnectionCount = 256;

    private String token = "";
    private String ledger = "";

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HttpBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, ExecutionException, InterruptedException {
        ClientConfig config = ClientConfig.load(directory.resolve("client.toml"));
        token = config.token();
        try (HexmoorClient client = HexmoorClient.connect(config)) {
            ledger = client.getLedgers().getCode(0);
        }
        try (var caller = new HttpCaller(config, 0)) {
            for (int first = 0; first < ACCOUNT_COUNT; first += LARGE_COUNT) {
                sendChecked(caller, "POST", "/v1/accounts", createOpenings(first, LARGE_COUNT));
            }
            timeRoutes(caller);
        }
        System.out.printf(
                "%n%10s %12s %12s %14s %8s %8s%n",
                "batch", "connections", "committed/s", "not committed", "p50 ms", "p99 ms");
        measureThroughput(config, 1000, 16);
        measureThroughput(config, 1, unbatchedConnectionCount);
        return 0;
    }

    private void timeRoutes(HttpCaller caller) {
        String prefix = "/v1/ledgers/" + ledger;
        String account = prefix + "/accounts/" + FIRST_ACCOUNT;
        System.out.printf("%-72s %8s %10s %8s%n", "route", "elements", "median ms", "max ms");
        String id = sendChecked(caller, "POST", "/v1/transfers", createTransfers(LARGE_COUNT, 1))
                .at("/results/0/id")
                .asText();
        for (int count : new int[] {1, LARGE_COUNT}) {
            timeRoute(caller, "POST", "/v1/transfers", count, () -> createTransfers(count, ACCOUNT_COUNT));
            timeRoute(caller, "POST", "/v1/accounts", count, () -> createOpenings(0, count));
            timeRoute(
                    caller,
                    "POST",
                    "/v1/balances",
                    count,
                    () -> createList("accounts", count, index -> "{" + formatKey(index) + "}"));
            for (String path : List.of(prefix + "/accounts", account + "/entries", "/v1/log")) {
                timeRoute(caller, "GET", path + "?limit=" + count, count, () -> "");
            }
        }
        timeRoute(caller, "PATCH", account, 1, () -> "{\"id\":\"" + UUID.randomUUID() + "\",\"state\":\"open\"}");
        for (String path : List.of(account, prefix + "/transfers/" + id, prefix, "/v1/ledgers", "/v1/tokens")) {
            timeRoute(caller, "GET", path, 1, () -> "");
        }
    }

    private void timeRoute(HttpCaller caller, String method, String target, int count, Supplier<String> createBody) {
        Histogram latencies = new Histogram(3);
        for (int repeat = 0; repeat < TIMED_REPEATS; repeat++) {
            String body = createBody.get();
            long startNanos = System.nanoTime();
            HttpCaller.Response response = caller.send(token, method, target, body);
            latencies.recordValue(System.nanoTime() - startNanos);
            checkStatus(response);
        }
        System.out.printf(
                "%-72s %8d %10.1f %8.1f%n",
                method + " " + target, count, getMillis(latencies, 50), getMillis(latencies, 100));
    }

    private void measureThroughput(ClientConfig config, int batchSize, int connectionCount)
            throws ExecutionException, InterruptedException {
        long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
        Histogram latencies = new ConcurrentHistogram(3);
        List<Future<Long>> committedCounts = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int connection = 0; connection < connectionCount; connection++) {
                committedCounts.add(threads.submit(() -> runConnection(config, batchSize, startNanos, latencies)));
            }
        }
        long committedCount = 0;
        for (Future<Long> count : committedCounts) {
            committedCount += count.get();
        }
        System.out.printf(
                "%10d %12d %12d %14d %8.1f %8.1f%n",
                batchSize,
                connectionCount,
                committedCount / durationSeconds,
                latencies.getTotalCount() * batchSize - committedCount,
                getMillis(latencies, 50),
                getMillis(latencies, 99));
    }

    /** Returns the count of committed transfers among the replies that arrive in the measured interval. */
    private long runConnection(ClientConfig config, int batchSize, long startNanos, Histogram latencies) {
        long committedCount = 0;
        try (var caller = new HttpCaller(config, 0)) {
            while (true) {
                String body = createTransfers(batchSize, ACCOUNT_COUNT);
                long sentNanos = System.nanoTime();
                JsonNode reply = sendChecked(caller, "POST", "/v1/transfers", body);
                long nowNanos = System.nanoTime();
                if (nowNanos - startNanos >= TimeUnit.SECONDS.toNanos(durationSeconds)) {
                    return committedCount;
                }
                if (nowNanos - startNanos >= 0) {
                    latencies.recordValue(nowNanos - sentNanos);
                    committedCount += reply.findValuesAsText("status").stream()
                            .filter("committed"::equals)
                            .count();
                }
            }
        }
    }

    private JsonNode sendChecked(HttpCaller caller, String method, String target, String body) {
        return checkStatus(caller.send(token, method, target, body)).parseJson();
    }

    private static HttpCaller.Response checkStatus(HttpCaller.Response response) {
        if (response.status() != 200) {
            throw new IllegalStateException("expected status 200, but the response is " + response);
        }
        return response;
    }

    /** Creates two-leg transfers with random UUIDs, which debit the first payerCount accounts. */
    private String createTransfers(int count, int payerCount) {
        var random = ThreadLocalRandom.current();
        return createList("transfers", count, _ -> {
            int amount = random.nextInt(1, 10_000);
            return "{\"id\":\"" + new UUID(random.nextLong(), random.nextLong()) + "\",\"legs\":[{"
                    + formatKey(random.nextInt(payerCount)) + ",\"amount\":-" + amount + "},{"
                    + formatKey(random.nextInt(ACCOUNT_COUNT)) + ",\"amount\":" + amount + "}]}";
        });
    }

    private String createOpenings(int firstIndex, int count) {
        return createList(
                "accounts",
                count,
                index -> "{" + formatKey(firstIndex + index) + ",\"opening_balance\":1000000000000}");
    }

    private String formatKey(int accountIndex) {
        return "\"ledger\":\"" + ledger + "\",\"account\":" + (FIRST_ACCOUNT + accountIndex);
    }

    private static String createList(String field, int count, IntFunction<String> createElement) {
        return IntStream.range(0, count)
                .mapToObj(createElement)
                .collect(Collectors.joining(",", "{\"" + field + "\":[", "]}"));
    }

    private static double getMillis(Histogram latencies, double percentile) {
        return latencies.getValueAtPercentile(percentile) / 1e6;
    }
}
