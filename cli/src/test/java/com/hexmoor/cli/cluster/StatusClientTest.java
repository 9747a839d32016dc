package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.monitoring.ClusterStatus;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusClientTest {
    private static final int NODE_COUNT = 5;

    /** The path of each endpoint is the number of nodes that its gateway reaches. */
    @ParameterizedTest
    @CsvSource({"1, 5", "1, 4", "4, 1", "1, 1"})
    void reportsTheGatewayThatReachesTheMostNodes(int firstUpCount, int secondUpCount, @TempDir Path directory)
            throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> {
            int upCount = Integer.parseInt(exchange.getRequestURI().getPath().substring(1, 2));
            byte[] body = createStatus(upCount).toJson().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            Files.writeString(directory.resolve("client.toml"), """
                    endpoints = ["127.0.0.1:%1$d"]
                    http_endpoints = ["http://127.0.0.1:%1$d/%2$d", "http://127.0.0.1:%1$d/%3$d"]
                    token = "token"
                    """.formatted(
                            server.getAddress().getPort(), firstUpCount, secondUpCount));

            assertThat(StatusClient.fetchStatus(directory))
                    .isEqualTo(createStatus(Math.max(firstUpCount, secondUpCount)));
        } finally {
            server.stop(0);
        }
    }

    private static ClusterStatus createStatus(int upCount) {
        return new ClusterStatus(IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> new ClusterStatus.NodeReport(
                        "node-" + index,
                        "gateway",
                        0,
                        index < upCount,
                        false,
                        false,
                        0,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        null))
                .toList());
    }
}
