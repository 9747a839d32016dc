package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the store hold parts of the replica's tree, from local files and previous stores. Methods block. */
final class TreeReconciler {
    private static final int MAX_STEP_ENTRIES = 32;
    private static final long MAX_STEP_BYTES = 8 << 20;

    /**
     * The arguments of a step.
     *
     * @param readsContent whether to read each object, rather than to check only its size
     * @param decidedPosition the replica can encode the tails through this position
     */
    record Request(LedgerRoots roots, List<Archive> previousStores, boolean readsContent, long decidedPosition) {}

    /**
     * @param storeId the id that the store had before and after the step, or {@link StoreId#NONE} if a mount has replaced it
     * @param isPermanent false if the store is provisional. It then lacks objects that an unmounted volume may have.
     * @param nextKey where the next step starts, or null after the last entry
     * @param lostKeys the segments and id files of which no source has a copy
     * @param failures the causes for which other objects were skipped, so that a later step must repeat them
     */
    record Step(
            long storeId,
            boolean isPermanent,
            @Nullable TreeKey nextKey,
            long byteCount,
            List<String> lostKeys,
            List<String> failures) {
        /** For the node thread. */
        void reportProblems(ArchiveContext context) {
            if (isPermanent) {
                lostKeys.forEach(context::reportDamagedObject);
            }
            failures.forEach(cause -> context.reportFailure("archive_failed", cause));
        }
    }

    private final ArchiveContext context;
    private final LedgerObjects objects;
    /** The replica has deleted later files only after reading their objects from the current store. */
    private final long initialEndPosition;

    private final long restoredPosition;
    private final @Nullable ArchivedIdFiles idFiles;

    TreeReconciler(ArchiveContext context, @Nullable ArchivedIdFiles idFiles) {
        this.context = context;
        this.idFiles = idFiles;
        objects = context.objects;
        restoredPosition = context.runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
        initialEndPosition = context.history.getEndPosition();
    }

    /** Reconciles some entries at the start of range. */
    Step reconcileEntries(HistoryScanner scanner, Request request, EntryRange range) {
        TreeKey fromKey = range.fromKey();
        long storeId = request.roots.verifyStore(objects.getStore());
        LedgerTree tree = objects.getTree();
        var lostKeys = new ArrayList<String>();
        var failures = new ArrayList<String>();
        Consumer<ObjectRef> onNode = request.readsContent ? node -> reconcileNode(tree, node) : _ -> {};
        Iterator<TreeEntry> entries = tree.streamEntries(fromKey, onNode)
                .takeWhile(entry -> entry.kind() == fromKey.kind() && entry.ordinal() < range.toOrdinal())
                .iterator();
        long byteCount = 0;
        TreeKey nextKey = null;
        for (int count = 0; entries.hasNext(); count++) {
            TreeEntry entry = entries.next();
            if (count == MAX_STEP_ENTRIES || (request.readsContent && byteCount >= MAX_STEP_BYTES)) {
                nextKey = entry.getKey();
                break;
            }
            var reconciler = new Reconciler(
                    objects.getStore(),
                    Stream.concat(
                                    Stream.of(createLocalSource(scanner, entry, request.decidedPosition)),
                                    request.previousStores.stream().map(ObjectSource::ofStore))
                            .toList());
            for (ObjectRef ref : entry.objects()) {
                // Everything else can be derived from the segments, or is a file that a sibling still has.
                boolean isRequired = entry.kind().isPermanent()
                        && entry.lastPosition() <= scanner.getLocalPosition()
                        && ref.equals(entry.objects().getFirst())
                        && !awaitsRestoreCopy(request, entry);
                byteCount += ref.size();
                try {
                    Reconciler.Result result =
                            request.readsContent ? reconciler.reconcileObject(ref) : reconciler.reconcileIfAbsent(ref);
                    if (result == Reconciler.Result.LOST && isRequired) {
                        lostKeys.add(ref.key());
                    }
                } catch (ArchiveException | HistoryUnavailableException failure) {
                    // An unavailable source must not keep the later objects from their repair, but an unavailable
                    // target ends the step.
                    request.roots.verifyStore(objects.getStore());
                    failures.add(String.valueOf(failure.getMessage()));
                    if (isRequired
                            && entry.afterPosition() >= initialEndPosition
                            && objects.getStore().getSize(ref.key()) == Archive.ABSENT) {
                        lostKeys.add(ref.key());
                    }
                }
            }
        }
        boolean isPermanent = objects.getStore().getStoreState() == Archive.StoreState.PERMANENT;
        return request.roots.verifyStore(objects.getStore()) == storeId
                ? new Step(storeId, isPermanent, nextKey, byteCount, lostKeys, failures)
                : new Step(StoreId.NONE, false, fromKey, byteCount, List.of(), List.of());
    }

    /** Repairs the local file and the object of a node from each other, or from a previous store. */
    void reconcileNode(LedgerTree tree, ObjectRef node) {
        objects.getLocalTree().repairNode(tree, node);
        LedgerTree.storeNode(objects.getStore(), node, tree.readNode(node));
    }

    /** Reads one of the tails that the replica can encode, and repairs it. sample selects it. */
    void reconcileTail(HistoryScanner scanner, long decidedPosition, int sample) {
        List<TreeEntry> tails = objects.getTree().streamEntries(EntryKind.TAIL).toList();
        if (!tails.isEmpty()) {
            TreeEntry tail = tails.get(sample % tails.size());
            new Reconciler(objects.getStore(), List.of(createLocalSource(scanner, tail, decidedPosition)))
                    .reconcileObjects(tail.objects());
        }
    }

    /** A restore copies only the entries through the restored position. */
    private boolean awaitsRestoreCopy(Request request, TreeEntry entry) {
        return request.roots.isRestorePending() && entry.lastPosition() <= restoredPosition;
    }

    private ObjectSource createLocalSource(HistoryScanner scanner, TreeEntry entry, long decidedPosition) {
        return switch (entry.kind()) {
            case SEGMENT -> context.segments.createSource(scanner, entry);
            case TAIL ->
                (_, consumer) -> entry.lastPosition() <= decidedPosition
                        && consumer.test(TailObjects.encodeTail(scanner, entry));
            case ID_FILE ->
                (_, consumer) -> {
                    try (DiskFile file = idFiles == null ? null : idFiles.openLocalFile(entry.name())) {
                        return file != null && consumer.test(file);
                    }
                };
            case CHECKPOINT, SNAPSHOT -> (_, _) -> false;
        };
    }
}
