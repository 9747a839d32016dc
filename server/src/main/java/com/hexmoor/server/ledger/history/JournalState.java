package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of the last valid sync in a journal. {@link HistoryTail} gives the format of the frames. */
final class JournalState {
    private static final int MIN_SEGMENT_BYTES = 4096;

    final MarkList activeMarks = new MarkList();
    final LateOutcomes lateOutcomes = new LateOutcomes();

    /** The end of the last valid frame; 0 without a journal. */
    long endOffset;

    long segmentBytes;
    LogCursor mark = LogCursor.START;
    SegmentPrefix sealed = SegmentPrefix.EMPTY;
    SegmentPrefix archived = SegmentPrefix.EMPTY;
    SegmentPrefix deleted = SegmentPrefix.EMPTY;
    long activeNumber;
    long activeAfterPosition;
    long activePayloadBytes;
    boolean isActiveDecided = true;
    SegmentIndex activeIndex = new SegmentIndex();

    private final TreeMap<Long, byte[]> blocksByFirstPosition = new TreeMap<>();

    /**
     * Reads the leading valid frames of file, which is null if there is no journal. It changes nothing.
     *
     * @throws CorruptDataException if they belong to another owner, or end before checkpointPosition
     */
    JournalState(@Nullable DiskFile file, String path, FileOwner owner, long checkpointPosition) {
        // The first frame was synced before the file got its name, so only a later one can be torn.
        ByteReader frame = file == null ? null : HistoryFormat.readBlock(file, path, 0);
        if (frame != null) {
            restoreFirstFrame(frame, path, owner);
        }
        while (file != null && frame != null) {
            endOffset += frame.getArray().length;
            frame = readLaterFrame(file, path);
            if (frame != null) {
                restoreOwnedFrame(frame, path, owner);
            }
        }
        if (mark.position() < checkpointPosition) {
            throw new CorruptDataException("history file=%s ends at position=%d, before checkpointPosition=%d"
                    .formatted(path, mark.position(), checkpointPosition));
        }
    }

    /** Returns the encoded blocks that are in no segment yet, in order. */
    Collection<byte[]> getBufferedBlocks() {
        return blocksByFirstPosition.tailMap(getWrittenPosition(), false).values();
    }

    private long getWrittenPosition() {
        int blockCount = activeIndex.getBlockCount();
        return blockCount == 0 ? activeAfterPosition : activeIndex.getLastPosition(blockCount - 1);
    }

    private @Nullable ByteReader readLaterFrame(DiskFile file, String path) {
        try {
            return endOffset < file.getSize() ? HistoryFormat.readBlock(file, path, endOffset) : null;
        } catch (CorruptDataException tornFrame) {
            return null;
        }
    }

    /**
     * The first block of another kind of file has a valid checksum too, so the version counts only in a block that has the
     * structure of a frame. An unknown one then stops the node, because a rebuild would delete the files.
     */
    private void restoreFirstFrame(ByteReader frame, String path, FileOwner owner) {
        int version;
        try {
            version = frame.readByte();
            segmentBytes = frame.readVarint();
        } catch (MalformedDataException cause) {
            throw createKindMismatch(path, String.valueOf(cause.getMessage()));
        }
        if (Long.bitCount(segmentBytes) != 1 || segmentBytes < MIN_SEGMENT_BYTES) {
            throw createKindMismatch(path, "segmentBytes=" + segmentBytes);
        }
        restoreOwnedFrame(frame, path, owner);
        if (version != HistoryFormat.VERSION) {
            throw new IllegalStateException("history file=%s has formatVersion=%d, but this build reads %d"
                    .formatted(path, version, HistoryFormat.VERSION));
        }
    }

    private void restoreOwnedFrame(ByteReader frame, String path, FileOwner owner) {
        try {
            restoreFrame(frame);
            if (!frame.readString().equals(owner.root())) {
                throw new CorruptDataException("history file=" + path + " belongs to another ledger");
            }

        } catch (MalformedDataException | IndexOutOfBoundsException cause) {
            throw createKindMismatch(path, String.valueOf(cause.getMessage()));
        }
    }

    private CorruptDataException createKindMismatch(String path, String detail) {
        return new CorruptDataException("history file=%s has a block at offset=%d that is no journal frame: %s"
                .formatted(path, endOffset, detail));
    }

    private void restoreFrame(ByteReader frame) {
        mark = LogCursor.decodeWithInputHash(frame);
        sealed = SegmentPrefix.decode(frame);
        archived = SegmentPrefix.decode(frame);
        deleted = SegmentPrefix.decode(frame);
        activeMarks.addEncoded(frame);
        lateOutcomes.addEncoded(frame);
        for (int remaining = frame.readCount(); remaining > 0; remaining--) {
            byte[] block = frame.readSizedBytes();
            blocksByFirstPosition.put(RecordBlock.decodeFirstPosition(block), block);
        }
        long number = frame.readVarint();
        activeIndex = number == activeNumber ? activeIndex : new SegmentIndex();
        activeNumber = number;
        activeAfterPosition = frame.readVarint();
        activePayloadBytes = frame.readVarint();
        isActiveDecided = frame.readBoolean();
        activeIndex.addEncoded(frame);
    }
}
