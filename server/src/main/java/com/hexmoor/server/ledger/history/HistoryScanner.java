package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor, for one thread, over the records that preceded a history's last mark when the cursor was created. */
public final class HistoryScanner {
    /** The current record, whose bytes are valid until the cursor moves. */
    public final HistoryRecord record = new HistoryRecord();

    final SegmentStore store;

    private final LogCursor endMark;
    private final long segmentBytes;
    private final SegmentPrefix sealed;
    private final long writtenPosition;
    private final long decidedPosition;
    private final List<RecordBlock.Encoded> unwrittenBlocks;
    private final LateOutcomes lateOutcomes;
    private final UnverifiedOutcomes unverifiedOutcomes;
    private final BlockReader reader = new BlockReader();
    private final RecordBlock block = reader.block;

    /** The index of the current record in block, or -1 if there is none. */
    private int index = -1;

    private @Nullable BlockReader originalReader;
    private @Nullable MarkList marks;
    private long marksNumber;

    /** Must be called on the node thread. The cursor must not move past maxPosition. */
    HistoryScanner(SegmentStore store, HistoryTail tail, long maxPosition) {
        this.store = store;
        endMark = tail.getMark();
        segmentBytes = tail.segmentBytes;
        sealed = store.sealed;
        decidedPosition = tail.decidedPosition;
        writtenPosition = tail.getWritten().writtenPosition();
        unwrittenBlocks =
                maxPosition <= writtenPosition ? List.of() : tail.blocks.encodeUnwrittenBlocks(endMark.position());
        lateOutcomes = tail.lateOutcomes;
        unverifiedOutcomes = tail.unverifiedOutcomes;
    }

    /** Returns the position through which the cursor sees every operation of the ledger. */
    public long getEndPosition() {
        return endMark.position();
    }

    /** Returns the end of the records that are in files, and no longer in memory only. */
    public long getWrittenPosition() {
        return writtenPosition;
    }

    public long getSealedPosition() {
        return sealed.lastPosition();
    }

    public long getSealedCount() {
        return sealed.segmentCount();
    }

    /** Returns the number of leading segments that are only in the archive. */
    public long getDeletedCount() {
        return store.deleted.segmentCount();
    }

    /** See {@link History#getLocalPosition()}. */
    public long getLocalPosition() {
        return store.deleted.lastPosition();
    }

    public long getSegmentBytes() {
        return segmentBytes;
    }

    /** Moves to the next record, or to the first if there is no current one; returns false at the end. */
    public boolean next() {
        if (index < 0 || isAtBlockEnd()) {
            return seekPosition(record.position + 1);
        }
        loadRecord(index + 1);
        return true;
    }

    /** Moves in either direction to the first record at or after position; returns false if there is none. */
    public boolean seekPosition(long position) {
        if (!isInCurrentBlock(position)) {
            index = -1;
            if (!loadBlock(reader, Math.max(1, position))) {
                record.position = Math.max(0, position - 1);
                return false;
            }
        }
        loadRecord(block.findIndex(position));
        return true;
    }

    /** Returns whether moving to position needs no read. */
    public boolean isInCurrentBlock(long position) {
        return index >= 0 && position >= block.getPosition(0) && position <= block.getLastPosition();
    }

    /** Moves to the record at position, which must exist, and returns {@link #record}. */
    public HistoryRecord readRecord(long position) {
        if (!seekPosition(position) || record.position != position) {
            throw new CorruptDataException("the history has no record at position=" + position);
        }
        return record;
    }

    /** Returns the outcome of the current record's original, without moving the cursor or losing its read-ahead. */
    public int readOriginalOutcome() {
        originalReader = originalReader == null ? new BlockReader() : originalReader;
        RecordBlock originals = originalReader.block;
        long position = record.originalPosition;
        if (originals.getCount() == 0
                || position < originals.getPosition(0)
                || position > originals.getLastPosition()) {
            originalReader.discardBuffer();
            loadBlock(originalReader, position);
        }
        int originalIndex = originals.findIndex(position);
        if (originalIndex == originals.getCount() || originals.getPosition(originalIndex) != position) {
            throw new CorruptDataException("the history has no record at originalPosition=" + position);
        }
        return unverifiedOutcomes.maskOutcome(position, originals.getOutcome(originalIndex));
    }

    /** Returns the outcome of a first use whose record is only archived, if the id index has it locally, and otherwise UNDECIDED. */
    public int findArchivedOutcome(long position) {
        return position <= getLocalPosition() ? store.archivedOutcomes.applyAsInt(position) : Outcome.UNDECIDED;
    }

