package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.ledger.history.ArchivingReplicas.RECORDS_PER_SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The proposer has crashed after uploading a root, whose hashes are valid whatever its objects contain. */
class ForgedProposalTest {
    private final ArchivingReplicas replicas = new ArchivingReplicas(1, Map.of());
    private final SimulatedArchive store = replicas.cluster.getArchive();
    private LedgerTree proposal;

    @BeforeEach
    void uploadProposal() {
        store.setFull(true);
        replicas.appendToAll(RECORDS_PER_SEGMENT + 20);
        replicas.runFor(5);
        replicas.machines.get(1).crash();
        replicas.machines.get(2).crash();
        store.setFull(false);
        replicas.runFor(10);
        replicas.machines.get(0).crash();
        proposal = replicas.findNewestTree();
    }

    @Test
    void otherValidMarksAreAccepted() {
        assertThat(isCommitted(createSegmentEntry(new LogCursor(11, ~11)))).isTrue();
    }

    @Test
    void markWithAWrongInputHashIsRejected() {
        assertThat(isCommitted(createSegmentEntry(new LogCursor(11, ~11, 4711))))
                .isFalse();
    }

    @Test
    void markWithAnotherChecksumIsRejected() {
        assertThat(isCommitted(createSegmentEntry(new LogCursor(12, 4711)))).isFalse();
    }

    @Test
    void markAfterItsSegmentIsRejected() {
        assertThat(isCommitted(createSegmentEntry(new LogCursor(RECORDS_PER_SEGMENT + 1, 0))))
                .isFalse();
    }

    @Test
    void snapshotFromWhichNoReplicaCanStartIsRejected() {
        ObjectRef file = Reconciler.storeObject(
                store, hash -> new ObjectKeys("USD").formatSnapshotKey(10, "checkpoints-1.full", hash), new byte[100]);
        var manifest = new SnapshotManifest(
                10,
                10,
                10,
                0,
                List.of(new SnapshotManifest.FileEntry(ReplicaPart.CHECKPOINTS, "0000000000000001.full", 100, false)));
        var entry = new TreeEntry(
                EntryKind.SNAPSHOT, 10, "", 0, 10, 0, manifest.toProto().toByteString(), List.of(file));

        assertThat(isCommitted(entry)).isFalse();
    }

    private TreeEntry createSegmentEntry(LogCursor mark) {
        var marks = new MarkList();
        marks.add(mark);
        var payload = new ByteWriter();
        marks.encode(0, Long.MAX_VALUE, payload);
        ObjectRef marksObject = Reconciler.storeObject(
                store,
                hash -> new ObjectKeys("USD").formatSegmentKey(0, hash, HistoryFormat.MARKS_SUFFIX),
                HistoryFormat.encodeBlock(0, payload));
        TreeEntry segment = proposal.findEntry(EntryKind.SEGMENT, 0);
        return new TreeEntry(
                EntryKind.SEGMENT,
                0,
                "",
                segment.afterPosition(),
                segment.lastPosition(),
                segment.timeMillis(),
                segment.metadata(),
                List.of(segment.objects().getFirst(), marksObject));
    }

    /** Returns whether replica 1 accepts the proposal with entry. It must log a rejection. */
    private boolean isCommitted(TreeEntry entry) {
        LedgerTree forged = proposal.toBuilder()
                .put(entry)
                .build(proposal.getEnd(), ScriptedLeader.BRANCH, LedgerTree.createEmpty("USD"));
        forged.streamNodes().forEach(node -> LedgerTree.storeNode(store, node, forged.readNode(node)));
        int proposer = replicas.machines.getFirst().getConfig().index();
        replicas.leader.onReport(
                0,
                proposer,
                new RootReport(forged.getRoot(), null, forged.getEnd().position(), proposer, StoreId.read(store)));
        replicas.startReplica(1);
        replicas.runFor(10);

        boolean isCommitted =
                forged.getRoot().equals(replicas.leader.getRoots(0).root());
        assertThat(replicas.cluster.getLogEvents().stream()
                        .anyMatch(event -> event.name().equals("archive_conflict")))
                .isEqualTo(!isCommitted);
        return isCommitted;
    }
}
