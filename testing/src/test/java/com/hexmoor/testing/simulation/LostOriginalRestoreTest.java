package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tail has a duplicate and a conflict, and the archive has lost objects that their id checks need. */
class LostOriginalRestoreTest {
    private static final String ID_DIRECTORY = "ledgers/USD/ids/";

    private final DamageCluster old = new DamageCluster(RestoredBackupTest.SETTINGS);
    private final SimulatedArchive oldArchive = old.context.getCluster().getArchive();

    private final long originalPosition = old.started.getDecidedPosition() + 301;
    private final long duplicatePosition = old.started.getDecidedPosition() + 2201;
    private List<LogEntry> expectedLog = List.of();
    private long nextId = 1_000_000;

    @BeforeEach
    void createArchive() {
        List<LedgerOperation> transfers = RestoredBackupTest.createTransfers(2200, () -> TransferId.of(nextId++));
        RestoredBackupTest.commitOperations(old.context, old.started.workload, transfers);
        var conflict = Transfer.of(
                TransferId.of(1_000_301),
                "USD",
                AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                2);
        RestoredBackupTest.commitOperations(old.context, old.started.workload, List.of(transfers.get(300), conflict));
        commitTransfer(old.context, old.started.workload);
        expectedLog = new FinalAudit(old.context, old.started.workload.getAdmin()).readLog();
        assertThat(expectedLog).hasSize(Math.toIntExact(duplicatePosition + 2));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void ledgerLoadsWithoutTheOriginalsObjects(boolean isSegmentLost, boolean areIdFilesLost) {
        Map<String, byte[]> objects = Map.copyOf(oldArchive.getObjects());
        TreeEntry segment =
                Objects.requireNonNull(SimulatedRestores.loadTree(oldArchive, 0).findSegmentAt(originalPosition));
        String segmentKey = segment.objects().getFirst().key();
        if (isSegmentLost) {
            oldArchive.delete(segmentKey);
        }
        if (areIdFilesLost) {
            deleteIdFiles();
        }
        SimulationContext restored = startRestoredCluster();
        assertThat(listLostKeys(restored))
                .filteredOn(key -> !areIdFilesLost || !key.startsWith(ID_DIRECTORY))
                .isEqualTo(isSegmentLost ? List.of(segmentKey) : List.of());

        oldArchive.getObjects().putAll(objects);
        requireSameLogAndProgress(restored);
    }

    /** Returns the keys that the copy of the older history would report. The store of restored stays unchanged. */
    private List<String> listLostKeys(SimulationContext restored) {
        var target = new SimulatedArchive(new SplittableRandom(1));
        target.getObjects().putAll(restored.getCluster().getArchive().getObjects());
        return SimulatedRestores.copyHistory(oldArchive, target);
    }

    private void deleteIdFiles() {
        assertThat(oldArchive.getObjects().keySet().removeIf(key -> key.startsWith(ID_DIRECTORY)))
                .isTrue();
    }

    private SimulationContext startRestoredCluster() {
        SimulationContext restored = SimulatedRestores.restoreCluster(old.context, oldArchive, true);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        restored.getScheduler().runFor(20 * SECOND);
        assertThat(restored.findMachines(node -> node.ledgers().contains(0)))
                .map(machine -> machine.getStatus().replicas().getFirst().position())
                .as("the restored replicas' positions")
                .containsOnly((long) expectedLog.size());
        return restored;
    }

    /** The log names the duplicate's original, so it needs the lost objects again. */
    private void requireSameLogAndProgress(SimulationContext restored) {
        var workload = new Workload(restored);
        commitTransfer(restored, workload);
        List<LogEntry> log = new FinalAudit(restored, workload.getAdmin()).readLog();
        assertThat(log).hasSize(expectedLog.size() + 1).startsWith(expectedLog.toArray(LogEntry[]::new));
    }

    private void commitTransfer(SimulationContext context, Workload workload) {
        RestoredBackupTest.commitOperations(
                context, workload, RestoredBackupTest.createTransfers(1, () -> TransferId.of(nextId++)));
    }
}
