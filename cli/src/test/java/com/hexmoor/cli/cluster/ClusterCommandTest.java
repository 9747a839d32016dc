package com.hexmoor.cli.cluster;

import static com.hexmoor.cli.cluster.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.disk.DataDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
    @TempDir
    Path root;

    @Test
    void startsReportsRestartsAndStopsRealProcesses() throws Exception {
        Path directory = root.resolve("cluster");
        String[] start = {
            "cluster", "start", "--ledgers", "usd,EUR", "--ledger-nodes", "1", "--gateways", "1", "--standby-nodes", "0"
        };
        try {
            runCommand(directory, start).assertSucceeded();
            LocalCluster cluster = LocalCluster.open(directory);
            assertDeployedMetricsExist(
                    cluster, ClientConfig.load(directory.resolve("client.toml")).token());
            Path clientDirectory = Files.createDirectory(root.resolve("client"));
            Files.copy(directory.resolve("client.toml"), clientDirectory.resolve("client.toml"));
            Files.copy(directory.resolve("ca.pem"), clientDirectory.resolve("ca.pem"));
            assertThat(runCommand(clientDirectory, "status", "--json").assertSucceeded())
                    .contains("\"state_hash\":", "\"role\":\"relay\"");
            runCommand(directory, "cluster", "start", "--ledgers", "GBP").assertFailedWith("has ledgers USD,EUR");
            assertThatThrownBy(() -> new DataDirectory(
                            cluster.getDataDirectory("relay-0"),
                            cluster.getConfig().clusterId(),
                            "relay-0",
                            _ -> {}))
                    .hasMessageContaining("in use by another process");

            cluster.killNode("ledger-0-0");
            cluster.killNode("gateway-0");
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -STOP " + cluster.findPid("ledger-0-1").orElseThrow())
                    .start()
                    .waitFor();
            assertThat(runCommand(directory, "status").assertSucceeded())
                    .contains(
                            "USD has lost its majority",
                            "ledger-0-0: does not answer: the connection failed",
                            "ledger-0-1: does not answer");
            runCommand(clientDirectory, "status").assertFailedWith("no gateway reports the status");

            cluster.killNode("ledger-0-1");
            Files.move(cluster.getDataDirectory("ledger-0-0"), root.resolve("lost"));
            OptionalLong survivor = cluster.findPid("ledger-0-2");
            runCommand(directory, start).assertSucceeded();
            assertThat(cluster.findPid("ledger-0-2")).isEqualTo(survivor);
        } finally {
            runCommand(directory, "cluster", "stop").assertSucceeded();
        }
        runCommand(directory, "status").assertFailedWith("none of the 10 nodes is running");
    }

    @Test
    void clusterWithoutAnArchiveGetsItsDirectoryInTheDefaultOne() {
        var files = new ClusterFiles(root);
        ClusterConfig config = LocalCluster.create(
                        root, new Topology(List.of("USD"), 1, 1, 0), new Settings(Map.of("archive_url", "")))
                .getConfig();
        ClusterToml.write(files.getClusterFile(), config.withSettings(new Settings(Map.of())));

        // The unknown id ends the command after it has saved the settings.
        runCommand(root, "cluster", "start", "--node", "absent");
        assertThat(files.getClusterFile()).content().contains("file:archive");
        assertThat(root.resolve("archive/" + config.clusterId())).isDirectory();
    }

    @Test
    void onlyAChangedArchivePathGetsADirectory() throws IOException {
        ClusterConfig config = LocalCluster.create(root, new Topology(List.of("USD"), 1, 1, 0), new Settings(Map.of()))
                .getConfig();
        Files.delete(root.resolve("archive/" + config.clusterId()));

        runCommand(root, "cluster", "start", "--node", "absent", "--set", "archive_url=file:./archive/");
        assertThat(new ClusterFiles(root).getClusterFile()).content().contains("file:./archive/");
        assertThat(root.resolve("archive")).isEmptyDirectory();

        runCommand(root, "cluster", "start", "--node", "absent", "--set", "archive_url=file:other");
        assertThat(root.resolve("other/" + config.clusterId())).isDirectory();
    }

    @Test
    void existingClusterCreatesNoDirectoryOnAPossibleMountPoint() throws IOException {
        Path directory = root.resolve("cluster");
        Path mountPoint = Files.createDirectory(root.resolve("volume"));
        ClusterConfig config = LocalCluster.create(
                        directory, new Topology(List.of("USD"), 1, 1, 0), new Settings(Map.of()))
                .getConfig();
        String[] arguments = {"cluster", "start", "--node", "absent", "--set", "archive_url=file:" + mountPoint};

        runCommand(directory, arguments).assertFailedWith("mount its volume");
        assertThat(mountPoint).isEmptyDirectory();
        assertThat(LocalCluster.open(directory).getConfig()).isEqualTo(config);

        Files.createDirectory(mountPoint.resolve(config.clusterId().toString()));
        runCommand(directory, arguments);
        assertThat(new ClusterFiles(directory).getClusterFile()).content().contains("file:" + mountPoint);
    }

    @Test
    void refusesBadOptionsInOneLine() {
        runCommand(root, "cluster", "start", "--ledgers", "USD,usd").assertFailedWith("USD is listed twice");
        runCommand(root, "cluster", "start", "--ledger-count", "0").assertFailedWith("must be 1 to");
        runCommand(root, "cluster", "start", "--gateways", "many").assertFailedWith("--gateways");
        runCommand(root, "cluster", "stop").assertFailedWith("cluster.toml does not exist");
        assertThat(root).isEmptyDirectory();
    }

    private static void assertDeployedMetricsExist(LocalCluster cluster, String token) throws IOException {
        var metrics = new StringBuilder();
        for (NodeConfig node : cluster.getConfig().nodes()) {
            URLConnection connection =
                    URI.create(node.getHttpUrl() + "/metrics").toURL().openConnection();
            connection.setRequestProperty("Authorization", "Bearer " + token);
            try (InputStream body = connection.getInputStream()) {
                metrics.append(new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        assertThat(metrics).contains("# TYPE hexmoor_gateway_latency_seconds histogram");
        for (String name : List.of("alerts.yml", "dashboard.json")) {
            String text = Files.readString(Path.of(System.getProperty("hexmoor.checkout"), "deploy", name));
            assertThat(listMetricNames(metrics)).containsAll(listMetricNames(text));
        }
    }

    private static Set<String> listMetricNames(CharSequence text) {
        return Pattern.compile("hexmoor_[a-z_]+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }
}
