package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A history of format version 2, which data format versions 2 and 3 use, as of its journal at construction. A segment that is deleted
 * or damaged on disk is read from the archive.
 */
public final class Version2History implements LegacyHistory {
    /** The first segmentCount segments, which end at lastPosition and have byteCount bytes. */
    public record Prefix(long segmentCount, long lastPosition, long byteCount) {
        static final Prefix EMPTY = new Prefix(0, 0, 0);

        static Prefix decode(ByteReader in) {
            return new Prefix(in.readVarint(), in.readVarint(), in.readVarint());
        }
    }

    private final Disk disk;
    private final String directory;
    private final @Nullable ArchivedSegments archived;
    private final Version2Journal journal;
    private final Prefix deleted;
    private final TreeMap<Long, LegacyCursor> unvisitedMarks = new TreeMap<>();
    private long visitedPosition;
    private boolean hasReadDeletedSegment;

    Version2History(Disk disk, String directory, @Nullable ArchivedSegments archived) {
        this.disk = disk;
        this.directory = directory;
        this.archived = archived;
        String path = directory + "/journal";
        try (DiskFile file = Blocks.openRequired(disk, path)) {
            journal = new Version2Journal(
                    file, path, FileOwner.ofDirectory(directory).root());
        }
        Prefix omitted = readOmittedPrefix();
        deleted = omitted.segmentCount > journal.deleted.segmentCount ? omitted : journal.deleted;
    }

    public long getSegmentBytes() {
        return journal.segmentBytes;
    }

    public long getSealedCount() {
        return Math.max(journal.sealed.segmentCount, deleted.segmentCount);
    }

    /** Returns the segments that are only in the archive. */
    public Prefix getDeletedPrefix() {
        return deleted;
    }

    /** Returns whether a failure so far may be due to the archive's only copy of a segment. */
    public boolean hasReadDeletedSegment() {
        return hasReadDeletedSegment;
    }

    public String getSegmentPath(long number) {
        return "%s/%016x.segment".formatted(directory, number);
    }

    public LegacySegment openSegment(long number) {
        DiskFile file = disk.openIfPresent(getSegmentPath(number));
        if (file != null) {
            return new LegacySegment(number, file, "file " + getSegmentPath(number));
        }
        hasReadDeletedSegment |= number < deleted.segmentCount;
        if (archived == null) {
            throw new CorruptDataException("file " + getSegmentPath(number) + " is absent, and archive_url is not set");
        }
        return archived.openSegment(number);
    }

    /** Applies reader to a segment, and again to the archive's copy if it finds damage. */
    public <T> T readSegment(long number, Function<LegacySegment, T> reader) {
        try (LegacySegment segment = openSegment(number)) {
            return reader.apply(segment);
        } catch (CorruptDataException damage) {
            if (archived == null || number >= getSealedCount()) {
                throw damage;
            }
            try (LegacySegment segment = archived.openSegment(number)) {
                return reader.apply(segment);
            } catch (CorruptDataException _) {
                throw damage;
            }
        }
    }

    /** visitor must not throw CorruptDataException, which would count as damage of the segment. */
    @Override
    public void visitRecords(long afterPosition, Visitor visitor) {
        visitedPosition = afterPosition;
        unvisitedMarks.putAll(journal.marks);
        Predicate<HistoryRecord> onRecord = record -> visitRecord(record, visitor);
        for (long number = findSegment(afterPosition + 1); number < journal.activeNumber; number++) {
            loadMarks(number);
            if (!readSegment(
                    number, segment -> segment.visitRecords(visitedPosition, readLastPosition(segment), onRecord))) {
                return;
            }
        }
        if (Math.max(visitedPosition, journal.activeAfterPosition) < journal.writtenPosition
                && !readSegment(
                        journal.activeNumber,
                        segment -> segment.visitRecords(visitedPosition, journal.writtenPosition, onRecord))) {
            return;
        }
        for (LegacyBlock block :
                journal.blocks.tailMap(journal.writtenPosition, false).values()) {
            if (!block.visitRecords(visitedPosition, onRecord)) {
                return;
            }
        }
        if (journal.end.position() > afterPosition) {
            var _ = visitor.visitMark(journal.end);
        }
    }

    private boolean visitRecord(HistoryRecord record, Visitor visitor) {
        while (!unvisitedMarks.isEmpty() && unvisitedMarks.firstKey() < record.position) {
            LegacyCursor mark = unvisitedMarks.pollFirstEntry().getValue();
            if (mark.position() >= visitedPosition && !visitor.visitMark(mark)) {
                return false;
            }
        }
        if (record.outcome == Outcome.UNDECIDED) {
            record.outcome = (int) journal.lateOutcomes.get(record.position);
        }
        visitedPosition = record.position;
        return visitor.visitRecord(record);
    }

    private long readLastPosition(LegacySegment segment) {
        LegacySegment.Footer footer = segment.readFooter();
        if (footer.afterPosition() > visitedPosition || footer.lastPosition() < visitedPosition) {
            throw new CorruptDataException("%s has %s, which does not continue position=%d"
                    .formatted(segment.path(), footer, visitedPosition));
        }
        return footer.lastPosition();
    }

    /** Returns the first segment that reaches position. It needs the archive only if that segment does. */
    private long findSegment(long position) {
        long low = position > deleted.lastPosition ? deleted.segmentCount : 0;
        for (long high = journal.activeNumber; low < high; ) {
            long middle = (low + high) >>> 1;
            if (readSegment(middle, LegacySegment::readFooter).lastPosition() >= position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Lost marks only make the inputs longer. */
    private void loadMarks(long number) {
        String path = getSegmentPath(number).replace(".segment", ".marks");
        ByteReader in;
        try (DiskFile file = Blocks.openRequired(disk, path)) {
            in = Blocks.readPayload(file, path, 0);
        } catch (CorruptDataException absentOrDamaged) {
            in = archived == null
                    ? null
                    : ArchivedSegments.readObject(
                            archived.archive(), archived.getKey(number).replace(".segment", ".marks"));
        }
        if (in != null) {
            for (int remaining = in.readCount(); remaining > 0; remaining--) {
                LegacyCursor mark = LegacyCursor.decode(in);
                unvisitedMarks.put(mark.position(), mark);
            }
        }
    }

    /** Reads what a snapshot has omitted: the first block of the file base, or the second of the file backfill. */
    private Prefix readOmittedPrefix() {
        try (DiskFile base = disk.openIfPresent(directory + "/base");
                DiskFile backfill = disk.openIfPresent(directory + "/backfill")) {
            if (base != null) {
                return Prefix.decode(Blocks.readPayload(base, directory + "/base", 0));
            }
            if (backfill == null) {
                return Prefix.EMPTY;
            }
            int offset = ChecksummedBlock.read(backfill, directory + "/backfill", 0).length;
            return offset == backfill.getSize()
                    ? Prefix.EMPTY
                    : Prefix.decode(Blocks.readPayload(backfill, directory + "/backfill", offset));
        }
    }
}
