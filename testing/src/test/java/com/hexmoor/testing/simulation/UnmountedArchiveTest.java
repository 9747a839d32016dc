package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.runtime.Archive.StoreState;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A running cluster cannot tell a volume that is not mounted from a store that was replaced. */
class UnmountedArchiveTest {
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "checkpoint_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "1",
            "id_partition_positions", "512"));
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @Test
    void volumeGetsTheHistoryOfTheTimeInWhichItWasUnmounted() {
        commitTransfers();
        Runnable mountVolume = archive.unmountVolume();
        commitTransfers();
        mountVolume.run();
        commitTransfers();

        new ArchiveCheck(
                        cluster.context,
                        new Supervisor(cluster.context),
                        cluster.context.getCluster().getArchive())
                .requireHistories(new FinalAudit(cluster.context, cluster.workload.getAdmin()).readLog());
        assertThat(cluster.context.getCluster().getMachines())
                .flatMap(machine -> machine.getStatus().warnings())
                .isEmpty();
        assertThat(listLocalSegments()).hasSizeLessThan(3);
    }

    @Test
    void replacedStoreIsFilledButHoldsNoOnlyCopyUntilItIsConfirmed() {
        archive.getObjects().clear();
        archive.setStoreState(StoreState.MISSING);
        commitTransfers();

        assertThat(archive.getObjects().keySet()).anyMatch(key -> key.matches(".*/0{16}-.*[.]segment"));
        assertThat(listLocalSegments()).anyMatch(path -> path.endsWith("0000000000000000.segment"));
        assertThat(cluster.getMachine("sequencer-0").getStatus().warnings())
                .anyMatch(warning -> warning.contains("provisional"));

        archive.setStoreState(StoreState.PERMANENT);
        cluster.context.getScheduler().runFor(10 * SECOND);

        assertThat(listLocalSegments()).noneMatch(path -> path.endsWith("0000000000000000.segment"));
    }

    @Test
    void lossIsReportedOnceTheReplacedStoreIsConfirmed() {
        commitTransfers();
        archive.unmountVolume();
        commitTransfers();
        SimulatedMachine replica = cluster.getMachine("ledger-usd-0");
        assertThat(replica.getStatus().warnings()).noneMatch(warning -> warning.contains("damaged"));

        archive.setStoreState(StoreState.PERMANENT);
        cluster.context.getScheduler().runFor(10 * SECOND);
        assertThat(replica.getStatus().warnings()).anyMatch(warning -> warning.contains("damaged"));
    }

    /** A directory below the bare mount point of one zone cannot be told from an empty store there. */
    @Test
    void storeThatOnlyOneZoneReadsNeverHoldsAnOnlyCopy() {
        var directory = new SimulatedArchive(cluster.context.getRandom().source());
        setStoreOfFirstZone(directory);
        SimulatedMachine sequencer = cluster.getMachine("sequencer-0");
        SequencerElections.electLeader(cluster.context, sequencer);
        commitTransfers();

        assertThat(StoreId.read(directory)).isNotIn(StoreId.NONE, StoreId.read(archive));
        assertThat(listLocalSegments()).anyMatch(path -> path.endsWith("0000000000000000.segment"));
        assertThat(sequencer.getStatus().problems()).anyMatch(problem -> problem.contains("another store id"));
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.getDecidedPosition());

        setStoreOfFirstZone(archive);
        commitTransfers();

        assertThat(listLocalSegments()).noneMatch(path -> path.endsWith("0000000000000000.segment"));
    }

    private void setStoreOfFirstZone(SimulatedArchive store) {
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.zone() == 0)) {
            machine.crash();
            cluster.context.getCluster().setNodeArchive(machine.getConfig().index(), store);
            machine.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(5 * SECOND);
    }

    private void commitTransfers() {
        for (int round = 0; round < 20; round++) {
            cluster.submitTransfers(50);
            cluster.requireFinished(5 * SECOND);
        }
        cluster.context.getScheduler().runFor(15 * SECOND);
    }

    private List<String> listLocalSegments() {
        return cluster.getMachine("ledger-usd-0").getDisk().listPaths().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
    }
}
