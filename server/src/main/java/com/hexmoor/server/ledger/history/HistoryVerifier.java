package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the files of a history that is not open belong together, and to a checkpoint. It changes no file.
 * Methods block, and throw {@link
 * CorruptDataException}.
 */
public final class HistoryVerifier {

    private final String directory;
    private final FileOwner owner;
    private final Function<String, @Nullable DiskFile> openFile;
    private final long checkpointPosition;
    private final JournalState journal;
    private final SegmentPrefix omitted;

    /** openFile returns null for an absent file. directory is used only in messages. */
    public HistoryVerifier(
            String directory, FileOwner owner, Function<String, @Nullable DiskFile> openFile, long checkpointPosition) {
        this.directory = directory;
        this.owner = owner;
        this.openFile = openFile;
        this.checkpointPosition = checkpointPosition;
        try (DiskFile file = openFile.apply(HistoryJournal.FILE_NAME)) {
            journal = new JournalState(file, directory + "/" + HistoryJournal.FILE_NAME, owner, checkpointPosition);
        }
        omitted = SnapshotBase.readFiles(owner, this::openIfPresent).omitted();
    }

    /**
     * Checks the unsealed segments, and that each record through the checkpoint has an outcome unless isUndecidedInCheckpoint accepts its
     * position. Nothing would decide any other record again. It reads only the last block, and the segments that were written undecided.
     */
    public void verifyUnsealedRecords(LongPredicate isUndecidedInCheckpoint) {
        readPrefixDigest(getSealed().segmentCount());
        visitUnsealedBlocks(false, block -> verifyOutcomes(block, isUndecidedInCheckpoint));
    }

    /**
     * Reads every segment that is not deleted, and checks that the records through the checkpoint have its {@link RecordDigest}. That
     * covers only the input of those that isUndecidedInCheckpoint accepts, which all follow decidedPosition. The later records must lead from checkpointInputHash to the last mark's hash.
     */
    public void verifyAllRecords(
            LongPredicate isUndecidedInCheckpoint,
            long decidedPosition,
            long checkpointDigest,
            long checkpointInputHash) {
        SegmentPrefix deleted = journal.deleted.selectLonger(omitted);
        try (SharedFile digests = openIfPresent(SegmentDigests.FILE_NAME)) {
            SegmentDigests.verifyEntries(digests, owner, deleted.segmentCount());
        }
        var digest = new long[] {readPrefixDigest(deleted.segmentCount())};
        var laterInputHash = new long[1];
        var record = new HistoryRecord();
        Consumer<RecordBlock> addBlock = block -> {
            verifyOutcomes(block, isUndecidedInCheckpoint);
            for (int index = 0; index < block.getCount(); index++) {
                block.loadRecord(index, record);
                if (record.position <= checkpointPosition) {
                    digest[0] += RecordDigest.hashRecord(record, !isUndecidedInCheckpoint.test(record.position));
                } else if (record.position <= journal.mark.position()) {
                    laterInputHash[0] += RecordDigest.hashRecord(record, false);
                }
            }
        };
        long afterPosition = deleted.lastPosition();
        for (long number = deleted.segmentCount(); number < journal.sealed.segmentCount(); number++) {
            SharedFile shared = openSegmentFile(number);
            try (Segment segment = Segment.open(shared.file, shared.path, number)) {
                SegmentFooter footer = segment.readFooter();
                footer.requireDecided(shared.path);
                requireStart(number, segment.afterPosition(), afterPosition);
                afterPosition = footer.range().lastPosition();
                long segmentDigest = segment.computeDigest();
                requireDigest(
                        "segment=" + number, segmentDigest, readPrefixDigest(number + 1) - readPrefixDigest(number));
                if (afterPosition <= decidedPosition) {
                    digest[0] += segmentDigest;
                } else {
                    segment.visitBlocks(0, addBlock);
                }
            }
        }
        requireStart(getSealed().segmentCount(), getSealed().lastPosition(), afterPosition);
        visitUnsealedBlocks(true, addBlock);
        requireDigest("checkpointPosition=" + checkpointPosition, digest[0], checkpointDigest);
        // A restore starts the input hash again, possibly right after the checkpoint.
        long markHash = journal.mark.inputHash();
        if (laterInputHash[0] != markHash) {
            requireDigest(
                    "the input after checkpointPosition=" + checkpointPosition,
                    checkpointInputHash + laterInputHash[0],
                    markHash);
        }
    }

