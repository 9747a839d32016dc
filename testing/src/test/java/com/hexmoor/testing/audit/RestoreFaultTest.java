package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.ArchivedCheckpoints;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.simulation.S3Server;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes that lose a disk, and then every machine. */
class RestoreFaultTest {
    private static final int TRANSFER_COUNT = 200;
    private static final long OPENING_BALANCE = 1_000_000;

    private record LostCluster(UUID id, String token, String authority, Map<Transfer, Result> firstResults) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void clusterIsRestoredFromItsArchiveAlone() throws IOException {
        Path archiveDirectory = Files.createDirectory(directory.resolve("archive"));
        String archiveUrl = "file:" + archiveDirectory;
        LostCluster old = runAndLoseCluster(archiveUrl);

        restoreCluster(old, "--from", archiveUrl);
        FileDamage.deleteTree(archiveDirectory);

        try (var cluster = new FaultCluster(getNewDirectory())) {
            cluster.startAllNodes();
            checkRestoredCluster(cluster, old);
        }
    }

    @Test
    void clusterServesFromTheOldBucketUntilTheCopyIsResumed() throws IOException, InterruptedException {
        Path newArchive = Files.createDirectory(directory.resolve("archive"));
        var server = new S3Server(directory.resolve("store"));
        try (server) {
            LostCluster old = runAndLoseCluster(server.getArchiveUrl());
            restoreCluster(
                    old, "--from", server.getArchiveUrl(), "--defer-copy", "--set", "archive_url=file:" + newArchive);
            // A segment that ends after the snapshot is copied at once, but a common checkpoint never is.
            assertThat(listFileNames(newArchive)).noneMatch(name -> name.endsWith(".accounts"));
            try (var cluster = new FaultCluster(getNewDirectory())) {
                cluster.startAllNodes();
                runCommand("verify");

                runCommand("restore", "--resume");
                assertThat(listFileNames(newArchive)).anyMatch(name -> name.endsWith(".accounts"));
                server.close();

                cluster.killNodes(cluster.listNodes(node -> !node.ledgers().isEmpty()));
                cluster.startAllNodes();
                checkRestoredCluster(cluster, old);
            }
        }
    }

