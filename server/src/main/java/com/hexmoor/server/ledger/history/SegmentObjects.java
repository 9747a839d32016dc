package com.hexmoor.server.ledger.history;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Converts a replica's sealed segments to tree entries, and compares them with entries. Methods block; any thread may call them. */
public final class SegmentObjects {
    /** The newest archived segments stay in the page cache, because a retry whose original is there needs no cold check. */
    static final int CACHED_ARCHIVED_COUNT = 8;

    private final SegmentStore store;
    private final int ledger;
    private final long restoredPosition;
    private final LedgerObjects objects;
    private final HistoryMaintenance.SummaryBuilder summaryBuilder;

    SegmentObjects(
            SegmentStore store,
            int ledger,
            long restoredPosition,
            LedgerObjects objects,
            HistoryMaintenance.SummaryBuilder summaryBuilder) {
        this.store = store;
        this.ledger = ledger;
        this.restoredPosition = restoredPosition;
        this.objects = objects;
        this.summaryBuilder = summaryBuilder;
    }

    /** It does not block. */
    public long getSealedCount() {
        return store.sealed.segmentCount();
    }

    /** It does not block. */
    public long getDeletedCount() {
        return store.deleted.segmentCount();
    }

    /** Returns the number of files that were replaced, each of which may invalidate an uncommitted entry. It does not block. */
    public long getRepairCount() {
        return store.repairCount.get();
    }

    /** Stores a sealed local segment with its marks and its summary. */
    public TreeEntry storeSegment(HistoryScanner scanner, long number) {
        var refs = new ArrayList<ObjectRef>();
        SegmentRange range = store.readSegment(number, segment -> {
            segment.verifyBlocks();
            refs.add(storeFile(number, HistoryFormat.SEGMENT_SUFFIX, segment.shared().file));
            return segment.readFooter().range();
        });
        refs.add(storeFile(number, HistoryFormat.MARKS_SUFFIX, encodeMarks(number)));
        refs.add(readSummary(scanner, number, summary -> storeFile(number, HistoryFormat.SUMMARY_SUFFIX, summary)));
        return new TreeEntry(
                EntryKind.SEGMENT,
                number,
                "",
                range.afterPosition(),
                range.lastPosition(),
                range.lastTimeMillis(),
                ByteString.EMPTY,
                refs);
    }

    /**
     * Returns whether entry has this replica's sealed segment and its summary, and marks that fit its records. It reads the objects back
     * if the segment is local.
     */
    public boolean verifyEntry(HistoryScanner scanner, TreeEntry entry) {
        long number = entry.ordinal();
        ObjectRef summary = entry.findObject(HistoryFormat.SUMMARY_SUFFIX);
        ObjectRef marks = entry.findObject(HistoryFormat.MARKS_SUFFIX);
        if (number < store.deleted.segmentCount()) {
            TreeEntry own = objects.getTree().findEntry(entry.getKey());
            if (own == null) {
                return matchesDigest(entry);
            }
            if (!objects.getTree().hasContent(entry) || !getRange(own).equals(getRange(entry))) {
                return false;
            }
            summary = Objects.equals(summary, own.findObject(HistoryFormat.SUMMARY_SUFFIX)) ? null : summary;
            marks = Objects.equals(marks, own.findObject(HistoryFormat.MARKS_SUFFIX)) ? null : marks;
        } else if (!readIfEqual(
                entry,
                (ref, file) -> Reconciler.storeIfEqual(objects.getStore(), ref, file),
                _ -> true,
                () -> store.verifyDigest(number))) {
            return false;
        }
        return (marks == null
                        || MarkVerifier.verifyMarks(
                                scanner,
                                getRange(entry),
                                restoredPosition,
                                objects.getReader().readAll(marks)))
                && Stream.ofNullable(summary)
                        .allMatch(ref -> readSummary(
                                scanner, number, file -> Reconciler.storeIfEqual(objects.getStore(), ref, file)));
    }

    /** Returns the source of entry's objects that this replica has, or can build from its local segment. */
    public ObjectSource createSource(HistoryScanner scanner, TreeEntry entry) {
        long number = entry.ordinal();
        return (ref, consumer) -> {
            if (!isLocal(number)) {
                return false;
            }
            if (ref.key().endsWith(HistoryFormat.MARKS_SUFFIX)) {
                return consumer.test(encodeMarks(number));
            }
            return ref.key().endsWith(HistoryFormat.SUMMARY_SUFFIX)
                    ? readSummary(scanner, number, consumer::test)
                    : readCommitted(entry, consumer);
        };
    }

