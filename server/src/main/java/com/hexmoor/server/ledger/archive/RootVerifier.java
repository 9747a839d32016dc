package com.hexmoor.server.ledger.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeChanges;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeGarbage;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares another zone's proposal with this replica's own computation. Methods block, and throw ArchiveException. */
final class RootVerifier {
    enum Verdict {
        ACCEPTED,
        /** This replica has no computation of its own for a part of the proposal. */
        UNKNOWN,
        REJECTED
    }

    /** @param cause empty if the proposal is accepted */
    record Result(Verdict verdict, String cause) {}

    private final ArchiveContext context;
    private final LedgerObjects objects;
    private final @Nullable ArchivedIdFiles idFiles;

    RootVerifier(ArchiveContext context, @Nullable ArchivedIdFiles idFiles) {
        this.context = context;
        this.idFiles = idFiles;
        objects = context.objects;
    }

    /** Every record through the candidate's end must be decided. checkpointMetadata is this replica's, by position. */
    Result verifyRoot(
            HistoryScanner scanner,
            LedgerRoots roots,
            LedgerTree parent,
            RootReport candidate,
            Map<Long, ByteString> checkpointMetadata) {

        if (roots.verifyStore(objects.getStore()) != candidate.storeId()) {
            return new Result(Verdict.UNKNOWN, "it was uploaded to another store");
        }
        // The proposal's new nodes have no local files, so they are read from the store.
        LedgerTree tree = objects.loadTree(candidate.root());
        List<TreeEntry> added = TreeChanges.listAddedEntries(parent, tree);
        if (tree.getBranch() != roots.branchId()) {
            return new Result(Verdict.UNKNOWN, "it was proposed in another branch");
        }
        if (tree.getEnd().position() != candidate.endPosition() || !isValidSuccessor(parent, tree, added)) {
            return new Result(Verdict.REJECTED, "it is not a successor of the committed root");
        }
        for (TreeEntry entry : added) {
            if ((entry.kind() == EntryKind.SEGMENT && entry.lastPosition() > scanner.getSealedPosition())
                    || (entry.kind() == EntryKind.CHECKPOINT && !checkpointMetadata.containsKey(entry.ordinal()))) {
                return new Result(Verdict.UNKNOWN, "this replica has not computed entry=" + entry.getKey());
            }
        }
        for (TreeEntry entry : added) {
            if ((entry.kind() == EntryKind.CHECKPOINT || entry.kind() == EntryKind.SNAPSHOT) && !isPresent(entry)) {
                return new Result(Verdict.UNKNOWN, "the store lacks an object of entry=" + entry.getKey());
            }
            Verdict verdict = verifyEntry(scanner, entry, checkpointMetadata);
            if (verdict != Verdict.ACCEPTED) {
                return new Result(verdict, "entry=" + entry.getKey() + " differs from this replica's");
            }
        }
        objects.getLocalTree().writeNodes(parent, tree);
        return new Result(Verdict.ACCEPTED, "");
    }

    /** Returns whether tree keeps the parent's only copies, adds no garbage, and has an object for every position through its end. */
    static boolean isValidSuccessor(LedgerTree parent, LedgerTree tree, List<TreeEntry> added) {
        return tree.getLedgerCode().equals(parent.getLedgerCode())
                && Objects.equals(tree.getParent(), parent.findRootHash())
                && TreeGarbage.keepsEpochs(parent, tree)
                && added.stream().allMatch(entry -> TreeGarbage.isAddable(parent, entry))
                && TreeChanges.listDroppedEntries(parent, tree).isEmpty()
                && isContiguous(parent, tree);
    }

    /** Only a tree that names a lost root may lack segments. */
    private static boolean isContiguous(LedgerTree parent, LedgerTree tree) {
        ObjectRef lostRoot = parent.findLostRoot();
        if (tree.findLostRoot() == null) {
            return lostRoot == null
                    ? tree.isContiguous(parent.getSegmentCount(), parent.getLastPosition(EntryKind.SEGMENT))
                    : tree.coversLostRoot(lostRoot);
        }
        long tailsStart = tree.streamEntries(EntryKind.TAIL)
                .findFirst()
                .map(TreeEntry::afterPosition)
                .orElse(tree.getEnd().position());
        return Objects.equals(lostRoot, tree.findLostRoot())
                && tree.isContiguous(
                        tree.getSegmentCount(), Math.max(tailsStart, tree.getLastPosition(EntryKind.SEGMENT)));
    }

    private Verdict verifyEntry(HistoryScanner scanner, TreeEntry entry, Map<Long, ByteString> checkpointMetadata) {
        return switch (entry.kind()) {
            case SEGMENT -> toVerdict(context.segments.verifyEntry(scanner, entry));
            case TAIL ->
                toVerdict(Reconciler.storeIfEqual(
                        objects.getStore(), entry.objects().getFirst(), TailObjects.encodeTail(scanner, entry)));
            // Only a replica whose own index names that hash reads the file.
            case ID_FILE -> toVerdict(idFiles != null && idFiles.isConsistent(entry));
            // Its readers compute the hash of the accounts again.
            case CHECKPOINT -> toVerdict(entry.metadata().equals(checkpointMetadata.get(entry.ordinal())));
            case SNAPSHOT -> verifySnapshot(scanner, entry);
        };
    }

    private static Verdict toVerdict(boolean isAccepted) {
        return isAccepted ? Verdict.ACCEPTED : Verdict.REJECTED;
    }

    /** Two copies have certified the snapshot's checkpoint, but only the proposer has computed the later records. */
    private Verdict verifySnapshot(HistoryScanner scanner, TreeEntry entry) {
        try {
            var snapshot = new ArchivedSnapshot(entry, new ObjectReader(List.of(objects.getStore())));
            snapshot.verifyFiles();
            return snapshot.compareRecentRecords(scanner) ? Verdict.ACCEPTED : Verdict.UNKNOWN;
        } catch (CorruptDataException | MalformedDataException damage) {
            return Verdict.REJECTED;
        }
    }

    private boolean isPresent(TreeEntry entry) {
        return entry.objects().stream().allMatch(ref -> Reconciler.isPresent(objects.getStore(), ref));
    }
}
