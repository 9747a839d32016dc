package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SettingConflictException;
import com.hexmoor.server.runtime.SyncTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The part of a history that still changes, and the node-thread side of writing it. A block normally reaches its segment
 * once, with all of its outcomes. A sync puts the rest in the journal: the buffered blocks, late outcomes and marks.
 *
 * <pre>
 * first frame: byte version, varint segment size, then the fields of any frame
 * frame:       last mark, prefixes, marks, late outcomes, varint block count, sized blocks, the writer's state, owner
 * </pre>
 */
final class HistoryTail {
    private static final int MAX_BLOCKS_PER_WRITE = 64;

    /** Above a block's size, because the slice that completes a write adds further blocks. */
    private static final int WRITE_BYTES_PER_BLOCK = 12 << 10;

    /** With one more block, the writer's buffer still fits the processor's cache and the young generation. */
    private static final int MAX_WRITE_BYTES = 112 << 10;

    private static final int MAX_MARK_INTERVAL_BYTES = 32 << 10;

    /** Each mark in memory lengthens the interval by this, which keeps their number near 1,500. */
    private static final long MARK_INTERVAL_STEP_BYTES = 32;

    private static final int FRAME_OVERHEAD_BYTES = 1 << 10;
    private static final int MAX_JOURNAL_SLACK_BYTES = 8 << 20;

    /** Longer than a replica's own sync interval, so that it covers only the changes that come without input. */
    private static final long SYNC_INTERVAL_NANOS = 1_500_000_000;

    final long segmentBytes;
    final RecentBlocks blocks;
    final HistoryJournal journal;
    final UnverifiedOutcomes unverifiedOutcomes = new UnverifiedOutcomes();

    /** Replaced, never emptied, when segments are rewritten: a scanner may still be reading their earlier files. */
    LateOutcomes lateOutcomes;

    /** Every record through this position has had its outcome set. */
    long decidedPosition;

    private final NodeRuntime runtime;
    private final SegmentStore store;
    private final HistoryTasks tasks;
    private final SegmentWriter writer;
    /** The blocks of one write take at most a fifth of the memory for buffered blocks. */
    private final int blocksPerWrite;

    final SyncTimer syncTimer = new SyncTimer();
    private final BackgroundQueue writeQueue;
    private final BackgroundQueue syncQueue;

    /** A reply to a sibling ends at a stored mark, so a small heap needs them closer together. */
    private final long minMarkIntervalBytes;

    private LogCursor mark = LogCursor.START;
    private long bytesSinceStoredMark;
    private List<WritableBlock> writableBlocks = new ArrayList<>();
    private SegmentWriter.Progress written;
    private SegmentWriter.Progress durable;

    // What the journal already holds, or will hold when the current sync completes.
    private LateOutcomes unjournaledOutcomes = new LateOutcomes();
    private Set<RecordBlock.Encoded> journaledBlocks = Set.of();
    private long journaledPosition;

    /** The bytes that may be appended before the journal is replaced; at 0 or below, the next frame is complete. */
    private long journalBudgetBytes;

    private List<Runnable> syncCallbacks = new ArrayList<>();
    private boolean isDirty;
    private boolean isSyncing;
    private long nextSyncNanos;

    /** Restores the state of the last sync; throws {@link CorruptDataException} if it ends before minPosition. */
    HistoryTail(NodeRuntime runtime, SegmentStore store, HistoryTasks tasks, long memoryBytes, long minPosition) {
        this.runtime = runtime;
        this.store = store;
        this.tasks = tasks;
        journal = new HistoryJournal(store.directory);
        String journalPath = store.directory.getPath(HistoryJournal.FILE_NAME);
        JournalState state = journal.readState(minPosition);
        segmentBytes = FixedSettings.of(runtime.getCluster().settings()).segmentBytes();
        // A replica that is rebuilt with another size would cut other segments than those in the archive.
        if (state.endOffset > 0 && state.segmentBytes != segmentBytes) {
            throw new SettingConflictException("history_segment_bytes=%d cannot change: %s was created with %d"
                    .formatted(segmentBytes, journalPath, state.segmentBytes));
        }
        minMarkIntervalBytes = Math.min(memoryBytes / 512, segmentBytes / 16);
        blocksPerWrite = Math.clamp(memoryBytes >> 17, 1, MAX_BLOCKS_PER_WRITE);
        blocks = new RecentBlocks(segmentBytes, memoryBytes);
        writer = new SegmentWriter(
                store, segmentBytes, Math.min(blocksPerWrite * WRITE_BYTES_PER_BLOCK, MAX_WRITE_BYTES));
        mark = state.mark;
        journal.recoverFile(state);
        store.restoreState(state);
        writer.recoverFiles(state);
        written = writer.getProgress();
        durable = written;
        state.getBufferedBlocks().forEach(blocks::restoreBlock);
        lateOutcomes = state.lateOutcomes.copyRange(store.sealed.lastPosition(), Long.MAX_VALUE);
        writeQueue = runtime.createBackgroundQueue("history-write");
        syncQueue = runtime.createBackgroundQueue("history-sync");
    }

    LogCursor getMark() {
        return mark;
    }

    SegmentWriter.Progress getWritten() {
        return written;
    }

    SegmentWriter.Progress getDurable() {
        return durable;
    }

    /** Blocks that wait for a fuller write are no backlog: execution must continue for that write to start. */
    long getUnwrittenBytes() {
        return blocks.getUnwrittenBytes(writableBlocks.size());
    }

    long reserve(long position, long timeMillis, int payloadLength) {
        if (position <= mark.position() || payloadLength > HistoryRecord.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("position=%d or payloadLength=%d is out of range at markPosition=%d"
                    .formatted(position, payloadLength, mark.position()));
        }
        bytesSinceStoredMark += payloadLength;
        return blocks.reserve(position, timeMillis, payloadLength);
    }

