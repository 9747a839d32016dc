package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeChanges;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a committed tree the replica's own. Its method blocks, and throws ArchiveException; calls must not overlap. */
final class TreeAdopter {
    /** Deleting unused node files lists all of them, so it is repeated after one adoption for each this many nodes. */
    private static final int NODES_PER_ADOPTION = 64;

    /** @param conflict an archived entry of this replica that tree contradicts, in which case it was not adopted */
    record Adoption(
            LedgerTree tree,
            long segmentCount,
            long checkpointPosition,
            long snapshotPosition,
            @Nullable TreeKey conflict) {
        Adoption(LedgerTree tree, @Nullable TreeKey conflict) {
            this(
                    tree,
                    tree.getSegmentCount(),
                    tree.getLastPosition(EntryKind.CHECKPOINT),
                    tree.getLastPosition(EntryKind.SNAPSHOT),
                    conflict);
        }
    }

    private final LedgerObjects objects;
    private int adoptionsUntilCleanup;

    TreeAdopter(LedgerObjects objects) {
        this.objects = objects;
    }

    /** Returns no value if a node of the tree is neither local nor in the permanent store of the manifest. */
    Optional<Adoption> tryAdoption(LedgerRoots roots) {
        try {
            return Optional.of(adoptRoot(roots.root()));
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            roots.verifyStore(objects.getStore());
            if (objects.getStore().getStoreState() != Archive.StoreState.PERMANENT) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** root is null if the ledger has no committed tree. */
    private Adoption adoptRoot(@Nullable ObjectRef root) {
        LedgerTree current = objects.getTree();
        if (root == null) {
            return new Adoption(LedgerTree.createEmpty(current.getLedgerCode()), null);
        }
        LedgerTree committed = objects.loadTree(root);
        objects.getLocalTree().writeNodes(current, committed);
        // The replica may have deleted the files of these entries, so it keeps them until a committed tree has them.
        List<TreeEntry> retained = Stream.concat(Stream.of(current), streamRecoveredTrees(committed))
                .flatMap(earlier -> TreeChanges.listDroppedEntries(earlier, committed).stream())
                .toList();
        TreeBuilder builder = committed.toBuilder();
        for (TreeEntry entry : retained) {
            if (committed.findEntry(entry.getKey()) != null) {
                return new Adoption(committed, entry.getKey());
            }
            builder.put(entry);
        }
        objects.replaceTree(
                retained.isEmpty() ? committed : builder.build(committed.getEnd(), committed.getBranch(), committed));
        if (--adoptionsUntilCleanup < 0) {
            // A reader may still use the previous tree.
            Stream<ObjectRef> keptNodes =
                    Stream.of(current, committed, objects.getTree()).flatMap(LedgerTree::streamNodes);
            adoptionsUntilCleanup = objects.getLocalTree().deleteNodesExcept(keptNodes) / NODES_PER_ADOPTION;
        }
        return new Adoption(committed, null);
    }

    /** Returns the lost ancestors of tree whose nodes are in a store again. */
    private Stream<LedgerTree> streamRecoveredTrees(LedgerTree tree) {
        return Stream.iterate(loadLostTree(tree), Optional::isPresent, found -> found.flatMap(this::loadLostTree))
                .flatMap(Optional::stream);
    }

    private Optional<LedgerTree> loadLostTree(LedgerTree tree) {
        try {
            Optional<LedgerTree> lost = Optional.ofNullable(tree.findLostRoot()).map(objects::loadTree);
            lost.ifPresent(loaded -> loaded.streamNodes().forEach(loaded::readNode));
            return lost;
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return Optional.empty();
        }
    }
}
