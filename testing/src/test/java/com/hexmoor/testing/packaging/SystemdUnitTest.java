package com.hexmoor.testing.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
        assertThat(directives.getProperty("RestartPreventExitStatus")).isEqualTo("1 2 74");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedNodeExitsWithZeroAtALaterStart(boolean printsJvmOptions, @TempDir Path directory) throws Exception {
        LocalCluster.create(directory, new Topology(List.of("USD"), 1, 2, 0), new Settings(Map.of()));
        ClusterConfig cluster = ClusterToml.read(new ClusterFiles(directory).getClusterFile());
        ClusterToml.write(
                new ClusterFiles(directory).getClusterFile(),
                cluster.withLayout(LayoutChanges.removeNode(cluster.layout(), "gateway-1")));

        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "com.hexmoor.cli.Main",
                        "node",
                        "-d",
                        directory.toString(),
                        "--id=gateway-1",
                        "--data-directory=" + directory.resolve("data"),
                        "--print-jvm-options=" + printsJvmOptions)
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