    /** Returns the position of the last record whose time is at most timeMillis, or 0. It moves the cursor. */
    public long findPositionAtTime(long timeMillis) {
        long number = store.catalog.findFirst(0, sealed.segmentCount(), range -> range.lastTimeMillis() > timeMillis);
        SegmentRange range = number < sealed.segmentCount() ? readSegmentRange(number) : null;
        long found = range == null ? sealed.lastPosition() : range.afterPosition();
        requireSegmentStart(number, found);
        for (long high = range == null ? endMark.position() : range.lastPosition(); found < high; ) {
            long middle = (found + high + 1) >>> 1;
            if (seekPosition(middle) && record.timeMillis <= timeMillis) {
                found = record.position;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** Returns whether the current record is the last of its block. */
    public boolean isAtBlockEnd() {
        return index == block.getCount() - 1;
    }

    /** Returns whether {@link #next} would pass the blocks that have been read ahead. */
    public boolean isAtBufferEnd() {
        return isAtBlockEnd() && !reader.hasBufferedBlock();
    }

    /** Returns the sealed segment with the first record at or after position, which must not exceed the sealed one. */
    public SegmentRange findSealedSegment(long position) {
        SegmentRange range = readSegmentRange(store.findSegment(position));
        if (position <= range.afterPosition() || position > range.lastPosition()) {
            throw new HistoryUnavailableException("the catalog gives range=" + range + " for position=" + position);
        }
        return range;
    }

    public SegmentRange readSegmentRange(long segmentNumber) {
        return store.catalog.readRange(segmentNumber);
    }

    /** Returns the position of the last record in a block of a sealed segment; for block -1, that before the segment. */
    public long getBlockEndPosition(SegmentRange range, int blockIndex) {
        return blockIndex < 0
                ? range.afterPosition()
                : store.readSegment(range.number(), segment -> segment.index().getLastPosition(blockIndex));
    }

    /** Opens the summary of a sealed segment where that segment is, on disk or in the archive; null if it is absent. */
    public @Nullable HistorySummaryFile openSummary(int ledger, SegmentRange range) {
        try {
            return new HistorySummaryFile(
                    store, ledger, range, store.openFile(range.number(), HistoryFormat.SUMMARY_SUFFIX));
        } catch (CorruptDataException absent) {
            return null;
        } catch (ArchiveException failure) {
            if (failure.getKind() == ArchiveException.Kind.MISSING) {
                return null;
            }
            throw failure;
        }
    }

    /** Creates an empty summary, which is temporary if its segment is no longer on disk. */
    public HistorySummaryFile createSummary(int ledger, SegmentRange range) {
        synchronized (store.directory) {
            SharedFile created = range.number() < store.deleted.segmentCount()
                    ? store.directory.createUnnamed()
                    : store.directory.create(HistoryFormat.getFileName(range.number(), HistoryFormat.SUMMARY_SUFFIX));
            return new HistorySummaryFile(store, ledger, range, created);
        }
    }

    /** Deletes every local summary. */
    public void deleteSummaries() {
        store.directory.listNames().stream()
                .filter(name -> name.endsWith(HistoryFormat.SUMMARY_SUFFIX))
                .forEach(store.directory::delete);
    }

    /** See {@link BlockReader#verifiesLedger}. */
    void skipLedgerChecks() {
        reader.verifiesLedger = false;
    }

    /** Returns a mark at or soon after position, which is at most the end position. Calls must ascend. */
    LogCursor findMark(long position) {
        if (marks == null) {
            marksNumber = store.findSegment(position);
            marks = store.readMarks(marksNumber);
        }
        while (true) {
            LogCursor mark = marks.findAtOrAfter(position);
            boolean wasActive = marks.equals(store.activeMarks);
            if (wasActive) {
                // A segment that has filled meanwhile has moved its marks to a file.
                marks = store.readMarks(marksNumber);
            }
            if (marks.equals(store.activeMarks) || (!wasActive && mark != null)) {
                return mark == null || mark.position() > endMark.position() ? endMark : mark;
            }
            if (!wasActive) {
                marks = store.readMarks(++marksNumber);
            }
        }
    }

    /** Like {@link #findMark}, for calls in any order. */
    LogCursor findNextMark(long position) {
        marks = null;
        return findMark(position);
    }

    /** Reads every block after the sealed segments, and throws {@link CorruptDataException} if one is damaged. */
    void verifyUnsealedBlocks() {
        var verifier = new BlockReader();
        for (long position = sealed.lastPosition() + 1; loadBlock(verifier, position); ) {
            position = verifier.block.getLastPosition() + 1;
        }
    }

    private void loadRecord(int newIndex) {
        index = newIndex;
        block.loadRecord(index, record);
        record.outcome = unverifiedOutcomes.maskOutcome(record.position, record.outcome);
    }

    /** A lost catalog entry can be read again from another ledger's footer, which misdirects a search to its neighbor. */
    private void requireSegmentStart(long number, long afterPosition) {
        if (number == 0 ? afterPosition != 0 : !store.catalog.endsAtPosition(number - 1, afterPosition)) {
            throw new HistoryUnavailableException(
                    "segment=%d of the catalog follows position=%d, which is not the end of the previous one"
                            .formatted(number, afterPosition));
        }
    }

    /** Refuses a block that has lost an outcome, because some readers take an undecided record to have had no effect. */
    private boolean loadBlock(BlockReader target, long position) {
        if (!loadUncheckedBlock(target, position)) {
            return false;
        }
        RecordBlock loaded = target.block;
        for (int recordIndex = 0;
                !loaded.isDecided()
                        && recordIndex < loaded.getCount()
                        && loaded.getPosition(recordIndex) <= decidedPosition;
                recordIndex++) {
            if (loaded.getOutcome(recordIndex) == Outcome.UNDECIDED) {
                throw new CorruptDataException(
                        "the history lacks the outcome of position=" + loaded.getPosition(recordIndex));
            }
        }
        return true;
    }

    private boolean loadUncheckedBlock(BlockReader target, long position) {
        if (position <= writtenPosition) {
            target.loadBlock(store, lateOutcomes, position);
            return true;
        }
        for (RecordBlock.Encoded unwritten : unwrittenBlocks) {
            if (unwritten.lastPosition() >= position) {
                target.block.decode(new ByteReader(unwritten.bytes()));
                return true;
            }
        }
        return false;
    }
}
