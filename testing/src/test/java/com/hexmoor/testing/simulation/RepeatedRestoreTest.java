package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore that repeats its copy, or that overlaps another restore, gives exactly one cluster that admits operations. */
class RepeatedRestoreTest {
    private final DamageCluster cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @TempDir
    Path directory;

    @Test
    void clusterStartsAfterALostSegmentHasLoweredItsPosition() {
        cluster.commitTransfers("USD", 1200);
        cluster.runFor(5);
        List<LogEntry> order = new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog();
        TreeEntry lostSegment = SimulatedRestores.loadTree(archive, 0)
                .streamEntries(EntryKind.SEGMENT)
                .toList()
                .reversed()
                .get(1);
        archive.delete(lostSegment.objects().getFirst().key());
        archive.getObjects().keySet().removeIf(key -> key.startsWith("ledgers/USD/snapshots/"));

        SimulationContext restored = SimulatedRestores.restoreCluster(cluster.context, archive, true);

        assertThat(FormatFixture.startAndReadOrder(restored))
                .isEqualTo(order.subList(0, Math.toIntExact(lostSegment.afterPosition())));
    }

    @Test
    void restoreWithoutTakeOverFailsIfAnotherHasEndedSinceItsCheck() throws IOException {
        writeStore();

        String output = runRestore("first", 1, "copying the latest state", () -> runRestore("second", 0));

        assertThat(output).contains("has been replaced by cluster", "--take-over");
        assertThat(directory.resolve("first/cluster.toml")).doesNotExist();
        assertThat(isFenced("second")).isFalse();
    }

    @Test
    void takeOverStopsARestoreThatHasOnlyWrittenItsFence() throws IOException {
        writeStore();

        String output = runRestore("first", 1, "fenced cluster", () -> runRestore("second", 0, "--take-over"));

        assertThat(output).contains("another restore has taken over");
        assertThat(directory.resolve("first/cluster.toml")).doesNotExist();
        assertThat(isFenced("second")).isFalse();

        // The fences lead from the source through the unfinished restore to the second one.
        runRestore("third", 0, "--take-over");
        assertThat(isFenced("second")).isTrue();
    }

    @Test
    void takeOverFailsIfASkippedRestoreAcknowledgesNewOperations() throws IOException {
        writeStore();
        runRestore("first", 0);
        UUID firstId = ClusterToml.read(directory.resolve("first/cluster.toml")).clusterId();
        Runnable acknowledgeFence = () -> FenceObjects.writeAcknowledgement(
                Archives.openCluster(getStoreUrl(), firstId),
                FenceAcknowledgement.newBuilder().setPosition(1_000_000).build());

        String output = runRestore("second", 1, "copying the latest state", acknowledgeFence, "--take-over");

        assertThat(output).contains("looked unused", "--cluster " + firstId);
        assertThat(directory.resolve("second/cluster.toml")).doesNotExist();
    }

    private void writeStore() throws IOException {
        cluster.commitTransfers("USD", 10);
        cluster.runFor(5);
        for (Map.Entry<String, byte[]> object : archive.getObjects().entrySet()) {
            Path file = directory.resolve(
                    "store/" + cluster.context.getCluster().getConfig().clusterId() + "/" + object.getKey());
            Files.createDirectories(file.getParent());
            Files.write(file, object.getValue());
        }
        Files.writeString(directory.resolve("hosts"), RestoreCommandTest.LOOPBACK_HOSTS);
    }

    private boolean isFenced(String name) {
        UUID id = ClusterToml.read(directory.resolve(name + "/cluster.toml")).clusterId();
        return Manifests.isFence(SimulatedRestores.readBackup(Archives.openCluster(getStoreUrl(), id))
                .manifest());
    }

    private String getStoreUrl() {
        return directory.resolve("store").toUri().toString();
    }

    private void runRestore(String name, int expectedCode, String... options) {
        runRestore(name, expectedCode, "", () -> {}, options);
    }

    /** Returns the output. The command is suspended for onProgress after each line that starts with progressPrefix. */
    private String runRestore(
            String name, int expectedCode, String progressPrefix, Runnable onProgress, String... options) {
        var arguments = new ArrayList<>(List.of(
                "restore",
                "--directory=" + directory.resolve(name),
                "--from=" + getStoreUrl(),
                "--hosts=" + directory.resolve("hosts"),
                "--set=archive_url=" + getStoreUrl()));
        arguments.addAll(List.of(options));
        var output = new StringWriter();
        var writer = new PrintWriter(output) {
            @Override
            public void println(String line) {
                super.println(line);
                if (line.startsWith(progressPrefix)) {
                    onProgress.run();
                }
            }
        };
        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
        assertThat(exitCode).as("%s", output).isEqualTo(expectedCode);
        return output.toString();
    }
}
