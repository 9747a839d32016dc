package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeGarbage;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Every copy of the nodes of USD's tree is lost, after the replicas have deleted segments. */
class LostTreeTest {
    private static final String NODE_KEY = "ledgers/USD/(roots|tree)/.*";

    private final DamageCluster cluster = new DamageCluster(Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "500",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "256",
            "common_checkpoint_positions",
            "256"));
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();
    private final Map<String, byte[]> lostNodes = new TreeMap<>();
    private long nextId = 1_000_000;

    @Test
    void laterHistoryIsArchivedAndRestorable() {
        commitTransfers(2000);
        long lostSegmentCount = loadTree().getSegmentCount();
        String rootKey = loadTree().getRoot().key();
        loseTree();
        commitTransfers(2500);

        assertThat(loadTree().findEntry(EntryKind.SEGMENT, 0)).isNull();
        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(cluster.started.getDecidedPosition());
        for (SimulatedMachine replica : cluster.replicas) {
            assertThat(hasSegment(replica, lostSegmentCount)).isFalse();
            assertThat(cluster.findEvents(replica, "archive_object_damaged"))
                    .anyMatch(fields -> fields.contains(rootKey));
        }
        var replies = new ArrayList<Reply>();
        cluster.started.workload.getAdmin().sendRequest(new Request.ReadLog(1, 100), replies::add);
        cluster.runFor(20);
        assertThat(replies).singleElement().isInstanceOf(Reply.Failure.class);
    }

    @Test
    void nodesThatReturnOneAtATimeCloseTheGap() {
        commitTransfers(4000);
        assertThat(loadTree().streamNodes()).hasSizeGreaterThan(1);
        loseTree();
        commitTransfers(500);
        assertThat(loadTree().findLostRoot()).isNotNull();

        // Garbage is collected in between.
        lostNodes.forEach((key, content) -> {
            if (key.contains("/tree/")) {
                store.getObjects().put(key, content);
            }
        });
        commitTransfers(100);
        cluster.runFor(60);
        lostNodes.forEach((key, content) -> {
            if (key.contains("/roots/")) {
                store.getObjects().put(key, content);
            }
        });
        cluster.runFor(10);

        assertThat(loadTree().findLostRoot()).isNull();
        new ArchiveCheck(cluster.context, new Supervisor(cluster.context), store)
                .requireHistories(new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).auditCluster());
    }

    @Test
    void segmentsThatOneReplicaHasKeptCloseTheGap() {
        SimulatedMachine keeper = cluster.replicas.getFirst();
        ArchivedConfigurationTest.editSettings(keeper, Map.of("history_local_bytes", "1000000000"));
        cluster.restartMachine(keeper, _ -> {});
        commitTransfers(2000);
        assertThat(cluster.replicas).map(replica -> hasSegment(replica, 0)).containsExactly(true, false, false);
        loseTree();
        commitTransfers(1500);

        assertThat(loadTree().findLostRoot()).isNull();
        new ArchiveCheck(cluster.context, new Supervisor(cluster.context), store)
                .requireHistories(new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog());
    }

    @Test
    void delayedDeletionsOfTheLostTreeSpareItsSuccessor() {
        commitTransfers(2020);
        LedgerTree oldTree = loadTree();
        // A replica's memory limits its tails, so the successor divides the same records into several.
        cluster.replicas.forEach(replica -> replica.setMemoryBytes(256 << 10));
        loseTree();
        assertThat(loadTree().streamEntries(EntryKind.TAIL)).hasSizeGreaterThan(1);

        TreeGarbage.findGarbage(store, oldTree).forEach(store::delete);

        assertThat(store.getObjects().keySet())
                .containsAll(loadTree().streamObjects().map(ObjectRef::key).toList());
    }

    private void loseTree() {
        cluster.replicas.forEach(SimulatedMachine::crash);
        store.getObjects().forEach((key, content) -> {
            if (key.matches(NODE_KEY)) {
                lostNodes.put(key, content);
            }
        });
        store.getObjects().keySet().removeAll(lostNodes.keySet());
        for (SimulatedMachine replica : cluster.replicas) {
            replica.getDisk().listPaths().stream()
                    .filter(path -> path.endsWith(".node"))
                    .toList()
                    .forEach(replica.getDisk()::loseFile);
            replica.start(NodeFactory::createNode);
        }
        cluster.runFor(10);
    }

    private void commitTransfers(int transferCount) {
        RestoredBackupTest.commitOperations(
                cluster.context,
                cluster.started.workload,
                RestoredBackupTest.createTransfers(transferCount, () -> TransferId.of(nextId++)));
        cluster.runFor(10);
    }

    private LedgerTree loadTree() {
        return SimulatedRestores.loadTree(store, 0);
    }

    private static boolean hasSegment(SimulatedMachine replica, long number) {
        return replica.getDisk().listPaths().stream()
                .anyMatch(path -> path.endsWith("%016x.segment".formatted(number)));
    }
}
