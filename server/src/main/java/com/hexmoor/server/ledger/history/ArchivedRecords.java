package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the records of a tree's segments and tails, without a replica. For one thread; reads block, and throw ArchiveException. */
public final class ArchivedRecords {
    private final LedgerTree tree;
    private final ObjectReader reader;
    private @Nullable Segment segment;

    public ArchivedRecords(LedgerTree tree, ObjectReader reader) {
        this.tree = tree;
        this.reader = reader;
    }

    /**
     * Appends about maxBytes of the records after afterPosition to out, in the format of {@link History#fetchAfter} with id
     * results, and returns the position that they reach. They end with through, or with a mark whose checksum is 0.
     *
     * @param through a cursor that is not after the tree's end
     */
    public long readRecords(long afterPosition, LogCursor through, int maxBytes, ByteWriter out) {
        long reachedPosition = afterPosition;
        if (afterPosition < through.position()) {
            Segment source = openSegmentAt(afterPosition + 1);
            reachedPosition = source == null
                    ? copyTailRecords(afterPosition, through.position(), out)
                    : copyBlocks(source, afterPosition, through.position(), maxBytes, out);
        }
        LogCursor mark = reachedPosition < through.position() ? new LogCursor(reachedPosition, 0) : through;
        HistoryRecord.encodeMark(mark, out);
        return mark.position();
    }

    /** Returns the tree's end if that is a cursor of the log, or else the last mark of its last segment, or else null. */
    private @Nullable LogCursor findLastMark() {
        if (tree.getEnd().checksum() != 0) {
            return tree.getEnd();
        }
        TreeEntry last = tree.findLast(EntryKind.SEGMENT);
        ObjectRef ref = last == null ? null : last.findObject(HistoryFormat.MARKS_SUFFIX);
        return ref == null ? null : readMarks(ref).findAtOrBefore(tree.getEnd().position());
    }

    /**
     * Like {@link #findLastMark}, but continues in earlier segments, since a segment can lack marks. It returns the start of the
     * input hash if none has a mark, and null if the tree ends in migrated records.
     *
     * @param onLoss gets the cause and the segment's last position for each lost object of marks that it passes
     */
    public @Nullable LogCursor searchLastMark(ObjLongConsumer<String> onLoss) {
        if (tree.getEnd().checksum() != 0) {
            return tree.getEnd();
        }
        TreeEntry last = tree.findLast(EntryKind.SEGMENT);
        if (last == null || last.findObject(HistoryFormat.MARKS_SUFFIX) == null) {
            return null;
        }
        for (TreeEntry entry = last; entry != null; entry = tree.findFloor(EntryKind.SEGMENT, entry.ordinal() - 1)) {
            ObjectRef ref = entry.findObject(HistoryFormat.MARKS_SUFFIX);
            if (ref == null) {
                return new LogCursor(entry.lastPosition(), 0);
            }
            try {
                LogCursor mark = loadMarks(ref).findAtOrBefore(tree.getEnd().position());
                if (mark != null) {
                    return mark;
                }
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                onLoss.accept("archive object " + ref.key() + " is missing or damaged", entry.lastPosition());
            }
        }
        return LogCursor.START;
    }

    /**
     * Like {@link #readRecords}, but the only mark is a cursor of the log, unless the records precede the input hashes. Tails have
     * no marks, so it reads all of them at once. It appends nothing if the tree has no later cursor.
     */
    public void readThroughMark(long afterPosition, int minBytes, ByteWriter out) {
        LogCursor last = Objects.requireNonNullElse(findLastMark(), tree.getEnd());
        if (last.position() <= afterPosition) {
            return;
        }
        long position = readRecords(afterPosition, last, minBytes, out);
        LogCursor mark = findSegmentMark(position).orElse(last);
        do {
            out.truncate(out.getLength() - HistoryRecord.MARK_BYTES);
            position = readRecords(position, mark, minBytes, out);
        } while (position < mark.position());
    }

    /** Returns the first mark of a segment at or after position. In a migrated segment, which has none, any position is one. */
    private Optional<LogCursor> findSegmentMark(long position) {
        TreeEntry first = tree.findSegmentAt(position);
        return tree.streamEntries(EntryKind.SEGMENT, first == null ? tree.getSegmentCount() : first.ordinal())
                .map(entry -> entry.findObject(HistoryFormat.MARKS_SUFFIX))
                .map(ref -> ref == null
                        ? new LogCursor(position, 0)
                        : readMarks(ref).findAtOrAfter(position))
                .filter(mark -> mark != null && mark.position() <= tree.getEnd().position())
                .findFirst();
    }

    /** Returns no mark if the object is lost. */
    private MarkList readMarks(ObjectRef ref) {
        try {
            return loadMarks(ref);
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return new MarkList();
        }
    }

    private MarkList loadMarks(ObjectRef ref) {
        var marks = new MarkList();
        marks.addEncoded(HistoryFormat.readBlock(new ByteArrayFile(reader.readAll(ref)), ref.key(), 0));
        return marks;
    }

    private @Nullable Segment openSegmentAt(long position) {
        if (segment == null || !segment.contains(position)) {
            TreeEntry entry = segment != null && segment.contains(position - 1)
                    ? tree.streamEntries(EntryKind.SEGMENT, segment.number() + 1)
                            .findFirst()
                            .orElse(null)
                    : tree.findSegmentAt(position);
            if (entry == null) {
                return null;
            }
            ObjectRef ref = getObjectAt(entry, position);
            segment = Segment.open(reader.open(ref), ref.key(), entry.ordinal());
        }
        return segment;
    }

    private static long copyBlocks(
            Segment source, long afterPosition, long throughPosition, int maxBytes, ByteWriter out) {
        var buffer = new ByteWriter();
        source.readBlocks(source.index().findBlock(afterPosition + 1), maxBytes / 2, buffer);
        var block = new RecordBlock(0);
        var record = new HistoryRecord();
        for (var in = new ByteReader().wrap(buffer.getArray(), 0, buffer.getLength()); in.hasRemaining(); ) {
            Segment.decodeBlock(in, block);
            for (int index = block.findIndex(afterPosition + 1), end = block.findIndex(throughPosition + 1);
                    index < end;
                    index++) {
                block.loadRecord(index, record);
                record.encodeWithIdResult(out);
            }
        }
        return block.getLastPosition();
    }

    private long copyTailRecords(long afterPosition, long throughPosition, ByteWriter out) {
        TreeEntry tail = tree.streamEntries(EntryKind.TAIL, afterPosition + 1)
                .findFirst()
                .orElseThrow(() -> createGapFailure(afterPosition + 1));
        TailObjects.copyRecords(
                reader.readAll(getObjectAt(tail, afterPosition + 1)), afterPosition, throughPosition, out);
        return tail.lastPosition();
    }

    private ObjectRef getObjectAt(TreeEntry entry, long position) {
        if (entry.afterPosition() >= position) {
            throw createGapFailure(position);
        }
        return entry.objects().getFirst();
    }

    private CorruptDataException createGapFailure(long position) {
        return new CorruptDataException(
                "the tree of ledger=" + tree.getLedgerCode() + " has no object for position=" + position);
    }
}