    private static List<String> listFileNames(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            return files.map(path -> path.getFileName().toString()).toList();
        }
    }

    private LostCluster runAndLoseCluster(String archiveUrl) throws IOException {
        Path oldDirectory = directory.resolve("old");
        var firstResults = new LinkedHashMap<Transfer, Result>();
        Map<String, String> settings = Map.of(
                "archive_url",
                archiveUrl,
                "archive_interval_millis",
                "1000",
                "common_checkpoint_positions",
                "256",
                "snapshot_min_lag_bytes",
                "1",
                "relay_window_positions",
                "256");
        try (var cluster = new FaultCluster(oldDirectory, new Topology(List.of("USD", "EUR"), 1, 1, 0), settings)) {
            cluster.startAllNodes();
            ClusterConfig config = LocalCluster.open(oldDirectory).getConfig();
            Archive archive = Archives.openCluster(archiveUrl, config.clusterId());
            try (HexmoorClient client = cluster.connectClient()) {
                for (String ledger : config.ledgers()) {
                    cluster.commitOperation(client, new AccountOpening(ledger, 1, OPENING_BALANCE, 0));
                    cluster.commitOperation(client, new AccountOpening(ledger, 2, 0, 0));
                }
                cluster.waitUntil("a snapshot and a common checkpoint are uploaded", () -> {
                    commitTransfers(cluster, client, firstResults);
                    var checkpoints = new ArchivedCheckpoints(archive, config.clusterId());
                    long checkpointPosition = checkpoints.findAtOrBefore("USD", Long.MAX_VALUE);
                    return !archive.list("ledgers/USD/snapshots/", "", 1).isEmpty()
                            && checkpointPosition > 0
                            && checkpoints.findAtOrBefore("EUR", checkpointPosition) == checkpointPosition;
                });
                cluster.killNodes(List.of("ledger-0-1"));
                FileDamage.deleteTree(cluster.getDataDirectory("ledger-0-1"));
                cluster.startAllNodes();
                commitTransfers(cluster, client, firstResults);
                long position = client.readPosition().join();
                cluster.waitUntil("the archive is complete", () -> readRestorablePosition(archive) >= position);
                var report = new StringWriter();
                assertThat(Main.createCommandLine()
                                .setOut(new PrintWriter(report))
                                .execute("-d", oldDirectory.toString(), "verify", "--from", Long.toString(position)))
                        .isZero();
                assertThat(report.toString()).contains("TRUSTED: the archived accounts", "verified: ");
            }
        }
        String oldToken = ClientConfig.load(oldDirectory.resolve("client.toml")).token();
        String oldAuthority = Files.readString(oldDirectory.resolve("ca.pem"));
        UUID oldId = LocalCluster.open(oldDirectory).getConfig().clusterId();
        FileDamage.deleteTree(oldDirectory);

        return new LostCluster(oldId, oldToken, oldAuthority, firstResults);
    }

    private void restoreCluster(LostCluster old, String... options) throws IOException {
        assertThat(runCommand("restore", options)).matches("restored at position [0-9]+\\R");
        assertThat(Files.readString(getNewDirectory().resolve("ca.pem"))).isNotEqualTo(old.authority);
        assertThat(LocalCluster.open(getNewDirectory()).getConfig().clusterId()).isNotEqualTo(old.id);
    }

    private void checkRestoredCluster(FaultCluster cluster, LostCluster old) throws IOException {
        runCommand("verify");
        Path clientFile = getNewDirectory().resolve("client.toml");
        Files.writeString(
                clientFile,
                Files.readString(clientFile)
                        .replace(ClientConfig.load(clientFile).token(), old.token));
        try (HexmoorClient client = cluster.connectClient()) {
            old.firstResults.forEach((transfer, first) -> {
                if (first.position() % 10 == 0) {
                    Result retry = cluster.commitOperation(client, transfer);
                    assertThat(retry.duplicate()).isTrue();
                    assertThat(retry.position()).isEqualTo(first.position());
                }
            });
            assertThat(client.readBalances(List.of(new AccountKey("USD", 2), new AccountKey("EUR", 2)))
                            .join()
                            .accounts())
                    .hasSize(2)
                    .allMatch(account -> account.balance() == old.firstResults.size());
        }
    }

    /** Runs a command on the new cluster's directory, requires it to succeed, and returns its output. */
    private String runCommand(String name, String... options) {
        var output = new StringWriter();
        String[] arguments = Stream.concat(
                        Stream.of(name, "-d", getNewDirectory().toString()), Stream.of(options))
                .toArray(String[]::new);
        assertThat(Main.createCommandLine().setOut(new PrintWriter(output)).execute(arguments))
                .isZero();
        return output.toString();
    }

    private Path getNewDirectory() {
        return directory.resolve("new");
    }

    private static void commitTransfers(FaultCluster cluster, HexmoorClient client, Map<Transfer, Result> results) {
        List<Transfer> transfers = Stream.generate(() -> Transfer.of(
                        TransferId.createRandom(),
                        new Leg("USD", 1, -1),
                        new Leg("USD", 2, 1),
                        new Leg("EUR", 1, -1),
                        new Leg("EUR", 2, 1)))
                .limit(TRANSFER_COUNT)
                .toList();
        List<Result> committed = cluster.waitForValue(
                "the transfers commit",
                () -> Optional.of(client.submitAll(transfers).join())
                        .filter(attempts -> attempts.stream().allMatch(Result::isCommitted)));
        for (int index = 0; index < TRANSFER_COUNT; index++) {
            results.put(transfers.get(index), committed.get(index));
        }
    }

    static long readRestorablePosition(Archive archive) {
        return Optional.ofNullable(ManifestStore.readHint(archive))
                .map(Manifests::getRestorablePosition)
                .orElse(0L);
    }
}
