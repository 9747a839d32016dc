package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Builds the next release, which has another version and a higher cluster version, and changes a running cluster to it and back. */
class RollingUpgradeTest {
    private static final String NEXT_VERSION = "99.0.0";
    private static final String BUILD_SCRIPT = """
            set -euo pipefail
            tar -C "$0" --exclude=target --exclude=fixtures -c .mvn bin pom.xml protocol client server migration cli testing | tar -x
            version=$(sed -n 's|^  <version>\\(.*\\)</version>|\\1|p' pom.xml)
            sed -i "1,12s|<version>$version</version>|<version>$1</version>|" pom.xml */pom.xml
            sed -i "s/int NEWEST = .*;/int NEWEST = $2;/" server/src/main/java/com/hexmoor/server/cluster/ClusterVersion.java
            bin/hexmoor --version
            """;

    private record Output(int exitCode, String text) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void upgradeIsRollingAndCanBeUndoneUntilTheVersionIsRaised() throws Exception {
        Path checkout = Path.of(System.getProperty("hexmoor.checkout"));
        Path next = Files.createDirectory(directory.resolve("next"));
        int nextClusterVersion = ClusterVersion.NEWEST + 1;
        assertThat(runProgram(
                                next,
                                "bash",
                                "-c",
                                BUILD_SCRIPT,
                                checkout.toString(),
                                NEXT_VERSION,
                                "" + nextClusterVersion)
                        .text)
                .endsWith("hexmoor " + NEXT_VERSION + "\n");

        Path clusterDirectory = directory.resolve("cluster");
        try (var cluster = new FaultCluster(
                clusterDirectory,
                new Topology(List.of("USD", "EUR", "GBP"), 1, 3, 0),
                Map.of("gateway_stop_delay_millis", "0"))) {
            startNodes(checkout);
            Path oldFile = Files.copy(clusterDirectory.resolve("cluster.toml"), directory.resolve("old.toml"));
            Audit audit = cluster.startAudit(1_000_000);
            for (int zone = 0; zone < 3; zone++) {
                restartZone(cluster, audit, zone, next);
            }
            assertThat(cluster.fetchReports())
                    .allMatch(node ->
                            NEXT_VERSION.equals(node.version()) && node.clusterVersion() == ClusterVersion.NEWEST);

            for (int zone = 0; zone < 3; zone++) {
                restartZone(cluster, audit, zone, checkout);
            }
            assertThat(cluster.fetchReports()).noneMatch(node -> NEXT_VERSION.equals(node.version()));

            restartZone(cluster, audit, 0, next);
            restartZone(cluster, audit, 1, next);
            assertThat(runCommand(next, "cluster", "raise-version").text).contains("these do not", "sequencer-2");
            restartZone(cluster, audit, 2, next);
            assertThat(runCommand(next, "cluster", "raise-version").text)
                    .contains("the cluster version is " + nextClusterVersion);

            // A node's own copy of the file lacks the new version.
            Files.copy(oldFile, clusterDirectory.resolve("cluster.toml"), StandardCopyOption.REPLACE_EXISTING);
            cluster.waitUntil(
                    "every node has adopted the cluster version",
                    () -> cluster.fetchReports().stream()
                            .allMatch(node -> Objects.equals(node.clusterVersion(), nextClusterVersion)));
            cluster.terminateNodes(List.of("gateway-0"));
            for (Path data : List.of(cluster.getDataDirectory("gateway-0"), directory.resolve("empty"))) {
                Output refusal = runCommand(checkout, "node", "--id", "gateway-0", "--data-directory", data.toString());
                assertThat(refusal.text).contains("hexmoor: cluster_version is " + nextClusterVersion);
                assertThat(refusal.exitCode).isEqualTo(78);
            }
            startNodes(next);
            cluster.checkGuarantees(audit);
        }
    }

    private void restartZone(FaultCluster cluster, Audit audit, int zone, Path release) throws Exception {
        cluster.terminateNodes(cluster.listNodes(node -> node.zone() == zone));
        startNodes(release);
        cluster.waitForProgress(audit);
    }

    private void startNodes(Path release) throws Exception {
        Output output = runCommand(release, "cluster", "start");
        assertThat(output.exitCode).as(output.text).isZero();
    }

    private Output runCommand(Path release, String... arguments) throws Exception {
        return runProgram(
                directory,
                Stream.concat(Stream.of(release + "/bin/hexmoor", "-d", "./cluster"), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private Output runProgram(Path workingDirectory, String... command) throws Exception {
        Path outputFile = Files.createTempFile(directory, "output", ".txt");
        Process process = new ProcessBuilder(command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        if (!process.waitFor(Duration.ofMinutes(10))) {
            process.destroyForcibly();
        }
        return new Output(process.waitFor(), Files.readString(outputFile));
    }
}
