package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one ledger replica with their outcomes, in position order; also its write-ahead log. A location is
 * a record's byte offset in the whole history. A mark is a record that holds a cursor: every operation of the ledger
 * through that cursor precedes it.
 *
 * <p>Records wait in memory for one or two write intervals, so that most outcomes reach the disk with their record.
 * Background readers see only the files, so they share no memory with execution. Methods are for the node thread
 * unless stated. No callback runs after {@link #close()} or after corruption has been found.
 */
public final class History {
    private static final long WRITE_INTERVAL_NANOS = 100_000_000;
    private static final long SYNC_INTERVAL_NANOS = 1_000_000_000;
    private static final int PAGES_PER_WRITE = 32;
    private static final int BYTES_PER_LATE_OUTCOME = 32;

    private final NodeRuntime runtime;
    private final HistoryFiles files;
    private final HistoryWriter writer;
    private final HistoryPages pages;
    private final BackgroundQueue writeQueue;
    private final BackgroundQueue syncQueue;
    private final BackgroundQueue readQueue;

    /** Separate, because a sibling whose fetch waits behind many lookups turns to the log, and then needs lookups too. */
    private final BackgroundQueue outcomeQueue;

    private final long writeThresholdBytes;
    private final long replayFromLocation;

    // writtenLocation <= handedLocation <= markLocation, and each is the end of a mark.
    private long markLocation;
    private long handedLocation;
    private long writtenLocation;
    /** The value of markLocation when the current write interval began. */
    private long intervalLocation;
    /** Records before this location have had their time in memory. */
    private long dueLocation;

    private long markPosition;
    private long nextIntervalNanos;
    private long nextSyncNanos;

    /** Outcomes, by location, of records that have left memory. */
    private Long2LongHashMap lateOutcomes = new Long2LongHashMap(Outcome.UNDECIDED);

    private Long2LongHashMap handedOutcomes = new Long2LongHashMap(Outcome.UNDECIDED);
    private List<Runnable> flushCallbacks = new ArrayList<>();
    private boolean hasUnhandedOutcomes;
    private boolean isWriteDue;
    private boolean isWriting;
    private boolean needsSync;
    private boolean isSyncing;
    private boolean isClosed;
    private volatile @Nullable CorruptDataException corruption;

    /**
     * Validates the files from replayFromLocation on, and cuts them after the last valid mark.
     *
     * @throws CorruptDataException if that mark ends before replayFromLocation
     */
    public History(NodeRuntime runtime, String directory, long replayFromLocation) {
        this.runtime = runtime;
        this.replayFromLocation = replayFromLocation;
        Settings settings = runtime.getCluster().settings();
        long memoryBytes = runtime.getMemoryBytes()
                / Math.max(1, runtime.getSelf().ledgers().size());
        long pageBytes = settings.getLong("history_page_bytes", memoryBytes / 1024);
        pageBytes = Long.highestOneBit(Math.clamp(pageBytes, HistoryPages.MIN_PAGE_BYTES, 256 << 10));
        writeThresholdBytes = pageBytes * PAGES_PER_WRITE;
        files = new HistoryFiles(runtime.getDisk(), directory, settings.getLong("history_segment_bytes", 32 << 20));
        writer = new HistoryWriter(files);
        HistoryWriter.Tail tail;
        try {
            tail = writer.recover(replayFromLocation);
        } catch (CorruptDataException exception) {
            files.close();
            throw exception;
        }
        markPosition = tail.position();
        markLocation = handedLocation = writtenLocation = intervalLocation = dueLocation = tail.endLocation();
        pages = new HistoryPages((int) pageBytes, markLocation);
        writeQueue = runtime.createBackgroundQueue("history-write");
        syncQueue = runtime.createBackgroundQueue("history-sync");
        readQueue = runtime.createBackgroundQueue("history-read");
        outcomeQueue = runtime.createBackgroundQueue("history-outcomes");
    }

    public static int getRecordBytes(int payloadLength) {
        return HistoryRecord.HEADER_BYTES + payloadLength;
    }

    public long getEndLocation() {
        return pages.getEndLocation();
    }

    /** Returns the location of a new record, which must be written before the next mark. */
    public long reserve(int payloadLength) {
        return pages.reserve(getRecordBytes(payloadLength));
    }

    /** Fills a reserved record, with outcome UNDECIDED and auxiliary value 0. Workers may call it. */
    public void write(long location, long position, long timeMillis, byte[] payload, int offset, int length) {
        byte[] buffer = pages.getBuffer(location);
        int recordOffset = pages.getOffset(location);
        HistoryRecord.putHeader(buffer, recordOffset, length, position, timeMillis);
        System.arraycopy(payload, offset, buffer, recordOffset + HistoryRecord.HEADER_BYTES, length);
    }

    /** Sets the auxiliary value of a record after the last mark. Workers may call it. */
    public void setAuxiliary(long location, long value) {
        if (location < markLocation) {
            throw new IllegalStateException("location=" + location + " precedes markLocation=" + markLocation);
        }
        HistoryRecord.putAuxiliary(pages.getBuffer(location), pages.getOffset(location), value);
    }

    /** Sets the outcome of a record of any age. Workers may call it for records after the last mark. */
    public void setOutcome(long location, int outcome) {
        if (location >= pages.getStartLocation()) {
            HistoryRecord.putOutcome(pages.getBuffer(location), pages.getOffset(location), outcome);
            if (location >= handedLocation) {
                return;
            }
            pages.markDirty(location);
        } else {
            lateOutcomes.put(location, outcome);
        }
        hasUnhandedOutcomes = true;
    }

    /** Appends a mark. One that directly follows a mark that is still only in memory replaces that mark. */
    public void appendMark(LogCursor cursor) {
        boolean followsMark = getEndLocation() == markLocation;
        if (cursor.position() <= markPosition) {
            if (followsMark) {
                return;
            }
            throw new IllegalStateException("cursor=" + cursor + " does not follow markPosition=" + markPosition);
        }
        long location =
                followsMark && markLocation > handedLocation ? markLocation - HistoryRecord.HEADER_BYTES : reserve(0);
        HistoryRecord.putMark(pages.getBuffer(location), pages.getOffset(location), cursor);
        markLocation = getEndLocation();
        markPosition = cursor.position();
    }

    /** Copies the record at location into the view. Workers may call it concurrently. */
    public void read(long location, HistoryRecord into) {
        byte[] target = into.getBuffer();
        if (location >= pages.getStartLocation()) {
            byte[] buffer = pages.getBuffer(location);
            int offset = pages.getOffset(location);
            System.arraycopy(buffer, offset, target, 0, HistoryRecord.getLength(buffer, offset));
            into.load(target, 0);
        } else {
            into.parse(target, 0, files.read(location, target, 0, target.length));
            into.outcome = getCurrentOutcome(location, into.outcome);
            if (location < replayFromLocation) {
                // A crashed process may have left this outcome unsynced, and the caller will now rely on it.
                files.adoptSegment(location);
                files.adoptSegment(location + HistoryRecord.OUTCOME_END);
            }
        }
    }

    /** Returns the records from fromLocation through the first mark that ends maxBytes later, or the last mark. */
    public byte[] readForReplay(long fromLocation, int maxBytes) {
        var out = new ByteWriter(Math.clamp(markLocation - fromLocation, 0, maxBytes));
        var scanner = new HistoryScanner(files, pages.getStartLocation());
        HistoryRecord record = scanner.record;
        scanner.seekRecord(fromLocation);
        for (long location = fromLocation; location < markLocation; location = fromLocation + out.getLength()) {
            int offset = out.getLength();
            if (scanner.next()) {
                record.copyTo(out);
                if (record.outcome == Outcome.UNDECIDED) {
                    HistoryRecord.putOutcome(out.getArray(), offset, getCurrentOutcome(location, record.outcome));
                }
            } else {
                read(location, record);
                record.copyTo(out);
                record.seal(out.getArray(), offset);
            }
            if (record.isMark() && out.getLength() >= maxBytes) {
                break;
            }
        }
        return out.toByteArray();
    }

    /** Appends to out, in the background, about maxBytes of any records after afterPosition, ending with a mark. */
    public void fetchAfter(long afterPosition, int maxBytes, ByteWriter out, Consumer<ByteWriter> onRead) {
        flush(() ->
                scan(readQueue, scanner -> HistoryFetches.copyRecords(scanner, afterPosition, maxBytes, out), onRead));
    }

    /** Looks up positions in the background, and then, on the node thread, adds the decided ones to the stream. */
    public void findOutcomes(long[] ascendingPositions, ResultStream into, Runnable onDone) {
        flush(() -> scan(outcomeQueue, scanner -> HistoryFetches.readOutcomes(scanner, ascendingPositions), found -> {
            HistoryFetches.addOutcomes(found, into);
            onDone.run();
        }));
    }

    /** Runs onWritten once scanners see everything through the last mark, and all outcomes set so far. */
    public void flush(Runnable onWritten) {
        flushCallbacks.add(onWritten);
        startWrite();
    }

    /** Like {@link #flush}, and also waits until that data, and every outcome that has been read, is durable. */
    public void sync(Runnable onDurable) {
        flush(() -> startSync(onDurable));
    }

    /** Runs reader on queue over what has been written. Corruption that it finds is rethrown from {@link #doWork}. */
    public <T> void scan(BackgroundQueue queue, Function<HistoryScanner, T> reader, Consumer<T> onRead) {
        var scanner = new HistoryScanner(files, writtenLocation);
        var result = new ArrayList<T>(1);
        executeInBackground(queue, () -> result.add(reader.apply(scanner)), () -> onRead.accept(result.getFirst()));
    }

    <T> void scan(Function<HistoryScanner, T> reader, Consumer<T> onRead) {
        scan(readQueue, reader, onRead);
    }

    long getMarkLocation() {
        return markLocation;
    }

    /** Starts due writes and syncs, and returns when to call again. */
    public long doWork(long nowNanos) {
        CorruptDataException found = corruption;
        if (found != null) {
            throw found;
        }
        boolean hasWork = dueLocation < markLocation || hasUnhandedOutcomes;
        if (hasWork && (nowNanos >= nextIntervalNanos || markLocation - intervalLocation >= writeThresholdBytes)) {
            dueLocation = intervalLocation;
            intervalLocation = markLocation;
            nextIntervalNanos = nowNanos + WRITE_INTERVAL_NANOS;
            isWriteDue = dueLocation > handedLocation || hasUnhandedOutcomes;
            startWrite();
        }
        if (needsSync && !isSyncing && nowNanos >= nextSyncNanos) {
            isSyncing = true;
            pages.trimFreeBuffers();
            startSync(() -> isSyncing = false);
        }
        return Math.min(
                hasWork ? nextIntervalNanos : Long.MAX_VALUE, needsSync && !isSyncing ? nextSyncNanos : Long.MAX_VALUE);
    }

    /** Returns the backlog of the background writer, which excludes records that wait in memory by design. */
    public long getUnwrittenBytes() {
        long lateOutcomeCount = (long) lateOutcomes.size() + handedOutcomes.size();
        return Math.max(0, dueLocation - writtenLocation) + lateOutcomeCount * BYTES_PER_LATE_OUTCOME;
    }

    /** Abandons unwritten data and background tasks. */
    public void close() {
        isClosed = true;
        files.close();
    }

    private int getCurrentOutcome(long location, int storedOutcome) {
        if (storedOutcome != Outcome.UNDECIDED) {
            return storedOutcome;
        }
        long outcome = lateOutcomes.get(location);
        return (int) (outcome != Outcome.UNDECIDED ? outcome : handedOutcomes.get(location));
    }

    private void startWrite() {
        if (isWriting || (!isWriteDue && flushCallbacks.isEmpty())) {
            return;
        }
        List<Runnable> callbacks = flushCallbacks;
        long endLocation = callbacks.isEmpty() ? Math.max(dueLocation, handedLocation) : markLocation;
        List<HistoryPages.Range> ranges = pages.takeRanges(handedLocation, endLocation);
        Long2LongHashMap outcomes = lateOutcomes;
        lateOutcomes = handedOutcomes;
        handedOutcomes = outcomes;
        flushCallbacks = new ArrayList<>();
        handedLocation = endLocation;
        hasUnhandedOutcomes = false;
        isWriteDue = false;
        isWriting = true;
        Runnable task = () -> {
            writer.writeRanges(ranges);
            writer.writeOutcomes(outcomes);
        };
        executeInBackground(writeQueue, task, () -> {
            isWriting = false;
            needsSync |= !ranges.isEmpty() || !outcomes.isEmpty();
            writtenLocation = endLocation;
            handedOutcomes = new Long2LongHashMap(Outcome.UNDECIDED);
            pages.evictBefore(Math.min(dueLocation, writtenLocation));
            callbacks.forEach(Runnable::run);
            startWrite();
        });
    }

    private void startSync(Runnable onDurable) {
        needsSync = false;
        nextSyncNanos = runtime.getNanoTime() + SYNC_INTERVAL_NANOS;
        executeInBackground(syncQueue, files::sync, onDurable);
    }

    private void executeInBackground(BackgroundQueue queue, Runnable task, Runnable onCompleted) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (CorruptDataException exception) {
                corruption = exception;
            } catch (CancellationException closed) {
                // The history was closed, so the result is not needed.
            }
        };
        queue.execute(guardedTask, () -> {
            if (!isClosed && corruption == null) {
                onCompleted.run();
            }
        });
    }
}
