package com.hexmoor.server.ledger.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeChanges;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeGarbage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
        if (!context.segments.isIndependentFrom(parent.getSegmentCount())) {
            return new Result(Verdict.UNKNOWN, "this replica's records are a sibling's copy");
        }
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
            if (!verifyEntry(scanner, entry, checkpointMetadata)) {
                return new Result(Verdict.REJECTED, "entry=" + entry.getKey() + " differs from this replica's");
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

    private static boolean isContiguous(LedgerTree parent, LedgerTree tree) {
        long position = parent.getLastPosition(EntryKind.SEGMENT);
        for (TreeEntry entry : Stream.concat(
                        tree.streamEntries(EntryKind.SEGMENT, parent.getSegmentCount()),
                        tree.streamEntries(EntryKind.TAIL))
                .toList()) {
            if (entry.afterPosition() > position) {
                return false;
            }
            position = Math.max(position, entry.lastPosition());
        }
        return position == tree.getEnd().position();
    }

    private boolean verifyEntry(HistoryScanner scanner, TreeEntry entry, Map<Long, ByteString> checkpointMetadata) {
        return switch (entry.kind()) {
            case SEGMENT -> context.segments.verifyEntry(scanner, entry);
            case TAIL ->
                Reconciler.storeIfEqual(
                        objects.getStore(), entry.objects().getFirst(), TailObjects.encodeTail(scanner, entry));
            // Only a replica whose own index names that hash reads the file.
            case ID_FILE -> idFiles != null && idFiles.isConsistent(entry);
            // Their readers compute the hash of the accounts again. A snapshot's was certified with its checkpoint.
            case CHECKPOINT -> entry.metadata().equals(checkpointMetadata.get(entry.ordinal()));
            case SNAPSHOT -> true;
        };
    }

    private boolean isPresent(TreeEntry entry) {
        return entry.objects().stream().allMatch(ref -> Reconciler.isPresent(objects.getStore(), ref));
    }
}
