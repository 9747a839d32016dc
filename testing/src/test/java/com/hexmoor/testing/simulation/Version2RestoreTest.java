package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;

/** Restores a cluster that was upgraded from format version 2. */
@Disabled("needs the migration to format version 4")
class Version2RestoreTest {
    private final SimulationContext old;
    private final SimulatedArchive oldArchive;
    private long nextIdMillis = 1L << 40;

    Version2RestoreTest() throws IOException {
        old = new FormatFixture(Path.of(System.getProperty("hexmoor.checkout"), "testing/src/test/fixtures/format-v2"))
                .loadCluster();
        oldArchive = old.getCluster().getArchive();
        // The simulated wall clock must pass the time of the fixture's last batch.
        old.getScheduler().runFor(60 * SECOND);
    }

    /** The generated traffic has duplicates, conflicts and transfers on several ledgers. */
    @Test
    void partitionsOfBothFormatVersionsAreRebuiltFromTheHistory() {
        startCluster(old);
        var workload = new Workload(old);
        workload.startSetup();
        RestoredBackupTest.commitOperations(old, workload, createTransfers("USD", 100));
        for (int round = 0; round < 12; round++) {
            workload.scheduleTraffic(50, SECOND / 10);
            RestoredBackupTest.commitOperations(old, workload, createTransfers("USD", 100));
        }
        SimulatedArchive target = restoreCluster().getCluster().getArchive();
        RestoreSource source = Objects.requireNonNull(RestoreSource.read(target));
        copyInheritedObjects(target);
        List<String> keys = source.listKeys(oldArchive)
                .filter(key -> key.matches(".*-0{13}[0-6].0-.*\\.partition"))
                .toList();

        assertThat(keys).hasSizeGreaterThan(2).allSatisfy(key -> {
            target.delete(key);
            assertThat(ClusterBackup.recoverIdFile(key, source, oldArchive, target))
                    .isTrue();
            assertThat(target.readAll(key)).isEqualTo(oldArchive.readAll(key));
        });
    }

    @Test
    @ExpectedFailure("is comparing its ids")
    void snapshotWithUnverifiedRunsBecomesReadyWithoutTheOldArchive() {
        assertThat(listProblems(restoreUnverifiedRuns())).isEmpty();
    }

    @Test
    void unverifiedRunsAdmitOrderedIdsAndAreVerifiedFromTheCopiedHistory() {
        SimulationContext restored = restoreUnverifiedRuns();
        RestoredBackupTest.commitOperations(restored, new Workload(restored), createTransfers("EUR", 10));

        SimulatedArchive target = restored.getCluster().getArchive();
        oldArchive.setFailureProbability(0);
        copyInheritedObjects(target);
        oldArchive.setFailureProbability(1);
        restored.getScheduler().runFor(20 * SECOND);
        assertThat(listProblems(restored)).isEmpty();
    }

    /**
     * Returns a started cluster that cannot reach the old archive. The fixture has no snapshot, so the old cluster uploads one
     * while a missing segment delays its verification.
     */
    private SimulationContext restoreUnverifiedRuns() {
        String key = "ledgers/EUR/history/00000000/0000000000000000.segment";
        byte[] segment = Objects.requireNonNull(oldArchive.getObjects().remove(key));
        startCluster(old);
        RestoredBackupTest.commitOperations(old, new Workload(old), createTransfers("EUR", 700));
        oldArchive.getObjects().put(key, segment);
        SimulationContext restored = restoreCluster();
        assertThat(restored.getCluster().getArchive().getObjects())
                .containsKey("ledgers/EUR/restore/snapshot/manifest");
        oldArchive.setFailureProbability(1);
        startCluster(restored);
        return restored;
    }

    private void copyInheritedObjects(SimulatedArchive target) {
        RestoreSource source = Objects.requireNonNull(RestoreSource.read(target));
        assertThat(source.listKeys(oldArchive))
                .allMatch(key -> RestoreSource.copyObject(key, source.findLedger(key), oldArchive, target));
    }

    private static List<String> listProblems(SimulationContext context) {
        return context.getCluster().getMachines().stream()
                .flatMap(machine -> machine.getStatus().problems().stream())
                .toList();
    }

    private List<LedgerOperation> createTransfers(String ledger, int transferCount) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        return Stream.<LedgerOperation>generate(() -> Transfer.of(
                        TransferId.ofTime(nextIdMillis++, 0, 0), ledger, accounts.getFirst(), accounts.getLast(), 1))
                .limit(transferCount)
                .toList();
    }

    private SimulationContext restoreCluster() {
        return SimulatedRestores.restoreCluster(old, new ClusterBackup(oldArchive), (_, _) -> false);
    }

    private static void startCluster(SimulationContext context) {
        context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        context.getScheduler().runFor(20 * SECOND);
    }
}
