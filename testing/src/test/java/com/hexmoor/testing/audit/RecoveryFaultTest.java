package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, pauses and damaged disks on real processes, under audited load. */
class RecoveryFaultTest {
    private static final long CUSTOMER_BALANCE = 200_000;

    private FaultCluster cluster;

    private interface Damage {
        void damageDirectory(Path dataDirectory) throws IOException;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @BeforeEach
    void startCluster() {
        cluster = new FaultCluster(directory, new Topology(List.of("USD", "EUR", "GBP"), 1, 2, 1), Map.of());
        cluster.startAllNodes();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void survivesPausesCrashesAndRollingRestarts() {
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
            // The old leader and a gateway resume with stale views, and with requests waiting in their sockets.
            for (int zone = 0; zone < 3; zone++) {
                List<String> paused =
                        List.of(cluster.waitForLeader(), "gateway-" + zone % 2, "relay-" + zone, "ledger-0-" + zone);
                cluster.pauseNodes(paused);
                cluster.waitForProgress(audit);
                cluster.waitForProgress(audit);
                cluster.resumeNodes(paused);
                cluster.startAllNodes();
            }

            cluster.killNodes(List.of(cluster.waitForLeader(), "gateway-0", "relay-1", "ledger-0-2"));
            cluster.waitForProgress(audit);
            cluster.startAllNodes();

            for (int zone = 0; zone < 3; zone++) {
                cluster.terminateNodes(listZone(zone));
                cluster.waitForProgress(audit);
                cluster.startAllNodes();
            }

            // One replica stops early, so that the restart finds the replicas at unequal checkpoints.
            cluster.killNodes(List.of("ledger-0-0"));
            cluster.waitForProgress(audit);
            cluster.killNodes(cluster.listNodes(node -> !node.id().equals("ledger-0-0")));
            cluster.startAllNodes();
            cluster.checkGuarantees(audit);
        }
    }

    @Test
    void recoversFromEmptyOldTruncatedAndCorruptDisksAndAtNewAddresses() throws IOException {
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
            backUpAllNodes();
            // From here on, an empty replica can only recover from a sibling.
            Path firstSegment = Path.of("log", "segment-000000000000000001");
            cluster.waitUntil(
                    "the log is truncated",
                    () -> listSequencers().stream()
                            .noneMatch(id ->
                                    Files.exists(cluster.getDataDirectory(id).resolve(firstSegment))));

            damageNodes(audit, "ledger-0-0", FileDamage::deleteTree);
            damageNodes(audit, "ledger-0-1", RecoveryFaultTest::restoreBackup);
            damageNodes(audit, "ledger-0-2", FileDamage::truncateFiles);
            damageNodes(audit, "ledger-0-0", FileDamage::flipBits);
            assertThat(cluster.readNodeLog("ledger-0-0")).contains("replica_rebuilding");

            List<String> replaced = List.of(cluster.waitForLeader(), "relay-0", "ledger-0-1");
            cluster.killNodes(replaced);
            for (String id : replaced) {
                FileDamage.deleteTree(cluster.getDataDirectory(id));
                cluster.moveNode(id);
            }
            cluster.startAllNodes();
            cluster.checkGuarantees(audit);
        }
    }

