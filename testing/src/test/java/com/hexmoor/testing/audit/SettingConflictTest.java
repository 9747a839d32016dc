package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SettingConflictTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void changedSegmentSizeExitsWithTheConfigurationErrorAndNamesTheSetting() throws IOException, InterruptedException {
        Path dataDirectory;
        try (var cluster = new FaultCluster(directory, new Topology(List.of("USD"), 1, 1, 0), Map.of())) {
            cluster.startAllNodes();
            dataDirectory = cluster.getDataDirectory("ledger-usd-0");
            cluster.waitUntil(
                    "the history is synced",
                    () -> Files.exists(dataDirectory.resolve("ledgers/USD/history-1/journal")));
        }
        Path clusterFile = directory.resolve("cluster.toml");
        ClusterConfig config = ClusterToml.read(clusterFile);
        ClusterToml.write(
                clusterFile,
                config.withSettings(config.settings().withOverrides(Map.of("history_segment_bytes", "8192"))));
        Path output = directory.resolve("output");
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of("-Xmx256m", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeMain.class.getName()));
        command.addAll(List.of(directory.toString(), "ledger-usd-0", dataDirectory.toString()));

        Process node = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(node.waitFor(Duration.ofMinutes(4))).isTrue();
        } finally {
            node.destroyForcibly();
        }

        assertThat(Files.readString(output))
                .contains("hexmoor: history_segment_bytes=8192 cannot change")
                .doesNotContain("fatal");
        assertThat(node.exitValue()).isEqualTo(78);
    }
}
