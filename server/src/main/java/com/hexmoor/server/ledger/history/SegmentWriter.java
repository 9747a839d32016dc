package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends blocks to the active segment, and cuts it after the block that brings its payloads to segmentBytes. The cut
 * depends only on the operations, so it is the same on every replica. Only the write queue uses it after recovery.
 */
final class SegmentWriter {
    private final SegmentStore store;
    private final long segmentBytes;
    private final int writeBytes;
    private long number;
    private long afterPosition;
    private long payloadBytes;
    private boolean isDecided = true;
    private SegmentIndex index = new SegmentIndex();
    private int journaledBlockCount;
    private @Nullable Segment segment;
    private @Nullable SegmentOutput output;

    SegmentWriter(SegmentStore store, long segmentBytes, int writeBytes) {
        this.store = store;
        this.segmentBytes = segmentBytes;
        this.writeBytes = writeBytes;
    }

    /** The state of the files after a write. */
    record Progress(long fullCount, long fullPosition, long writtenPosition, long activeBytes) {}

    Progress getProgress() {
        int blockCount = index.getBlockCount();
        long writtenPosition = blockCount == 0 ? afterPosition : index.getLastPosition(blockCount - 1);
        return new Progress(number, afterPosition, writtenPosition, index.getEndOffset());
    }

    void appendBlocks(List<WritableBlock> blocks) {
        for (int start = 0, end = 0; start < blocks.size(); start = end) {
            for (; end < blocks.size() && payloadBytes < segmentBytes; end++) {
                payloadBytes += blocks.get(end).payloadBytes();
                isDecided &= blocks.get(end).isDecided();
            }
            if (segment == null) {
                activate(store.directory.create(HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX)));
            }
            SegmentOutput activeOutput = Objects.requireNonNull(output);
            activeOutput.appendBlocks(blocks.subList(start, end));
            WritableBlock last = blocks.get(end - 1);
            var range = new SegmentRange(number, afterPosition, last.lastPosition(), last.lastTimeMillis());
            boolean isFull = payloadBytes >= segmentBytes;
            if (isFull) {
                activeOutput.appendFooter(range, isDecided);
            }
            store.directory.addUnsynced(Objects.requireNonNull(segment).shared());
            if (isFull) {
                startNextSegment(range);
            }
        }
    }

    /** Encodes the state for the journal, with the whole index or with the entries since the last call. */
    void encodeState(boolean isComplete, ByteWriter out) {
        out.writeVarint(number)
                .writeVarint(afterPosition)
                .writeVarint(payloadBytes)
                .writeBoolean(isDecided);
        index.encode(isComplete ? 0 : journaledBlockCount, out);
        journaledBlockCount = index.getBlockCount();
    }

    /** Restores state, and cuts the files to it. Of the segments, it reads only the last block of the active one. */
    void recoverFiles(JournalState state) {
        number = state.activeNumber;
        afterPosition = state.activeAfterPosition;
        payloadBytes = state.activePayloadBytes;
        isDecided = state.isActiveDecided;
        index = state.activeIndex;
        store.activeMarks.removeThrough(afterPosition);
        store.setActive(number, null);
        store.recoverCatalog(number, afterPosition);
        HistoryDirectory directory = store.directory;
        if (index.getBlockCount() > 0) {
            SharedFile shared = directory.openOrCreate(HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX));
            activate(shared).readBlocks(index.getBlockCount() - 1, 0, new ByteWriter());
            shared.file.truncate(index.getEndOffset());
        }
        for (long later = index.getBlockCount() > 0 ? number + 1 : number; ; later++) {
            String name = HistoryFormat.getFileName(later, HistoryFormat.SEGMENT_SUFFIX);
            if (!directory.disk.exists(directory.getPath(name))) {
                return;
            }
            directory.delete(name);
        }
    }

    private Segment activate(SharedFile shared) {
        segment = new Segment(number, afterPosition, shared, index);
        output = new SegmentOutput(segment, writeBytes);
        store.setActive(number, segment);
        return segment;
    }

    private void startNextSegment(SegmentRange completed) {
        try (SharedFile marks = store.directory.create(HistoryFormat.getFileName(number, HistoryFormat.MARKS_SUFFIX))) {
            var payload = new ByteWriter();
            store.activeMarks.encode(0, completed.lastPosition(), payload);
            HistoryFormat.writeBlock(marks.file, 0, payload);
            store.directory.addUnsynced(marks);
        }
        store.catalog.addRange(completed);
        number++;
        afterPosition = completed.lastPosition();
        payloadBytes = 0;
        isDecided = true;
        index = new SegmentIndex();
        journaledBlockCount = 0;
        segment = null;
        output = null;
        store.setActive(number, null);
        store.activeMarks.removeThrough(afterPosition);
    }
}
