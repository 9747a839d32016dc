package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.Topology;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.storage.CommonCheckpoints;
import com.hexmoor.server.storage.history.ArchivedHistory;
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

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void clusterIsRestoredFromItsArchiveAlone() throws IOException {
        Path oldDirectory = directory.resolve("old");
        Path archiveDirectory = Files.createDirectory(directory.resolve("archive"));
        String archiveUrl = "file:" + archiveDirectory;
        var firstResults = new LinkedHashMap<Transfer, Result>();
        Map<String, String> settings = Map.of(
                "archive_url",
                archiveUrl,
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
                    long checkpointPosition = new CommonCheckpoints(archive, "USD").findAtOrBefore(Long.MAX_VALUE);
                    return !archive.list("ledgers/USD/snapshots/", "", 1).isEmpty()
                            && checkpointPosition > 0
                            && new CommonCheckpoints(archive, "EUR").findAtOrBefore(checkpointPosition)
                                    == checkpointPosition;
                });
                cluster.killNodes(List.of("ledger-0-1"));
                FileDamage.deleteTree(cluster.getDataDirectory("ledger-0-1"));
                cluster.startAllNodes();
                commitTransfers(cluster, client, firstResults);
                long position = client.readPosition().join();
                cluster.waitUntil(
                        "the archive is complete",
                        () -> archive.getSize(ArchivedState.KEY) != Archive.ABSENT
                                && ArchivedState.read(archive).position() >= position
                                && config.ledgers().stream()
                                        .allMatch(ledger -> new ArchivedHistory(archive, ledger)
                                                        .findEnd()
                                                        .position()
                                                >= position));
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

        Path newDirectory = directory.resolve("new");
        var output = new StringWriter();
        assertThat(Main.createCommandLine()
                        .setOut(new PrintWriter(output))
                        .execute("restore", "--from", archiveUrl, "-d", newDirectory.toString()))
                .isZero();
        assertThat(output.toString()).matches("restored at position [0-9]+\\R");
        assertThat(Files.readString(newDirectory.resolve("ca.pem"))).isNotEqualTo(oldAuthority);
        assertThat(LocalCluster.open(newDirectory).getConfig().clusterId()).isNotEqualTo(oldId);
        FileDamage.deleteTree(archiveDirectory);

        try (var cluster = new FaultCluster(newDirectory)) {
            cluster.startAllNodes();
            assertThat(Main.createCommandLine().execute("-d", newDirectory.toString(), "verify"))
                    .isZero();
            Path clientFile = newDirectory.resolve("client.toml");
            Files.writeString(
                    clientFile,
                    Files.readString(clientFile)
                            .replace(ClientConfig.load(clientFile).token(), oldToken));
            try (HexmoorClient client = cluster.connectClient()) {
                firstResults.forEach((transfer, first) -> {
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
                        .allMatch(account -> account.balance() == firstResults.size());
            }
        }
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
}
