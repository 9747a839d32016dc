package com.hexmoor.server.ledger.history;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Converts a replica's sealed segments to tree entries, and compares them with entries. Methods block; any thread may call them. */
public final class SegmentObjects {
    private final SegmentStore store;
    private final int ledger;
    private final long restoredPosition;
    private final LedgerObjects objects;
    private final HistoryMaintenance.SummaryBuilder summaryBuilder;
    private final CopiedSegments copies;

    SegmentObjects(
            SegmentStore store,
            int ledger,
            long restoredPosition,
            LedgerObjects objects,
            HistoryMaintenance.SummaryBuilder summaryBuilder,
            CopiedSegments copies) {
        this.store = store;
        this.ledger = ledger;
        this.restoredPosition = restoredPosition;
        this.objects = objects;
        this.summaryBuilder = summaryBuilder;
        this.copies = copies;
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

    /** Returns whether no record from segment firstNumber on can repeat a sibling's error. It does not block. */
    public boolean isIndependentFrom(long firstNumber) {
        return copies.hasVotesFrom(Math.max(firstNumber, store.deleted.segmentCount()));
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
            TreeEntry own = objects.getEntry(entry.getKey());
            if (!objects.getTree().hasContent(entry) || !getRange(own).equals(getRange(entry))) {
                return false;
            }
            summary = Objects.equals(summary, own.findObject(HistoryFormat.SUMMARY_SUFFIX)) ? null : summary;
            marks = Objects.equals(marks, own.findObject(HistoryFormat.MARKS_SUFFIX)) ? null : marks;
        } else if (!readIfEqual(entry, file -> {
            Reconciler.storeObject(objects.getStore(), entry.objects().getFirst(), file);
            return true;
        })) {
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

    /** Returns whether the replica has neither the file of a segment nor its hash. */
    public boolean isForgotten(long number) {
        return number < getDeletedCount() && objects.getTree().findEntry(EntryKind.SEGMENT, number) == null;
    }

    /** Returns false if the local catalog has another range for the segment of entry. */
    public boolean matchesCatalog(TreeEntry entry) {
        SegmentRange range = store.catalog.findRange(entry.ordinal());
        return range == null || range.equals(getRange(entry));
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
                    : readIfEqual(entry, consumer);
        };
    }

    /** Returns a longer prefix for each local segment after archived, at most maxCount, that equals the current tree's. */
    List<SegmentPrefix> extendArchived(SegmentPrefix archived, int maxCount) {
        var prefixes = new ArrayList<SegmentPrefix>();
        SegmentPrefix prefix = archived;
        while (prefix.segmentCount() < Math.min(getSealedCount(), archived.segmentCount() + maxCount)) {
            TreeEntry entry = objects.getTree().findEntry(EntryKind.SEGMENT, prefix.segmentCount());
            Predicate<DiskFile> evictPages = file -> {
                file.evict(0, file.getSize());
                return true;
            };
            if (entry == null || !readIfEqual(entry, evictPages)) {
                break;
            }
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

    private boolean isLocal(long number) {
        return number >= store.deleted.segmentCount() && number < getSealedCount();
    }

    /** Returns reader's result for the local file, or false if that differs from entry. The siblings then compare it. */
    private boolean readIfEqual(TreeEntry entry, Predicate<DiskFile> reader) {
        ObjectRef ref = entry.objects().getFirst();
        return store.readSegment(entry.ordinal(), segment -> {
            DiskFile file = segment.shared().file;
            if (ObjectRef.compute(ref.key(), file).equals(ref)
                    && segment.readFooter().range().equals(getRange(entry))) {
                return reader.test(file);
            }
            segment.verifyBlocks();
            store.suspectNumbers.add(entry.ordinal());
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
