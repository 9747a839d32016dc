package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.schema.LedgerRoot;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the objects that a restored cluster inherits to its own store. The cluster may be running. */
public final class HistoryCopy {
    private HistoryCopy() {}

    /** Returns the keys of the segments, id files and trees that stay lost. openStore is as in {@link Backup#readHead}. */
    public static List<String> copyInheritedObjects(
            Archive target, Function<String, Archive> openStore, ItemMapper mapper) {
        // Each ledger reads the head again, because a running cluster deletes the nodes of old trees.
        return IntStream.range(0, Backup.readHead(target, openStore).manifest().getRootsCount())
                .mapToObj(ledger -> copyLedger(Backup.readHead(target, openStore), ledger, mapper))
                .flatMap(List::stream)
                .toList();
    }

    /** Tells the cluster of target that it needs no other store. */
    public static void recordCompletion(Archive target) {
        ChecksummedObjects.writeAndVerify(target, RestoreOrigins.COMPLETION_KEY, new ByteWriter().writeBoolean(true));
    }

    private static List<String> copyLedger(Backup restored, int ledger, ItemMapper mapper) {
        LedgerRoot root = restored.manifest().getRoots(ledger);
        if (!root.hasRoot()) {
            return List.of();
        }
        var reader = new ObjectReader(restored.stores());
        var lostKeys = new ArrayList<String>();
        // The replicas merge a lost tree when it returns, so its objects must be copied although the head lacks them.
        for (LedgerTree tree = LedgerSource.loadWholeTree(root, reader);
                tree != null;
                tree = loadLostTree(restored, tree, lostKeys)) {
            lostKeys.addAll(copyTree(restored, ledger, tree, reader, mapper));
        }
        return lostKeys;
    }

    /** Returns null if tree replaces no lost tree, or if that is still lost, in which case lostKeys gets its root's key. */
    private static @Nullable LedgerTree loadLostTree(Backup restored, LedgerTree tree, List<String> lostKeys) {
        ObjectRef lostRoot = tree.findLostRoot();
        if (lostRoot == null) {
            return null;
        }
        try {
            LedgerTree lost = LedgerTree.load(lostRoot, new ObjectReader(restored.stores())::readAll);
            lost.streamNodes().forEach(lost::readNode);
            new Reconciler(
                            restored.stores().getFirst(),
                            restored.stores().stream()
                                    .skip(1)
                                    .map(ObjectSource::ofStore)
                                    .toList())
                    .reconcileObjects(lost.streamNodes().toList());
            return lost;
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            lostKeys.add(lostRoot.key());
            return null;
        }
    }

    private static List<String> copyTree(
            Backup restored, int ledger, LedgerTree tree, ObjectReader reader, ItemMapper mapper) {
        Set<ObjectRef> unreadableRefs = ConcurrentHashMap.newKeySet();
        List<ObjectSource> sources = Stream.concat(
                        restored.stores().stream().skip(1).map(store -> createSource(store, unreadableRefs)),
                        Stream.of(new RebuiltIdFiles(LedgerSource.ofTree(ledger, tree, reader))))
                .toList();
        var reconciler = new Reconciler(restored.stores().getFirst(), sources);
        List<TreeEntry> entries = Stream.of(EntryKind.ID_FILE, EntryKind.SEGMENT, EntryKind.CHECKPOINT)
                .flatMap(tree::streamEntries)
                .filter(entry ->
                        entry.lastPosition() <= restored.manifest().getOrigin().getPosition())
                .toList();
        return mapper.mapItems(entries, entry -> copyEntry(entry, reconciler, unreadableRefs)).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns a source that adds to unreadableRefs each object that store has, but fails to read. */
    private static ObjectSource createSource(Archive store, Set<ObjectRef> unreadableRefs) {
        ObjectSource source = ObjectSource.ofStore(store);
        return (ref, consumer) -> {
            try {
                return source.offerCopy(ref, consumer);
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                if (store.getSize(ref.key()) == Math.min(ref.size(), store.getMaxObjectBytes())) {
                    unreadableRefs.add(ref);
                }
                throw failure;
            }
        };
    }

    /**
     * Returns the key of a lost segment or id file. Readers tolerate the loss of marks, summaries and checkpoints, so their keys are
     * returned only if they are in unreadableRefs, and may therefore be intact.
     */
    private static List<String> copyEntry(TreeEntry entry, Reconciler reconciler, Set<ObjectRef> unreadableRefs) {
        ObjectRef first = entry.objects().getFirst();
        return reconciler.reconcileObjects(entry.objects()).stream()
                .filter(ref -> (ref.equals(first) && entry.kind().isPermanent()) || unreadableRefs.contains(ref))
                .map(ObjectRef::key)
                .toList();
    }
}
