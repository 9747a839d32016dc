package com.hexmoor.testing.api;

import static com.hexmoor.testing.api.SharedCluster.openAccount;
import static com.hexmoor.testing.api.SharedCluster.readBalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JavaClientTest {
    private static final ClientConfig CONFIG = SharedCluster.getConfig();
    private static final ClientOptions OPTIONS =
            ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(60)).withPreferredGateway(0);

    private final long payer = openAccount("USD", 1_000_000);
    private final long payee = openAccount("USD", 0);

    @Test
    void commitsEachThreadsTransfersInOrderUnderBackpressure() {
        try (HexmoorClient client = HexmoorClient.connect(CONFIG, OPTIONS.withMaxPendingBytes(32 << 10))) {
            List<List<Result>> resultsByThread = IntStream.range(0, 4)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> joinAll(submitTransfers(client, 2500)), Thread.ofPlatform()::start))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();

            resultsByThread.forEach(JavaClientTest::assertCommittedInOrder);
            assertThat(readBalance("USD", payee)).isEqualTo(10_000);
        }
    }

    @Test
    void commitsOnceAndInOrderWhenGatewayIsPaused() throws IOException, InterruptedException {
        String gateway = SharedCluster.getCluster()
                .getConfig()
                .findNodes(Role.GATEWAY)
                .getFirst()
                .id();
        long pid = SharedCluster.getCluster().findPid(gateway).orElseThrow();
        try (HexmoorClient client = HexmoorClient.connect(CONFIG, OPTIONS)) {
            List<CompletableFuture<Result>> futures = new ArrayList<>(submitTransfers(client, 1000));
            sendSignal("STOP", pid);
            try {
                futures.addAll(submitTransfers(client, 1000));
                assertCommittedInOrder(joinAll(futures));
            } finally {
                sendSignal("CONT", pid);
            }
        }
        SharedCluster.getCluster().waitUntilReady(Duration.ofSeconds(60));
        assertThat(readBalance("USD", payee)).isEqualTo(2000);
    }

    @Test
    void readsLogWithoutGapsAndContinuesAfterItsEnd() {
        HexmoorClient client = SharedCluster.getClient();
        assertCommittedInOrder(client.submitAll(
                        Stream.generate(this::createTransfer).limit(25_000).toList())
                .join());
        LogReader reader = client.openLogReader(1, Long.MAX_VALUE);
        long position = 0;
        while (reader.readNext()) {
            assertThat(reader.getRecord().getPosition()).isEqualTo(++position);
        }
        assertThat(position).isGreaterThan(25_000);

        Transfer last = createTransfer();
        client.submit(last).join();
        List<Object> laterOperations = new ArrayList<>();
        while (reader.readNext()) {
            assertThat(reader.getRecord().getPosition()).isEqualTo(++position);
            laterOperations.add(reader.createEntry().operation());
        }
        assertThat(laterOperations).contains(last);
    }

    @Test
    void refusesGatewayWhoseCertificateIsNotTrusted() {
        var untrusting = new ClientConfig(CONFIG.endpoints(), List.of(), CONFIG.token(), null);

        assertThatThrownBy(() -> HexmoorClient.connect(untrusting))
                .isInstanceOf(HexmoorException.class)
                .hasMessageContaining("certif");
    }

    @Test
    void refusesCertificateOfAnotherHost() throws IOException {
        URI gateway = URI.create("tls://" + CONFIG.endpoints().getFirst());
        try (var proxy = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
                var upstream = new Socket(gateway.getHost(), gateway.getPort());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            threads.submit(() -> {
                try (upstream;
                        Socket downstream = proxy.accept()) {
                    threads.submit(() -> upstream.getInputStream().transferTo(downstream.getOutputStream()));
                    return downstream.getInputStream().transferTo(upstream.getOutputStream());
                }
            });
            ClientConfig proxied = CONFIG.withEndpoints(List.of("127.0.0.2:" + proxy.getLocalPort()));

            assertThatThrownBy(() -> HexmoorClient.connect(proxied).close())
                    .hasMessageContaining("No subject alternative names matching");
        }
    }

    @Test
    void reportsWrongToken() {
        assertThatThrownBy(() -> HexmoorClient.connect(CONFIG.withToken("wrong")))
                .isInstanceOf(HexmoorException.class)
                .hasMessageContaining("token");
    }

    private Transfer createTransfer() {
        return Transfer.of(TransferId.createRandom(), "USD", payer, payee, 1);
    }

    private List<CompletableFuture<Result>> submitTransfers(HexmoorClient client, int count) {
        return Stream.generate(this::createTransfer)
                .limit(count)
                .map(client::submit)
                .toList();
    }

    private static List<Result> joinAll(List<CompletableFuture<Result>> futures) {
        return futures.stream().map(CompletableFuture::join).toList();
    }

    private static void assertCommittedInOrder(List<Result> results) {
        assertThat(results)
                .allMatch(Result::isCommitted)
                .extracting(Result::position)
                .isSorted();
    }

    private static void sendSignal(String signal, long pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
