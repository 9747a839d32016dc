package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeGarbage;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes old manifests, and the objects that were already garbage in a manifest published a grace period ago. No later manifest can
 * reference those, so a deletion is safe however late it arrives. The grace period only serves readers of an earlier manifest.
 */
final class GarbageCollector {
    /** The grace period, in units of archive_interval_millis. */
    static final int GRACE_INTERVAL_COUNT = 40;

    static final int KEPT_MANIFEST_COUNT = 64;

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final long graceNanos;

    /** A published manifest, whose grace period ends at graceEndNanos. */
    private @Nullable Manifest baseManifest;

    private long graceEndNanos;
    private long lastCollectedNumber;
    private boolean isCollecting;

    GarbageCollector(NodeRuntime runtime, long intervalNanos) {
        this.runtime = runtime;
        queue = runtime.createBackgroundQueue("archive-gc");
        graceNanos = Math.min(intervalNanos, Long.MAX_VALUE / (2 * GRACE_INTERVAL_COUNT)) * GRACE_INTERVAL_COUNT;
    }

    /** Starts a collection if one is due. head is the committed manifest, which store has. */
    void collectIfDue(Archive store, Manifest head, boolean isLeader, long nowNanos) {
        if (baseManifest == null) {
            baseManifest = head;
            graceEndNanos = nowNanos + graceNanos;
        }
        boolean hasGraceEnded = nowNanos >= graceEndNanos;
        if (!isLeader
                || isCollecting
                || !(hasGraceEnded || head.getNumber() >= lastCollectedNumber + KEPT_MANIFEST_COUNT)) {
            return;
        }
        List<LedgerRoot> roots = hasGraceEnded ? baseManifest.getRootsList() : List.of();
        baseManifest = hasGraceEnded ? null : baseManifest;
        lastCollectedNumber = head.getNumber();
        isCollecting = true;
        queue.compute(() -> deleteGarbage(store, head, roots), failures -> {
            isCollecting = false;
            if (!failures.isEmpty()) {
                runtime.log(Level.WARNING, "archive_collection_failed", "cause", failures.getFirst());
            }
        });
    }

    /** Returns the causes of its failures. A ledger whose tree is unreadable keeps its objects, and does not delay the others. */
    static List<String> deleteGarbage(Archive store, Manifest head, List<LedgerRoot> roots) {
        var reader = new ObjectReader(List.of(store));
        var searches = new ArrayList<Supplier<List<String>>>();
        roots.stream()
                .filter(LedgerRoot::hasRoot)
                .forEach(root -> searches.add(() -> TreeGarbage.findGarbage(
                        store, LedgerTree.load(ObjectRef.fromProto(root.getRoot()), reader::readAll))));
        // The first manifest is never collected, because the sequencers of a restored cluster start from the first
        // manifest.
        searches.add(() -> ManifestStore.listNumbers(store).stream()
                .filter(number -> number > Manifests.FIRST_NUMBER && number <= head.getNumber() - KEPT_MANIFEST_COUNT)
                .map(ManifestStore::formatKey)
                .toList());
        var failures = new ArrayList<String>();
        for (Supplier<List<String>> search : searches) {
            try {
                List<String> keys = search.get();
                // The head is read again before the deletion, because a mount can put another store at the same path.
                if (!keys.isEmpty() && head.equals(ManifestStore.readManifest(store, head.getNumber()))) {
                    keys.forEach(store::delete);
                }
            } catch (ArchiveException | CorruptDataException failure) {
                failures.add(String.valueOf(failure.getMessage()));
            }
        }
        return failures;
    }
}