    @Test
    void anEmptySequencerAndAStaleOneCommitNothingWithoutTheThird() throws IOException {
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE);
                HexmoorClient client = cluster.connectClient()) {
            String leader = cluster.waitForLeader();
            List<String> followers =
                    listSequencers().stream().filter(id -> !id.equals(leader)).toList();
            // Only the other two sequencers have stored the results that are acknowledged during this pause.
            cluster.pauseNodes(List.of(followers.getFirst()));
            cluster.waitForProgress(audit);
            cluster.killNodes(List.of(leader, followers.getLast()));
            FileDamage.deleteTree(cluster.getDataDirectory(followers.getLast()));
            cluster.startNode(followers.getLast());
            cluster.resumeNodes(List.of(followers.getFirst()));
            cluster.waitUntil(
                    "the empty sequencer reports that it waits for the dead one",
                    () -> cluster.fetchReports().stream()
                            .filter(node -> node.id().equals(followers.getLast()))
                            .flatMap(node -> node.problems().stream())
                            .anyMatch(problem -> problem.contains("hears from " + leader + ".")));

            Result result = client.withTimeout(Duration.ofSeconds(3))
                    .submit(new AccountOpening("USD", 1, 0, 0))
                    .join();
            assertThat(result.status().isFinal()).as("%s", result).isFalse();

            cluster.startAllNodes();
            cluster.checkGuarantees(audit);
        }
    }

    @Test
    void aDivergedReplicaRebuilds() throws IOException {
        long openingBalance = 0x1234_5678_9ABC_DEF0L;
        Path replica = cluster.getDataDirectory("ledger-0-1").resolve("ledgers/USD");
        Path journal = replica.resolve("history-1/journal");
        try (HexmoorClient client = cluster.connectClient()) {
            cluster.commitOperation(client, new AccountOpening("USD", 1, openingBalance, 0));
        }
        cluster.waitUntil("the opening is in the history", () -> FileDamage.hasOpening(journal, openingBalance));
        cluster.killNodes(List.of("ledger-0-1"));
        FileDamage.alterOpening(journal, openingBalance);
        if (Files.exists(replica.resolve("checkpoints-1"))) {
            FileDamage.deleteTree(replica.resolve("checkpoints-1"));
        }
        cluster.startNode("ledger-0-1");

        cluster.waitUntil(
                "the replica starts a rebuild",
                () -> cluster.readNodeLog("ledger-0-1").contains("replica_rebuilding"));
        assertThat(cluster.readNodeLog("ledger-0-1")).containsPattern("replica_rebuilding.*hash");
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
            cluster.checkGuarantees(audit);
        }
    }

    @Test
    void anAuditFailsIfAReplicaStaysDown() {
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE, Duration.ZERO)) {
            cluster.killNodes(List.of("ledger-0-0"));
            assertThat(audit.finish().listViolatedPromises()).containsExactly(Promise.RECOVERY);
        }
    }

    @Test
    void anAuditFindsTheLossIfEveryDiskIsRolledBack() throws IOException {
        try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
            backUpAllNodes();
            long backupPosition;
            try (HexmoorClient client = cluster.connectClient()) {
                backupPosition = client.readPosition().join();
            }
            cluster.waitUntil("a client sees a later position", () -> audit.getSeenPosition() > backupPosition + 1000);
            List<String> nodes = cluster.listNodes(_ -> true);
            cluster.killNodes(nodes);
            for (String id : nodes) {
                restoreBackup(cluster.getDataDirectory(id));
            }
            // An archive that is missing or ahead of the log would stop the cluster.
            Path archiveDirectory = directory.resolve(
                    "archive/" + LocalCluster.open(directory).getConfig().clusterId());
            FileDamage.deleteTree(archiveDirectory);
            Files.createDirectory(archiveDirectory);
            cluster.startAllNodes();
            assertThat(audit.finish().listViolatedPromises()).contains(Promise.ACKNOWLEDGED);
        }
    }

    private void backUpAllNodes() throws IOException {
        List<String> nodes = cluster.listNodes(_ -> true);
        cluster.killNodes(nodes);
        for (String id : nodes) {
            Path dataDirectory = cluster.getDataDirectory(id);
            FileDamage.copyTree(dataDirectory, dataDirectory.resolveSibling("backup"));
        }
        cluster.startAllNodes();
    }

    private static void restoreBackup(Path dataDirectory) throws IOException {
        FileDamage.deleteTree(dataDirectory);
        FileDamage.copyTree(dataDirectory.resolveSibling("backup"), dataDirectory);
    }

    /** Damages the leader's and a ledger node's disks, which is one disk of each group. */
    private void damageNodes(Audit audit, String ledgerNode, Damage damage) throws IOException {
        List<String> victims = List.of(cluster.waitForLeader(), ledgerNode);
        cluster.killNodes(victims);
        for (String id : victims) {
            damage.damageDirectory(cluster.getDataDirectory(id));
        }
        cluster.waitForProgress(audit);
        cluster.startAllNodes();
    }

    private List<String> listSequencers() {
        return cluster.listNodes(node -> node.role() == Role.SEQUENCER);
    }

    private List<String> listZone(int zone) {
        return cluster.listNodes(node -> node.zone() == zone);
    }
}
