package com.hexmoor.testing.scenario;

import static com.hexmoor.testing.scenario.ScenarioContext.printLine;

import com.hexmoor.cli.bench.Workload;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Transfer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import org.HdrHistogram.Histogram;

/** The scenario in which other clients of a quiet member's gateway send too much over HTTP, or read too little. */
final class HttpScenarios {
    private static final int CONCURRENT_CONNECTS = 8;
    private static final int QUIET_RATE = 2000;
    private static final int QUIET_REQUEST_TRANSFERS = 100;
    private static final int QUIET_REQUESTS_PER_CONNECTION = 20;
    private static final Pattern POSITION_FIELD = Pattern.compile("\"position\"");
    private static final String POST_TRANSFERS = "POST /v1/transfers";

    /** What one noisy client does with its connection, which then stays open until the measurement ends. */
    private interface Behavior {
        void run(Socket socket) throws IOException;
    }

    private final ScenarioContext context;
    private final ClientConfig config;
    private final HttpSockets sockets;
    private final TransferMix mix;
    private final LedgerCodes ledgers;
    private final String noisyToken;
    private final int durationSeconds;
    private final Map<String, Long> noisyCounts = new ConcurrentSkipListMap<>();

    HttpScenarios(ScenarioContext context, ClientConfig cluster) throws IOException {
        this.context = context;
        config = cluster.withEndpoints(cluster.endpoints().subList(0, 1));
        sockets = new HttpSockets(config);
        mix = new TransferMix(context.createPopulation(Workload.CLEARING), _ -> true);
        durationSeconds = context.options.getDurationSeconds(15);
        try (HexmoorClient admin = HexmoorClient.connect(config)) {
            ledgers = admin.getLedgers();
            noisyToken = Objects.requireNonNull(
                    admin.createToken("noisy", TokenRole.TRANSFER).join().secret());
        }
    }

