package com.hexmoor.server.backup;

import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.ledger.ids.SnapshotIds;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes to the target the tree of one ledger that ends at position, and the objects from which its replicas start. */
final class TreeTruncation {
    /**
     * @param timeMillis the batch time of the last record
     * @param startSegments the segments after the snapshot, which the caller must copy
     * @param notes describes the lost objects that cost no operation
     */
    record Result(
            LedgerSource source, LedgerTree tree, long timeMillis, List<TreeEntry> startSegments, List<String> notes) {}

    private final LedgerSource source;
    private final LedgerTree tree;
    private final Reconciler reconciler;
    private final long position;
    private final Restore.Options options;
    private final List<String> notes = new ArrayList<>();

    TreeTruncation(LedgerSource source, Reconciler reconciler, long position, Restore.Options options) {
        this.source = source;
        this.reconciler = reconciler;
        this.position = position;
        this.options = options;
        tree = source.tree();
    }

    /** Throws LostHistoryException. */
    Result writeTree() {
        TreeEntry snapshot = tree.streamEntries(EntryKind.SNAPSHOT).toList().reversed().stream()
                .filter(entry -> entry.ordinal() <= position && copySnapshot(entry))
                .findFirst()
                .orElse(null);
        TreeBuilder builder = tree.toBuilder();
        tree.streamEntries(EntryKind.SNAPSHOT)
                .filter(entry -> !entry.equals(snapshot))
                .forEach(builder::remove);
        // The id files after the snapshot are removed, because the replicas seal the later id files again, as they
        // execute the records.
        tree.streamEntries(EntryKind.ID_FILE, snapshot == null ? 0 : readSealedIdPosition(snapshot) + 1)
                .forEach(builder::remove);
        tree.streamEntries(EntryKind.CHECKPOINT, position + 1).forEach(builder::remove);
        tree.streamEntries(EntryKind.TAIL).forEach(builder::remove);
        long segmentCount = countSegmentsThrough(position);
        tree.streamEntries(EntryKind.SEGMENT, segmentCount).forEach(builder::remove);

        long timeMillis =
                writeTails(segmentCount == 0 ? null : tree.findEntry(EntryKind.SEGMENT, segmentCount - 1), builder);
        LedgerTree truncated = builder.build(new LogCursor(position, 0), 0, tree);
        truncated.streamNodes().forEach(ref -> LedgerTree.storeNode(reconciler.target(), ref, truncated.readNode(ref)));

        long decidedPosition =
                snapshot == null ? 0 : openSnapshot(snapshot).getManifest().decidedPosition();
        List<TreeEntry> startSegments = truncated
                .streamEntries(EntryKind.SEGMENT, countSegmentsThrough(decidedPosition))
                .toList();
        return new Result(source, truncated, timeMillis, startSegments, notes);
    }

    private long countSegmentsThrough(long lastPosition) {
        TreeEntry next = tree.findSegmentAt(lastPosition + 1);
        return next == null ? tree.getSegmentCount() : next.ordinal();
    }

    /** Returns the batch time of the last record. */
    private long writeTails(@Nullable TreeEntry lastSegment, TreeBuilder builder) {
        var timeMillis = new AtomicLong(lastSegment == null ? 0 : lastSegment.timeMillis());
        var record = new HistoryRecord();
        long startPosition = lastSegment == null ? 0 : lastSegment.lastPosition();
        source.readPieces(startPosition, position, options.tailBytes(), (afterPosition, lastPosition, records) -> {
            builder.put(
                    TailObjects.storeTail(reconciler.target(), source.getCode(), afterPosition, lastPosition, records));
            for (int offset = 0; offset < records.length; ) {
                offset = record.parse(records, offset);
                timeMillis.setPlain(record.isMark() ? timeMillis.getPlain() : record.timeMillis);
            }
        });
        return timeMillis.getPlain();
    }

    /** Returns whether the target has the snapshot's files, and the summaries of the id files that it omits. */
    private boolean copySnapshot(TreeEntry snapshot) {
        List<ObjectRef> lostFiles = reconciler.reconcileObjects(snapshot.objects());
        if (!lostFiles.isEmpty()) {
            addNote(lostFiles, "the new cluster starts from older history");
            return false;
        }
        // The copy of the older history can rebuild a partition from its summary, but only an execution rebuilds a
        // summary.
        long sealedPosition = readSealedIdPosition(snapshot);
        List<ObjectRef> lostSummaries = reconciler.reconcileObjects(tree.streamEntries(EntryKind.ID_FILE)
                .filter(entry -> entry.ordinal() <= sealedPosition && SnapshotIds.isSummary(entry.name()))
                .flatMap(entry -> entry.objects().stream())
                .toList());
        if (!lostSummaries.isEmpty()) {
            addNote(
                    lostSummaries,
                    options.acceptsDataLoss()
                            ? "retries of its ids will be refused"
                            : "the new cluster rebuilds it from older history");
        }
        return lostSummaries.isEmpty() || options.acceptsDataLoss();
    }

    private void addNote(List<ObjectRef> lostObjects, String consequence) {
        notes.add("archive object " + lostObjects.getFirst().key() + " is missing or damaged, so " + consequence);
    }

    private long readSealedIdPosition(TreeEntry snapshot) {
        return new SnapshotIds(openSnapshot(snapshot).readIdManifest()).getSealedPosition();
    }

    private ArchivedSnapshot openSnapshot(TreeEntry snapshot) {
        return new ArchivedSnapshot(snapshot, new ObjectReader(List.of(reconciler.target())));
    }
}
