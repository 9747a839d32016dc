package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.backup.RestoreLimit;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ProposedRoots;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that only a proposed root leads to are lost. A restore passes them, or names them and needs consent. */
class LostProposalTest {
    private static final Map<String, byte[]> OBJECTS = new TreeMap<>();
    private static long lastPosition;

    private final SimulatedArchive archive = new SimulatedArchive(new SplittableRandom(1));
    private LedgerTree committed = LedgerTree.createEmpty("USD");
    private LedgerTree proposal = committed;

    @BeforeAll
    static void uploadAfterLastManifest() {
        var cluster = new DamageCluster(1, RestoredBackupTest.SETTINGS);
        SimulatedArchive store = cluster.context.getCluster().getArchive();
        cluster.commitTransfers("USD", 10);
        store.setFailureProbability(1);
        cluster.commitTransfers("USD", 6000);
        lastPosition = cluster.started.getDecidedPosition();
        cluster.context.findMachines(node -> node.role() != Role.STANDBY).forEach(SimulatedMachine::crash);
        store.setFailureProbability(0);
        cluster.runFor(30);
        OBJECTS.putAll(store.getObjects());
    }

    @BeforeEach
    void loadProposal() {
        archive.getObjects().putAll(OBJECTS);
        committed = SimulatedRestores.loadTree(archive, 0);
        long branchId = SimulatedRestores.readBackup(archive).manifest().getBranchId();
        proposal = ProposedRoots.findDescendants(archive, committed, Set.of(branchId), (cause, _) -> fail(cause))
                .getLast();
        replaceProposals(proposal.toBuilder(), proposal.getEnd());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRootIsReadFromItsCopy(boolean isMissing) {
        archive.getObjects().compute(proposal.getRoot().key(), (_, _) -> isMissing ? null : new byte[9]);

        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(lastPosition);
    }

    @Test
    void rootWithoutAnIntactCopyNeedsConsentUnlessTheLimitPrecedesIt() {
        String key = proposal.getRoot().key();
        List.of(key, key + ".copy").forEach(name -> archive.getObjects().put(name, new byte[9]));

        long position = requireConsent(key);

        assertThat(restoreBackup(false, new RestoreLimit(position, Long.MAX_VALUE)))
                .isEqualTo(position);
    }

    @Test
    void rootWhoseReadsFailNeedsConsent() {
        String key = proposal.getRoot().key();
        archive.setReadListener(readKey -> {
            if (readKey.startsWith(key)) {
                throw new ArchiveException(
                        ArchiveException.Kind.MISSING, readKey, new IOException("Input/output error"));
            }
        });

        requireConsent(key);
    }

    @Test
    void damagedRootThatHidesNothingNeedsNoConsent() {
        LedgerTree sibling = proposal.toBuilder().build(proposal.getEnd(), proposal.getBranch(), committed);
        archive.getObjects().put(sibling.getRoot().key(), new byte[9]);

        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(lastPosition);
    }

    @Test
    void missingParentNeedsConsent() {
        LedgerTree child = proposal.toBuilder().build(proposal.getEnd(), proposal.getBranch(), proposal);
        child.writeNodes(archive);
        deleteBothCopies(proposal.getRoot());

        requireConsent(child.getRoot().key());
    }

    @Test
    void lostMarksOfTheLastSegmentNeedConsent() {
        TreeEntry last = endProposalAtSegment();
        long intactPosition = SimulatedRestores.findPosition(archive);
        String key = Objects.requireNonNull(last.findObject(".marks")).key();
        archive.delete(key);

        assertThat(requireConsent(key)).isBetween(intactPosition - 300, intactPosition - 1);
    }

    @Test
    void lostNodeOfAProposalThatEndsAtASegmentNeedsConsent() {
        endProposalAtSegment();
        List<ObjectRef> nodes = proposal.streamNodes().skip(1).toList();
        assertThat(nodes).isNotEmpty();
        nodes.forEach(this::deleteBothCopies);

        requireConsent("ledgers/USD/tree/");
    }

    @Test
    void lastSegmentWithoutAMarkEndsTheRestoreAtAnEarlierMark() {
        TreeEntry last = endProposalAtSegment();
        var block = new ByteWriter();
        ChecksummedBlock.begin(block);
        ChecksummedBlock.seal(block.writeVarint(0), 0, 0);
        ObjectRef marks = ObjectRef.compute("ledgers/USD/history/empty.marks", block.toByteArray());
        archive.getObjects().put(marks.key(), block.toByteArray());
        var entry = new TreeEntry(
                EntryKind.SEGMENT,
                last.ordinal(),
                "",
                last.afterPosition(),
                last.lastPosition(),
                last.timeMillis(),
                last.metadata(),
                List.of(last.objects().getFirst(), marks));
        replaceProposals(proposal.toBuilder().put(entry), proposal.getEnd());

        assertThat(SimulatedRestores.findPosition(archive)).isBetween(last.afterPosition() - 300, last.afterPosition());
    }

    /** Leaves the proposal of a replica with a backlog, and returns its last segment. */
    private TreeEntry endProposalAtSegment() {
        TreeEntry last = Objects.requireNonNull(proposal.findLast(EntryKind.SEGMENT));
        TreeBuilder builder = proposal.toBuilder();
        proposal.streamEntries(EntryKind.TAIL).forEach(builder::remove);
        replaceProposals(builder, new LogCursor(last.lastPosition(), 0));
        return last;
    }

    private void replaceProposals(TreeBuilder builder, LogCursor end) {
        proposal = builder.build(end, proposal.getBranch(), committed);
        archive.getObjects()
                .keySet()
                .removeIf(key -> key.startsWith("ledgers/USD/roots/")
                        && !key.startsWith(committed.getRoot().key()));
        proposal.writeNodes(archive);
    }

    private void deleteBothCopies(ObjectRef node) {
        archive.getObjects().keySet().removeIf(key -> key.startsWith(node.key()));
    }

    /** Returns the position that a restore reaches with consent. */
    private long requireConsent(String expectedKey) {
        assertThatThrownBy(() -> SimulatedRestores.findPosition(archive))
                .hasMessageContainingAll(expectedKey, "--accept-data-loss");
        long position = restoreBackup(true, RestoreLimit.LATEST);
        assertThat(position).isBetween(committed.getEnd().position(), lastPosition - 1);
        return position;
    }

    private long restoreBackup(boolean acceptsDataLoss, RestoreLimit limit) {
        return Restore.copyStartObjects(
                        SimulatedRestores.readBackup(archive),
                        new SimulatedArchive(new SplittableRandom(1)),
                        SimulatedRestores.createOptions(acceptsDataLoss, false, limit, 4096))
                .position();
    }
}
