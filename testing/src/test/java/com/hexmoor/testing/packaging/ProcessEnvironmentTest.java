package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.cli.cluster.MonitoringClient;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that the launcher starts without a locale, in a directory whose name is not ASCII, and with few file descriptors. */
class ProcessEnvironmentTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** The shell creates the name, because this JVM may have no locale either. */
    private static final String SCRIPT = """
            directory=$'z\\xc3\\xbcrich'
            "$0" --version && cp -r cluster "$directory" && ulimit -n 512 || exit
            "$0" node -d "$directory" --id "$1" --data-directory "$directory/data" &
            echo $! >pid.partial && mv pid.partial pid
            wait $!
            rm -rf "$directory"
            """;

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-0", "gateway-0"})
    void nodeSurvivesReloadSignalsAndIdleConnections(String id, @TempDir Path directory) throws Exception {
        NodeConfig node = LocalCluster.create(
                        directory.resolve("cluster"),
                        new Topology(List.of("USD"), 1, 1, 0),
                        new Settings(Map.of(
                                "heap_mebibytes",
                                "256",
                                "link_timeout_millis",
                                "600000",
                                "gateway_stop_delay_millis",
                                "0")))
                .getConfig()
                .getNode(id);
        Path output = directory.resolve("output");
        var builder = new ProcessBuilder(
                        "bash", "-c", SCRIPT, System.getProperty("hexmoor.checkout") + "/bin/hexmoor", id)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));
        Process shell = builder.start();
        List<Socket> sockets = new ArrayList<>();
        try {
            waitUntilHealthy(shell, node, output);
            String pid = Files.readString(directory.resolve("pid")).strip();
            assertThat(new ProcessBuilder("sh", "-c", "kill -HUP $0 && kill -USR1 $0", pid)
                            .start()
                            .waitFor())
                    .isZero();
            for (int count = 0; count < 600; count++) {
                sockets.add(new Socket(node.host(), node.port()));
                sockets.add(new Socket(node.host(), node.httpPort()));
                if (count % 10 == 0) {
                    waitUntilHealthy(shell, node, output);
                }
            }
            waitUntilHealthy(shell, node, output);
            assertThat(Files.readString(output, StandardCharsets.ISO_8859_1))
                    .doesNotContain("node_stopping", "Too many open files");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
            shell.children().forEach(ProcessHandle::destroyForcibly);
            shell.waitFor();
        }
    }

    private static void waitUntilHealthy(Process shell, NodeConfig node, Path output) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        var config = new ClientConfig(List.of("localhost:1"), List.of(), "none", null);
        while (true) {
            try {
                MonitoringClient.fetchText(node.getHttpUrl() + "/healthz", config);
                return;
            } catch (IOException e) {
                assertThat(shell.isAlive() && System.nanoTime() - deadlineNanos < 0)
                        .as(Files.readString(output, StandardCharsets.ISO_8859_1))
                        .isTrue();
                Thread.sleep(100);
            }
        }
    }
}