    void runNoisyClients() throws IOException {
        byte[] logRequest = HttpSockets.formatRequest(
                "GET /v1/log?limit=10000&from=" + context.options.accountCount, noisyToken, new byte[0]);
        // Compiles the nodes' code, and fills the log.
        try (Socket socket = sockets.connect()) {
            var load = CompletableFuture.runAsync(new MemberLoad(
                    config, mix, createIdKey(), 10 * QUIET_RATE, context.options.compilationSeconds)::awaitResults);
            while (!load.isDone()) {
                HttpSockets.exchange(socket, formatTransfers(config.token(), QUIET_REQUEST_TRANSFERS));
                HttpSockets.exchange(socket, formatTransfers(noisyToken, FrameLimits.MAX_ITEMS));
                HttpSockets.exchange(socket, logRequest);
            }
        }
        checkQuietMember("no other client", 0, sockets::connect, _ -> {});
        // Formatting on every connection's thread at once would delay the quiet member in this process.
        var formatPermits = new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 3));
        checkQuietMember("10,000 transfers a request", 64, sockets::connect, socket -> {
            while (!socket.isClosed()) {
                formatPermits.acquireUninterruptibly();
                byte[] request = formatTransfers(noisyToken, FrameLimits.MAX_ITEMS);
                formatPermits.release();
                countResponse(HttpSockets.exchange(socket, request));
            }
        });
        byte[] invalidBody = ("{\"other\":[" + "{\"a\":1},".repeat((30 << 20) / 8)).getBytes(StandardCharsets.UTF_8);
        byte[] invalid = HttpSockets.formatRequest(POST_TRANSFERS, noisyToken, invalidBody);
        checkQuietMember("invalid 30 MiB bodies", 4, sockets::connect, socket -> {
            while (!socket.isClosed()) {
                countResponse(HttpSockets.exchange(socket, invalid));
            }
        });
        byte[] anonymous = HttpSockets.formatRequest(POST_TRANSFERS, "", invalidBody);
        checkQuietMember(
                "incomplete uploads with no token",
                40,
                sockets::connect,
                socket -> socket.getOutputStream().write(anonymous, 0, anonymous.length - 1));

        checkQuietMember("unread log pages", 800, sockets::connect, socket -> {
            // More than the sockets' buffers can hold.
            for (int count = 0; count < 4; count++) {
                socket.getOutputStream().write(logRequest);
            }
        });
        checkQuietMember("silence", 16_500, () -> sockets.connect(SocketFactory.getDefault()), _ -> {});
    }

    private void checkQuietMember(String name, int connectionCount, Callable<Socket> connect, Behavior behavior)
            throws IOException {
        if (!context.options.includesCase(name)) {
            return;
        }
        noisyCounts.clear();
        var binary = new MemberLoad(config, mix, createIdKey(), QUIET_RATE, durationSeconds);
        var finished = CompletableFuture.runAsync(binary::awaitResults, Thread.ofPlatform()::start);
        var httpMicros = new Histogram(2);
        int failureCount = 0;
        Queue<Socket> noisySockets = new ConcurrentLinkedQueue<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            try (ExecutorService connectors = Executors.newFixedThreadPool(CONCURRENT_CONNECTS)) {
                for (int count = 0; count < connectionCount; count++) {
                    connectors.execute(() -> {
                        if (!finished.isDone()) {
                            startClient(connect, behavior, threads).ifPresent(noisySockets::add);
                        }
                    });
                }
                while (!finished.isDone()) {
                    failureCount += postQuietRequests(httpMicros) ? 0 : 1;
                }
            }
            printLine("%s on %,d connections: %s", name, noisySockets.size(), noisyCounts);
            // Closing a TLS socket waits for its blocked reader.
            for (Socket socket : noisySockets) {
                threads.submit(() -> {
                    socket.close();
                    return socket;
                });
            }
        }
        context.checkAtLeast("connections opened", noisySockets.size(), connectionCount);
        printLine("  each second's p99: %s", binary.listP99Millis());
        context.checkAtMost(
                "quiet member's p99, Java client, ms",
                binary.getLatencyMillis(99, 0, durationSeconds),
                LoadReport.MAX_P99_MILLIS);
        context.checkAtMost(
                "quiet member's p99, HTTP, ms", httpMicros.getValueAtPercentile(99) / 1e3, LoadReport.MAX_P99_MILLIS);
        context.checkAtMost("its failed HTTP requests", failureCount, 0);
    }

    private Optional<Socket> startClient(Callable<Socket> connect, Behavior behavior, ExecutorService threads) {
        try {
            Socket socket = connect.call();
            threads.execute(() -> {
                try {
                    behavior.run(socket);
                } catch (IOException e) {
                    noisyCounts.merge("connection lost", 1L, Long::sum);
                }
            });
            return Optional.of(socket);
        } catch (Exception e) {
            noisyCounts.merge(e.toString(), 1L, Long::sum);
            return Optional.empty();
        }
    }

    /** Posts on a new connection, and returns false at the first request with a transfer that gets no outcome. */
    private boolean postQuietRequests(Histogram latencyMicros) {
        try (Socket socket = sockets.connect()) {
            HttpSockets.exchange(socket, HttpSockets.formatRequest("GET /healthz", "", new byte[0]));
            for (int count = 0; count < QUIET_REQUESTS_PER_CONNECTION; count++) {
                byte[] request = formatTransfers(config.token(), QUIET_REQUEST_TRANSFERS);
                long startNanos = System.nanoTime();
                String response = HttpSockets.exchange(socket, request);
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                if (countOutcomes(response) != QUIET_REQUEST_TRANSFERS) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private void countResponse(String response) {
        noisyCounts.merge(response.substring(0, response.indexOf('\r')), 1L, Long::sum);
        noisyCounts.merge("outcomes", countOutcomes(response), Long::sum);
    }

    private static long countOutcomes(String response) {
        return POSITION_FIELD.matcher(response).results().count();
    }

    private byte[] formatTransfers(String token, int transferCount) throws IOException {
        var body = new ByteArrayOutputStream();
        var transfer = new Operation();
        long idKey = createIdKey();
        int firstNumber = ThreadLocalRandom.current().nextInt(1 << 30);
        try (var json = new JsonOutput(body)) {
            json.getGenerator().writeStartObject();
            json.getGenerator().writeArrayFieldStart("transfers");
            for (int index = 0; index < transferCount; index++) {
                mix.fillTransfer(idKey, firstNumber + index, transfer);
                json.writeTransfer((Transfer) OperationMapper.createValue(transfer, ledgers));
            }
            json.getGenerator().writeEndArray();
            json.getGenerator().writeEndObject();
        }
        return HttpSockets.formatRequest(POST_TRANSFERS, token, body.toByteArray());
    }

    private static long createIdKey() {
        return ThreadLocalRandom.current().nextLong();
    }
}
