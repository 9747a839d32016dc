package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the files of a history that is not open belong together, and to a checkpoint. It changes no file, and reads
 * records only from the last block and the unsealed segments that were written undecided. Methods block, and throw {@link
 * CorruptDataException}.
 */
public final class HistoryVerifier {
    private static final int READ_BYTES = 256 << 10;

    private final String directory;
    private final Function<String, @Nullable DiskFile> openFile;
    private final long checkpointPosition;
    private final JournalState journal;
    private final SegmentPrefix omitted;

    /** openFile returns null for an absent file. directory is used only in messages. */
    public HistoryVerifier(
            String directory, FileOwner owner, Function<String, @Nullable DiskFile> openFile, long checkpointPosition) {
        this.directory = directory;
        this.openFile = openFile;
        this.checkpointPosition = checkpointPosition;
        try (DiskFile file = openFile.apply(HistoryJournal.FILE_NAME)) {
            journal = new JournalState(file, directory + "/" + HistoryJournal.FILE_NAME, owner, checkpointPosition);
        }
        omitted = SnapshotBase.readFiles(owner, this::openIfPresent).omitted();
    }

    /** Checks the footers of the sealed segments that are not deleted, which takes time in proportion to their number. */
    public void verifySealedSegments() {
        SegmentPrefix deleted = journal.deleted.selectLonger(omitted);
        long afterPosition = deleted.lastPosition();
        for (long number = deleted.segmentCount(); number < journal.sealed.segmentCount(); number++) {
            try (SharedFile shared = openSegmentFile(number)) {
                SegmentFooter footer = SegmentFooter.read(shared.file, shared.path, number);
                footer.requireDecided(shared.path);
                requireStart(number, footer.range().afterPosition(), afterPosition);
                afterPosition = footer.range().lastPosition();
            }
        }
        SegmentPrefix sealed = journal.sealed.selectLonger(omitted);
        requireStart(sealed.segmentCount(), sealed.lastPosition(), afterPosition);
    }

    /**
     * Checks that the later segments are present, and that each record through the checkpoint has an outcome unless
     * isUndecidedInCheckpoint accepts its position. Nothing would decide any other record again.
     */
    public void verifyUnsealedRecords(LongPredicate isUndecidedInCheckpoint) {
        SegmentPrefix sealed = journal.sealed.selectLonger(omitted);
        long afterPosition = sealed.lastPosition();
        for (long number = sealed.segmentCount(); number < journal.activeNumber; number++) {
            SharedFile shared = openSegmentFile(number);
            try (Segment segment = Segment.open(shared.file, shared.path, number)) {
                SegmentFooter footer = segment.readFooter();
                requireStart(number, segment.afterPosition(), afterPosition);
                afterPosition = footer.range().lastPosition();
                if (!footer.isDecided()) {
                    verifySegment(segment, 0, isUndecidedInCheckpoint);
                }
            }
        }
        requireStart(journal.activeNumber, journal.activeAfterPosition, afterPosition);
        int blockCount = journal.activeIndex.getBlockCount();
        if (blockCount > 0) {
            SharedFile shared = openSegmentFile(journal.activeNumber);
            try (var active = new Segment(journal.activeNumber, afterPosition, shared, journal.activeIndex)) {
                verifySegment(active, journal.isActiveDecided ? blockCount - 1 : 0, isUndecidedInCheckpoint);
            }
        }
        var block = new RecordBlock(0);
        for (byte[] buffered : journal.getBufferedBlocks()) {
            block.decode(new ByteReader(buffered));
            verifyOutcomes(block, isUndecidedInCheckpoint);
        }
    }

    private void verifySegment(Segment segment, int firstBlock, LongPredicate isUndecidedInCheckpoint) {
        var buffer = new ByteWriter();
        var block = new RecordBlock(0);
        for (int nextBlock = firstBlock; nextBlock < segment.index().getBlockCount(); ) {
            nextBlock = segment.readBlocks(nextBlock, READ_BYTES, buffer);
            for (var in = new ByteReader().wrap(buffer.getArray(), 0, buffer.getLength()); in.hasRemaining(); ) {
                Segment.decodeBlock(in, block);
                journal.lateOutcomes.applyTo(block);
                verifyOutcomes(block, isUndecidedInCheckpoint);
            }
        }
    }

    private void verifyOutcomes(RecordBlock block, LongPredicate isUndecidedInCheckpoint) {
        for (int index = 0; index < block.getCount() && block.getPosition(index) <= checkpointPosition; index++) {
            if (block.getOutcome(index) == Outcome.UNDECIDED
                    && !isUndecidedInCheckpoint.test(block.getPosition(index))) {
                throw new CorruptDataException(
                        "history directory=%s lacks the outcome of position=%d, which its checkpoint has applied"
                                .formatted(directory, block.getPosition(index)));
            }
        }
    }

    private void requireStart(long number, long afterPosition, long expectedPosition) {
        if (afterPosition != expectedPosition) {
            throw new CorruptDataException("segment=%d of history directory=%s follows position=%d, expected=%d"
                    .formatted(number, directory, afterPosition, expectedPosition));
        }
    }

    private SharedFile openSegmentFile(long number) {
        String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
        SharedFile shared = openIfPresent(name);
        if (shared == null) {
            throw new CorruptDataException("history file=" + directory + "/" + name + " is missing");
        }
        return shared;
    }

    private @Nullable SharedFile openIfPresent(String name) {
        DiskFile file = openFile.apply(name);
        return file == null ? null : new SharedFile(file, directory + "/" + name);
    }
}
