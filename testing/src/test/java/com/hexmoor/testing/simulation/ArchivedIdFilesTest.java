package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The replicas return sealed id files to a store that lacks them, or report their loss. */
class ArchivedIdFilesTest {
    private long nextId = 1_000_000;

    @Test
    void emptiedArchiveGetsEveryLocalFileBack() {
        DamageCluster cluster = createCluster("100000000");
        commitOrderedTransfers(cluster, 5200);
        cluster.runFor(20);
        List<String> expectedKeys = listIdKeys(cluster);
        assertThat(expectedKeys).filteredOn(key -> key.endsWith(".partition")).hasSizeGreaterThan(35);
        assertThat(expectedKeys).anyMatch(key -> key.endsWith(".summary"));

        getArchive(cluster).getObjects().clear();
        cluster.runFor(20);

        assertThat(listIdKeys(cluster)).containsAll(expectedKeys);
    }

    @Test
    void filesOfABrieflyProvisionalArchiveReachTheMountedVolume() {
        DamageCluster cluster = createCluster("1");
        commitOrderedTransfers(cluster, 500);
        Runnable mountVolume = getArchive(cluster).unmountVolume();
        getArchive(cluster).createProvisionalStore();
        commitOrderedTransfers(cluster, 500);
        List<String> expectedKeys = listIdKeys(cluster);
        assertThat(expectedKeys).hasSizeGreaterThan(2);

        mountVolume.run();
        commitOrderedTransfers(cluster, 500);
        cluster.runFor(20);

        assertThat(listIdKeys(cluster)).containsAll(expectedKeys);
    }

    @Test
    void scrubReportsEveryLostPartition() {
        DamageCluster cluster = createCluster("1");
        commitOrderedTransfers(cluster, 1500);
        commitOrderedTransfers(cluster, 1500);
        cluster.runFor(20);
        List<String> keys = listIdKeys(cluster).stream()
                .filter(key -> key.endsWith(".partition"))
                .limit(10)
                .toList();
        assertThat(keys).hasSize(10);
        SimulatedMachine replica = cluster.replicas.getFirst();
        assertThat(cluster.findEvents(replica, "archive_object_damaged")).isEmpty();

        for (String key : keys) {
            byte[] intact = getArchive(cluster).getObjects().remove(key);
            cluster.runFor(10);
            assertThat(cluster.findEvents(replica, "archive_object_damaged")).anyMatch(fields -> fields.contains(key));
            getArchive(cluster).getObjects().put(key, intact);
        }
    }

    private void commitOrderedTransfers(DamageCluster cluster, int transferCount) {
        RestoredBackupTest.commitOperations(
                cluster.context,
                cluster.started.workload,
                RestoredBackupTest.createTransfers(transferCount, () -> TransferId.of(nextId++)));
    }

    private static DamageCluster createCluster(String localBytes) {
        return new DamageCluster(Map.of(
                "archive_url",
                "file:/archive",
                "archive_interval_millis",
                "500",
                "history_local_bytes",
                localBytes,
                "history_scrub_pause_millis",
                "5000",
                "id_partition_positions",
                "128"));
    }

    private static SimulatedArchive getArchive(DamageCluster cluster) {
        return cluster.context.getCluster().getArchive();
    }

    private static List<String> listIdKeys(DamageCluster cluster) {
        return getArchive(cluster).getObjects().keySet().stream()
                .filter(key -> key.startsWith("ledgers/USD/ids/"))
                .toList();
    }
}