    /**
     * Compares the records after afterPosition with those of another history. Returns false if that has not computed all of them yet,
     * and throws if they differ.
     */
    public boolean compareRecords(long afterPosition, HistoryScanner other) {
        long endPosition = journal.mark.position();
        if (other.getEndPosition() < endPosition) {
            return false;
        }
        var digest = new long[1];
        var undecidedPositions = new LongHashSet();
        var record = new HistoryRecord();
        Consumer<RecordBlock> addBlock = block -> {
            for (int index = block.findIndex(afterPosition + 1); index < block.findIndex(endPosition + 1); index++) {
                block.loadRecord(index, record);
                if (record.outcome == Outcome.UNDECIDED) {
                    undecidedPositions.add(record.position);
                }
                digest[0] += RecordDigest.hashRecord(record, record.outcome != Outcome.UNDECIDED);
            }
        };
        long firstNumber = journal.deleted.selectLonger(omitted).segmentCount();
        for (long number = firstNumber; number < journal.sealed.segmentCount(); number++) {
            SharedFile shared = openSegmentFile(number);
            try (Segment segment = Segment.open(shared.file, shared.path, number)) {
                if (segment.readFooter().range().lastPosition() > afterPosition) {
                    segment.visitBlocks(0, addBlock);
                }
            }
        }
        visitUnsealedBlocks(true, addBlock);
        long expectedDigest = 0;
        for (boolean isFound = other.seekPosition(afterPosition + 1);
                isFound && other.record.position <= endPosition;
                isFound = other.next()) {
            boolean isDecided = !undecidedPositions.contains(other.record.position);
            if (isDecided && other.record.outcome == Outcome.UNDECIDED) {
                return false;
            }
            expectedDigest += RecordDigest.hashRecord(other.record, isDecided);
        }
        requireDigest("the records after position=" + afterPosition, digest[0], expectedDigest);
        return true;
    }

    private SegmentPrefix getSealed() {
        return journal.sealed.selectLonger(omitted);
    }

    /** Without visitsDecided, it skips most blocks that were written with all outcomes. */
    private void visitUnsealedBlocks(boolean visitsDecided, Consumer<RecordBlock> visitor) {
        Consumer<RecordBlock> visitWritten = block -> {
            journal.lateOutcomes.applyTo(block);
            visitor.accept(block);
        };
        long afterPosition = getSealed().lastPosition();
        for (long number = getSealed().segmentCount(); number < journal.activeNumber; number++) {
            SharedFile shared = openSegmentFile(number);
            try (Segment segment = Segment.open(shared.file, shared.path, number)) {
                SegmentFooter footer = segment.readFooter();
                requireStart(number, segment.afterPosition(), afterPosition);
                afterPosition = footer.range().lastPosition();
                if (visitsDecided || !footer.isDecided()) {
                    segment.visitBlocks(0, visitWritten);
                }
            }
        }
        requireStart(journal.activeNumber, journal.activeAfterPosition, afterPosition);
        int blockCount = journal.activeIndex.getBlockCount();
        if (blockCount > 0) {
            SharedFile shared = openSegmentFile(journal.activeNumber);
            try (var active = new Segment(journal.activeNumber, afterPosition, shared, journal.activeIndex)) {
                active.visitBlocks(journal.isActiveDecided && !visitsDecided ? blockCount - 1 : 0, visitWritten);
            }
        }
        var block = new RecordBlock(0);
        for (byte[] encoded : journal.getBufferedBlocks()) {
            block.decode(new ByteReader(encoded));
            visitor.accept(block);
        }
    }

    private long readPrefixDigest(long segmentCount) {
        try (SharedFile digests = openIfPresent(SegmentDigests.FILE_NAME)) {
            return SegmentDigests.readPrefixDigest(digests, owner, segmentCount);
        }
    }

    private void requireDigest(String subject, long digest, long expectedDigest) {
        if (digest != expectedDigest) {
            throw new CorruptDataException("history directory=%s has digest=%x for %s, expected=%x"
                    .formatted(directory, digest, subject, expectedDigest));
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
