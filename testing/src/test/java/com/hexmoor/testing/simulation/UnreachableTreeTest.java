package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only paused replicas have the nodes of the committed tree, so the third takes that tree for lost. */
class UnreachableTreeTest {
    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url", "file:/archive", "archive_interval_millis", "500", "common_checkpoint_positions", "256"));
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();
    private final SimulatedMachine proposer = cluster.replicas.getFirst();
    private final List<SimulatedMachine> siblings = cluster.replicas.subList(1, 3);

    @Test
    void replicasThatHaveTheTreeRejectItsReplacement() {
        cluster.commitTransfers("USD", 1000);
        List<TreeEntry> expected = listCheckpoints();
        assertThat(expected).isNotEmpty();
        siblings.forEach(SimulatedMachine::pause);
        store.getObjects().keySet().removeIf(key -> key.matches("ledgers/USD/(roots|tree)/.*"));
        cluster.restartMachine(
                proposer,
                disk -> disk.listPaths().stream()
                        .filter(path -> path.endsWith(".node") || path.endsWith("/root"))
                        .toList()
                        .forEach(disk::loseFile));
        cluster.runFor(10);
        assertThat(cluster.findEvents(proposer, "archive_tree_lost")).isNotEmpty();

        siblings.forEach(SimulatedMachine::resume);
        cluster.commitTransfers("USD", 100);

        assertThat(siblings)
                .anyMatch(machine ->
                        !cluster.findEvents(machine, "archive_conflict").isEmpty());
        new ArchiveCheck(cluster.context, new Supervisor(cluster.context), store)
                .requireHistories(new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).auditCluster());
        assertThat(listCheckpoints()).containsAll(expected);
    }

    private List<TreeEntry> listCheckpoints() {
        return SimulatedRestores.loadTree(store, 0)
                .streamEntries(EntryKind.CHECKPOINT)
                .toList();
    }
}
