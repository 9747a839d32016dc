package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.disk.DataDirectory;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directives of the unit on which the archive and the exit codes depend. It does not run systemd. */
class SystemdUnitTest {
    private final Properties directives = new Properties();

    @BeforeEach
    void readUnit() throws IOException {
        try (Reader reader = Files.newBufferedReader(
                Path.of(System.getProperty("hexmoor.checkout"), "deploy", "hexmoor@.service"))) {
            directives.load(reader);
        }
    }

    @Test
    void archiveIsMountedAndWritable() {
        assertThat(directives.getProperty("After")).contains("remote-fs.target");
        assertThat(directives.getProperty("ProtectSystem")).isEqualTo("full");
        assertThat(directives.getProperty("ProtectHome")).isEqualTo("read-only");
    }

    @Test
    void nodeRestartsUnlessItIsRemovedOrMisconfiguredOrItsFsyncFailed() {
        assertThat(directives.getProperty("Restart")).isEqualTo("on-failure");
        assertThat(directives.getProperty("RestartPreventExitStatus")).isEqualTo("2 74 78");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedNodeExitsWithZeroAtALaterStart(boolean printsJvmOptions, @TempDir Path directory) throws Exception {
        ClusterConfig cluster = createCluster(directory);
        ClusterToml.write(
                new ClusterFiles(directory).getClusterFile(),
                cluster.withLayout(LayoutChanges.removeNode(cluster.layout(), "gateway-1")));

        NodeExit exit = runNode(directory, "--print-jvm-options=" + printsJvmOptions);

        assertThat(exit.code).as(exit.output).isZero();
    }

    @Test
    void nodeRestartsWhileItsPortIsInUse(@TempDir Path directory) throws Exception {
        NodeConfig node = createCluster(directory).getNode("gateway-1");

        try (var _ = new ServerSocket(node.port(), 1, InetAddress.getByName(node.host()))) {
            assertRestart(runNode(directory), "cannot listen on port", true);
        }
    }

    @Test
    void nodeRestartsWhileItsDataDirectoryIsLocked(@TempDir Path directory) throws Exception {
        ClusterConfig cluster = createCluster(directory);

        try (var _ = new DataDirectory(directory.resolve("data"), cluster.clusterId(), "gateway-1", _ -> {})) {
            assertRestart(runNode(directory), "is in use by another process", true);
        }
    }

    @Test
    void misconfiguredNodeDoesNotRestart(@TempDir Path directory) throws Exception {
        assertRestart(runNode(directory, "--print-jvm-options"), "cluster.toml", false);
        createCluster(directory);
        assertRestart(runNode(directory, "--set=no_such_setting=1"), "no_such_setting", false);
        Files.delete(new ClusterFiles(directory).getNodeKeyFile("gateway-1"));
        assertRestart(runNode(directory), "gateway-1", false);
    }

    private void assertRestart(NodeExit exit, String expectedMessage, boolean expectsRestart) {
        assertThat(exit.output).contains(expectedMessage);
        assertThat(exit.code).isNotZero();
        assertThat(List.of(directives.getProperty("RestartPreventExitStatus").split(" "))
                        .contains(Integer.toString(exit.code)))
                .as("whether exitCode=%d prevents a restart", exit.code)
                .isEqualTo(!expectsRestart);
    }

    private static ClusterConfig createCluster(Path directory) throws Exception {
        LocalCluster.create(directory, new Topology(List.of("USD"), 1, 2, 0), new Settings(Map.of()));
        return ClusterToml.read(new ClusterFiles(directory).getClusterFile());
    }

    private static NodeExit runNode(Path directory, String... options) throws Exception {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "com.hexmoor.cli.Main",
                "node",
                "-d",
                directory.toString(),
                "--id=gateway-1",
                "--data-directory=" + directory.resolve("data")));
        command.addAll(List.of(options));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new NodeExit(process.waitFor(), output);
    }

    private record NodeExit(int code, String output) {}
}