    /** Returns a longer prefix for each local segment after archived, at most maxCount, that equals the current tree's. */
    List<SegmentPrefix> extendArchived(SegmentPrefix archived, int maxCount) {
        var prefixes = new ArrayList<SegmentPrefix>();
        SegmentPrefix prefix = archived;
        while (prefix.segmentCount() < Math.min(getSealedCount(), archived.segmentCount() + maxCount)) {
            TreeEntry entry = objects.getTree().findEntry(EntryKind.SEGMENT, prefix.segmentCount());
            if (entry == null || !readCommitted(entry, _ -> true)) {
                break;
            }
            evictPages(prefix.segmentCount() - CACHED_ARCHIVED_COUNT);
            prefix = store.readSegment(prefix.segmentCount(), prefix::addSegment);
            prefixes.add(prefix);
        }
        return prefixes;
    }

    /** Reads the object of a segment back before the deletion of localFile, and throws unless the store has it intact. */
    void requireOnlyCopy(long number, DiskFile localFile) {
        if (!objects.verifyOnlyCopy(store.getEntry(number).objects().getFirst(), localFile)) {
            throw new HistoryUnavailableException(
                    "neither the archive's copy of segment=" + number + " nor the local file has the committed hash");
        }
    }

    /** Reads the object of a deleted segment that is in no tree of this replica. It has no records to verify marks or a summary with. */
    private boolean matchesDigest(TreeEntry entry) {
        ObjectRef ref = entry.objects().getFirst();
        try (DiskFile object = objects.getReader().open(ref)) {
            return Segment.verifyCopy(object, ref.key()).range().equals(getRange(entry))
                    && Segment.computeDigest(object, ref.key()) == store.digests.readSegmentDigest(entry.ordinal());
        }
    }

    /** Like {@link #readIfEqual} for an entry of the replica's tree, so a file that differs from it is repaired. */
    private boolean readCommitted(TreeEntry entry, Predicate<DiskFile> reader) {
        // Two zones have computed the index of a committed ref, so its hash alone identifies the content.
        return readIfEqual(
                entry,
                (ref, file) -> Sha256.compute(file).equals(ref.hash()),
                reader,
                () -> store.damagedNumbers.add(entry.ordinal()));
    }

    private void evictPages(long number) {
        String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
        try (SharedFile shared = isLocal(number) ? store.directory.openIfPresent(name) : null) {
            if (shared != null) {
                shared.file.evict(0, shared.file.getSize());
            }
        }
    }

    private boolean isLocal(long number) {
        return number >= store.deleted.segmentCount() && number < getSealedCount();
    }

    /** Returns reader's result for the local file, or runs onDifference and returns false if that differs from entry. */
    private boolean readIfEqual(
            TreeEntry entry,
            BiPredicate<ObjectRef, DiskFile> isEqual,
            Predicate<DiskFile> reader,
            Runnable onDifference) {
        return store.readSegment(entry.ordinal(), segment -> {
            DiskFile file = segment.shared().file;
            if (segment.readFooter().range().equals(getRange(entry))
                    && isEqual.test(entry.objects().getFirst(), file)) {
                return reader.test(file);
            }
            onDifference.run();
            return false;
        });
    }

    private ObjectRef storeFile(long number, String suffix, DiskFile file) {
        return Reconciler.storeObject(
                objects.getStore(), hash -> objects.getKeys().formatSegmentKey(number, hash, suffix), file);
    }

    private DiskFile encodeMarks(long number) {
        var marks = new ByteWriter();
        store.readMarks(number).encode(0, Long.MAX_VALUE, marks);
        return new ByteArrayFile(HistoryFormat.encodeBlock(0, marks));
    }

    /** Builds the summary in a temporary file, and passes that to reader. */
    private <T> T readSummary(HistoryScanner scanner, long number, Function<DiskFile, T> reader) {
        SegmentRange range = store.catalog.readRange(number);
        SharedFile temporary = store.directory.createUnnamed();
        try (var summary = new HistorySummaryFile(store, ledger, range, temporary)) {
            summaryBuilder.buildSummary(scanner, range, summary);
            return reader.apply(temporary.file);
        }
    }

    static SegmentRange getRange(TreeEntry entry) {
        return new SegmentRange(entry.ordinal(), entry.afterPosition(), entry.lastPosition(), entry.timeMillis());
    }
}