    /** Reserves elements from start on until the last block is full, and returns the index after them. */
    int fillLastBlock(long[] positions, long[] timesMillis, int[] payloadLengths, int start, int limit, long[] slots) {
        int end = blocks.fillLastBlock(positions, timesMillis, payloadLengths, start, limit);
        long baseSlot = slots[start - 1] - (start - 1);
        int byteCount = 0;
        for (int index = start; index < end; index++) {
            slots[index] = baseSlot + index;
            byteCount += payloadLengths[index];
        }
        bytesSinceStoredMark += byteCount;
        return end;
    }

    void update(long position, int outcome, RecordDetails details) {
        isDirty = true;
        // A replay after a restart decides sealed records again.
        if (!blocks.update(position, outcome, details) && position > store.sealed.lastPosition()) {
            lateOutcomes.add(position, outcome, details);
            unjournaledOutcomes.add(position, outcome, details);
        }
    }

    void appendMark(LogCursor cursor) {
        if (cursor.position() > mark.position()) {
            mark = cursor;
            isDirty = true;
            if (bytesSinceStoredMark
                    >= Math.min(
                            MAX_MARK_INTERVAL_BYTES,
                            minMarkIntervalBytes + MARK_INTERVAL_STEP_BYTES * store.activeMarks.getCount())) {
                store.activeMarks.add(cursor);
                bytesSinceStoredMark = 0;
            }
        }
    }

    /** Schedules a sync for a change of the store's prefixes. */
    void markDirty() {
        isDirty = true;
    }

    void sync(Runnable onDurable) {
        syncCallbacks.add(onDurable);
        if (!isSyncing) {
            startSync();
        }
    }

    /** Starts due writes and syncs, and returns when to call again. */
    long doWork(long nowNanos) {
        blocks.takeWritableBlocks(mark.position(), writableBlocks);
        if (writableBlocks.size() >= blocksPerWrite) {
            startWrite(() -> {}, () -> {});
        }
        if (isDirty && !isSyncing && nowNanos >= nextSyncNanos) {
            startSync();
        }
        return isDirty && !isSyncing ? nextSyncNanos : Long.MAX_VALUE;
    }

    private void startWrite(Runnable afterWriteTask, Runnable onWritten) {
        List<WritableBlock> taken = writableBlocks;
        writableBlocks = new ArrayList<>();
        Supplier<SegmentWriter.Progress> task = () -> {
            writer.appendBlocks(taken);
            afterWriteTask.run();
            return writer.getProgress();
        };
        tasks.compute(writeQueue, task, progress -> {
            written = progress;
            blocks.markWritten(taken.size());
            onWritten.run();
        });
    }

    private void startSync() {
        List<Runnable> callbacks = syncCallbacks;
        syncCallbacks = new ArrayList<>();
        isSyncing = true;
        syncTimer.onSyncStarted(runtime.getNanoTime());
        isDirty = false;
        nextSyncNanos = runtime.getNanoTime() + SYNC_INTERVAL_NANOS;
        blocks.takeWritableBlocks(mark.position(), writableBlocks);
        boolean isComplete = journalBudgetBytes <= 0;
        ByteWriter frame = encodeFrame(isComplete);

        Runnable completeFrame = () -> {
            writer.encodeState(isComplete, frame);
            frame.writeString(store.directory.owner.root());
        };
        startWrite(completeFrame, () -> commitFrame(frame, isComplete, callbacks));
    }

    /** The frame names blocks in the segments, so those become durable first. */
    private void commitFrame(ByteWriter frame, boolean isComplete, List<Runnable> callbacks) {
        journalBudgetBytes = isComplete
                ? frame.getLength() + Math.min(MAX_JOURNAL_SLACK_BYTES, segmentBytes / 4)
                : journalBudgetBytes - frame.getLength();
        SegmentWriter.Progress committed = written;
        Supplier<SegmentWriter.Progress> task = () -> {
            store.directory.sync();
            if (isComplete) {
                journal.replaceFrames(frame);
            } else {
                journal.appendFrame(frame);
            }
            return committed;
        };
        tasks.compute(syncQueue, task, progress -> {
            durable = progress;
            callbacks.forEach(Runnable::run);
            isSyncing = false;
            syncTimer.onSyncCompleted();
            if (!syncCallbacks.isEmpty()) {
                startSync();
            }
        });
    }

    /** Encodes a frame up to the writer's state. */
    private ByteWriter encodeFrame(boolean isComplete) {
        List<RecordBlock.Encoded> buffered = blocks.encodeBufferedBlocks(mark.position());
        List<RecordBlock.Encoded> changed = buffered.stream()
                .filter(block -> isComplete || !journaledBlocks.contains(block))
                .toList();
        int blockBytes =
                changed.stream().mapToInt(block -> block.bytes().length).sum();
        ByteWriter frame = HistoryJournal.createFrame(blockBytes + blockBytes / 8 + FRAME_OVERHEAD_BYTES);
        if (isComplete) {
            frame.writeByte(HistoryFormat.VERSION).writeVarint(segmentBytes);
        }
        mark.encodeWithInputHash(frame);
        store.encodePrefixes(frame);
        store.activeMarks.encode(isComplete ? 0 : journaledPosition, mark.position(), frame);
        (isComplete ? lateOutcomes : unjournaledOutcomes).encode(frame);
        frame.writeVarint(changed.size());
        changed.forEach(block -> frame.writeSizedBytes(block.bytes()));
        journaledBlocks = Set.copyOf(buffered);
        journaledPosition = mark.position();
        unjournaledOutcomes = new LateOutcomes();
        return frame;
    }
}
