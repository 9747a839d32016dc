package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.backup.RestorePoint;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup while the configuration changes, or differs between nodes. */
class ArchivedConfigurationTest {
    private final DamageCluster cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);

    @Test
    void archiveHasTheFilesAddressesAndSettingsExceptFixedOnes() {
        for (SimulatedMachine machine : sequencers) {
            ClusterConfig config = machine.getFileConfig();
            machine.setFileConfig(config.withNodes(config.nodes().stream()
                    .map(node -> node.id().equals("ledger-usd-1") ? node.withAddress("127.0.0.9", 7400) : node)
                    .toList()));
            editSettings(machine, Map.of("heap_mebibytes", "512", "history_segment_bytes", "8192"));
        }
        cluster.runFor(2);

        ClusterConfig archived = SimulatedRestores.readBackup(archive).parseConfiguration();
        assertThat(archived.getNode("ledger-usd-1").host()).isEqualTo("127.0.0.9");
        assertThat(archived.settings().values())
                .containsEntry("heap_mebibytes", "512")
                .containsEntry("history_segment_bytes", "4096");
    }

    @ParameterizedTest
    @CsvSource({"history_segment_bytes,8192", "id_partition_positions,4096", "hash_range_bits,10"})
    void emptyNodeWithAnotherFixedSettingIsRefused(String name, String value) {
        SimulatedMachine machine = cluster.replicas.getFirst();
        editSettings(machine, Map.of(name, value));

        cluster.restartWithEmptyDisk(machine);
        cluster.commitTransfers("USD", 10);

        assertThat(machine.getStatus().ready()).isFalse();
        assertThat(machine.getStatus().problems()).anyMatch(problem -> problem.contains(name));
    }

    @Test
    void archiveKeepsAFixedSettingThatAllSequencersHaveChanged() {
        for (SimulatedMachine machine : sequencers) {
            editSettings(machine, Map.of("history_segment_bytes", "8192"));
            cluster.restartMachine(machine, _ -> {});
        }
        cluster.runFor(10);

        assertThat(SimulatedRestores.readBackup(archive).manifest().getConfiguration())
                .as("the archived segment size")
                .contains("history_segment_bytes = \"4096\"");
    }

    @Test
    void sequencersWithAChangedFixedSettingServeNoEmptyReplicaUntilItIsCorrected() {
        SimulatedMachine replica = cluster.replicas.getFirst();
        for (String value : List.of("8192", "4096")) {
            for (SimulatedMachine machine : sequencers) {
                editSettings(machine, Map.of("history_segment_bytes", value));
                cluster.restartMachine(machine, _ -> {});
            }
            editSettings(replica, Map.of("history_segment_bytes", value));
            cluster.restartWithEmptyDisk(replica);
            cluster.runFor(10);

            boolean isCorrected = value.equals("4096");
            assertThat(replica.getStatus().replicas().getFirst().position() > 0).isEqualTo(isCorrected);
            assertThat(sequencers)
                    .flatMap(machine -> machine.getStatus().problems())
                    .filteredOn(problem -> problem.contains("which the log has recorded"))
                    .hasSize(isCorrected ? 0 : 3);
        }
        cluster.commitTransfers("USD", 10);
    }

    @Test
    void sequencerWithoutAnArchiveUrlReportsIt() {
        SimulatedMachine machine = sequencers.getFirst();
        editSettings(machine, Map.of("archive_url", ""));

        cluster.restartMachine(machine, _ -> {});
        cluster.runFor(5);

        assertThat(machine.getStatus().problems()).anyMatch(problem -> problem.contains("no archive_url"));
    }

    @Test
    void sequencersWarnWhileTheArchivedStateIsOverAMinuteOld() {
        archive.setFailureProbability(1);
        cluster.commitTransfers("USD", 1);
        assertThat(sequencers)
                .flatMap(machine -> machine.getStatus().warnings())
                .noneMatch(text -> text.contains("lags"));

        cluster.runFor(60);
        assertThat(sequencers)
                .flatMap(machine -> machine.getStatus().warnings())
                .filteredOn(text -> text.contains("lags"))
                .hasSize(3);

        archive.setFailureProbability(0);
        cluster.runFor(5);
        assertThat(sequencers)
                .flatMap(machine -> machine.getStatus().warnings())
                .noneMatch(text -> text.contains("lags"));
    }

    @Test
    void restoreEndsBeforeALedgerThatHasUploadedNothing() {
        cluster.commitTransfers("USD", 10);
        long expectedPosition = cluster.started.getDecidedPosition() + 20;
        // The last manifest without the ledger is then older than its creation.
        archive.setFailureProbability(1);
        cluster.commitTransfers("EUR", 10);
        cluster.commitTransfers("USD", 10);
        new Reconfiguration(cluster.context, cluster.started.workload, 1)
                .changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()), () -> {});
        cluster.runFor(5);
        archive.setWriteListener(_ -> archive.getObjects().keySet().removeIf(key -> key.startsWith("ledgers/CHF/")));
        archive.setFailureProbability(0);
        cluster.commitTransfers("USD", 10);

        RestorePoint point = SimulatedRestores.findPoint(SimulatedRestores.readBackup(archive));
        assertThat(point.position()).isEqualTo(expectedPosition);
        assertThat(point.trees()).map(LedgerTree::getLedgerCode).containsExactly("USD", "EUR");
    }

    static void editSettings(SimulatedMachine machine, Map<String, String> values) {
        ClusterConfig config = machine.getFileConfig();
        machine.setFileConfig(config.withSettings(config.settings().withOverrides(values)));
    }
}
