package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the runs of format version 2 with the history, in the background. Their pages do not identify their file, so
 * until this has finished they cannot prove an id absent. A page of another run changes the entry count, repeats a position,
 * or has a key that the record at its position lacks.
 *
 * <p>For each window of positions, it collects the runs' positions in a bitmap and sums a hash of their entries. It then
 * subtracts the same hash of each record, in the history's order. An entry whose record the archive has lost is only counted and
 * checked for a repeated position.
 */
final class Version2RunVerifier {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    /** A missing segment counts as lost only this long after the start, because a sibling may upload it again. */
    private static final long MISSING_SEGMENT_TIMEOUT_NANOS = 120_000_000_000L;

    private final NodeRuntime runtime;
    private final IdRecords records;
    private final IdHasher hasher;
    private final List<IdRun> runs;
    private final Runnable onVerified;
    private final BackgroundQueue queue;
    private final int windowPositions;
    private final int rangePageCount;
    private final long lastPosition;
    private final long missingSegmentDeadlineNanos;

    // Only tasks use these. After an unavailable record, the next task continues from them.
    private final BitSet unreadOffsets = new BitSet();
    private final BitSet lostOffsets = new BitSet();
    private long lostRecordCount;
    private long windowStart;
    private long hashSum;
    private long entryCount;

    private boolean isRunning;
    private long nextAttemptNanos;
    private volatile boolean isComplete;
    private volatile boolean isClosed;
    private volatile @Nullable CorruptDataException corruption;

    /** Starts the verification of runs, which must be all with the hash of format version 2. */
    Version2RunVerifier(
            NodeRuntime runtime,
            IdRecords records,
            IdHasher hasher,
            IdLimits limits,
            List<IdRun> runs,
            Runnable onVerified) {
        this.runtime = runtime;
        this.records = records;
        this.hasher = hasher;
        this.runs = runs;
        this.onVerified = onVerified;
        queue = runtime.createBackgroundQueue("id-verify");
        windowPositions = Math.clamp(limits.filterBytes(), 4096, 1 << 30);
        windowStart = -windowPositions;
        rangePageCount = limits.rangePageCount();
        lastPosition =
                runs.stream().mapToLong(run -> run.layout().lastPosition).max().orElse(0);
        missingSegmentDeadlineNanos = runtime.getNanoTime() + MISSING_SEGMENT_TIMEOUT_NANOS;
        runs.forEach(run -> run.file().retain());
        startAttempt();
    }

    /** Compares the first entry of run with its record if that is local, which detects another ledger's whole file at once. */
    static void checkFirstEntry(IdRun run, IdRecords records, IdHasher hasher) {
        var entries = new IdEntries();
        run.layout().readPage(run.file(), 0, entries);
        long position = entries.count == 0 ? 0 : entries.values[0] >>> IdSource.TAG_BITS;
        if (position > records.getLocalPosition()
                && records.getMatcher().hashRecordKey(position, hasher) >>> IdSource.KEY_SHIFT != entries.keys[0]) {
            throw new CorruptDataException(
                    "file " + run.file().name + " has another id than the history at position=" + position);
        }
    }

    /** Returns when to call again, and throws {@link CorruptDataException} if the runs contradict the history. */
    long doWork(long nowNanos) {
        CorruptDataException exception = corruption;
        if (exception != null) {
            throw exception;
        }
        if (!isRunning && nowNanos >= nextAttemptNanos) {
            startAttempt();
        }
        return isRunning ? Long.MAX_VALUE : nextAttemptNanos;
    }

    void close() {
        isClosed = true;
        queue.execute(() -> runs.forEach(run -> run.file().release()), () -> {});
    }

    private void startAttempt() {
        isRunning = true;
        boolean skipsLostRecords = runtime.getNanoTime() >= missingSegmentDeadlineNanos;
        records.scan(lastPosition, queue, matcher -> verifyWindows(matcher, skipsLostRecords), () -> {
            isRunning = false;
            nextAttemptNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
            if (isComplete && !isClosed) {
                if (lostRecordCount > 0) {
                    runtime.log(System.Logger.Level.ERROR, "id_records_lost", "record_count", lostRecordCount);
                }
                close();
                onVerified.run();
            }
        });
    }

    private void verifyWindows(IdRecords.Matcher matcher, boolean skipsLostRecords) {
        try {
            if (skipsLostRecords) {
                skipLostRecords(matcher);
            }
            for (subtractRecords(matcher); !isClosed; subtractRecords(matcher)) {
                if (!lostOffsets.isEmpty()) {
                    runs.forEach(run -> visitRun(run, this::subtractLostEntries));
                    lostOffsets.clear();
                }
                if (hashSum != 0 && !isClosed) {
                    throw new CorruptDataException("files %s have other ids than the history after position=%d"
                            .formatted(runs.stream().map(run -> run.file().name).toList(), windowStart));
                }
                windowStart += windowPositions;
                if (windowStart > lastPosition) {
                    isComplete = true;
                    return;
                }
                runs.forEach(run -> visitRun(run, entries -> addEntries(run, entries)));
            }
        } catch (CorruptDataException exception) {
            corruption = exception;
        }
    }

    /** Continues after the record that ended the previous task, and after those that follow it, if they are lost. */
    private void skipLostRecords(IdRecords.Matcher matcher) {
        long lostEndPosition = 0;
        for (int offset = unreadOffsets.nextSetBit(0);
                offset >= 0 && !isClosed;
                offset = unreadOffsets.nextSetBit(offset)) {
            long position = windowStart + offset;
            lostEndPosition = position > lostEndPosition ? matcher.findLostRangeEnd(position) : lostEndPosition;
            if (position > lostEndPosition) {
                return;
            }
            unreadOffsets.clear(offset);
            lostOffsets.set(offset);
            lostRecordCount++;
        }
    }

    private void subtractLostEntries(IdEntries entries) {
        for (int index = 0; index < entries.count; index++) {
            long position = entries.values[index] >>> IdSource.TAG_BITS;
            long offset = position - windowStart;
            if (offset >= 0 && offset < windowPositions && lostOffsets.get((int) offset)) {
                hashSum -= hashEntry(entries.keys[index], position);
            }
        }
    }

    private void visitRun(IdRun run, Consumer<IdEntries> visitor) {
        IdLayout layout = run.layout();
        if (layout.lastPosition < windowStart || layout.firstPosition >= windowStart + windowPositions) {
            return;
        }
        entryCount = 0;
        var entries = new IdEntries();
        for (long page = 0; layout.getStartKey(page) < IdSource.KEY_LIMIT; page += rangePageCount) {
            if (isClosed) {
                return;
            }
            run.visitRange(layout.getStartKey(page), layout.getStartKey(page + rangePageCount), entries, () -> {
                entryCount += entries.count;
                visitor.accept(entries);
            });
        }
        if (entryCount != layout.entryCount) {
            throw new CorruptDataException(
                    "file %s has entryCount=%d, expected=%d".formatted(run.file().name, entryCount, layout.entryCount));
        }
    }

    private void addEntries(IdRun run, IdEntries entries) {
        for (int index = 0; index < entries.count; index++) {
            long position = entries.values[index] >>> IdSource.TAG_BITS;
            long offset = position - windowStart;
            if (offset >= 0 && offset < windowPositions) {
                if (unreadOffsets.get((int) offset)) {
                    throw new CorruptDataException("file " + run.file().name + " repeats position=" + position);
                }
                unreadOffsets.set((int) offset);
                hashSum += hashEntry(entries.keys[index], position);
            }
        }
    }

    private void subtractRecords(IdRecords.Matcher matcher) {
        for (int offset = unreadOffsets.nextSetBit(0);
                offset >= 0 && !isClosed;
                offset = unreadOffsets.nextSetBit(offset)) {
            long position = windowStart + offset;
            hashSum -= hashEntry(matcher.hashRecordKey(position, hasher) >>> IdSource.KEY_SHIFT, position);
            unreadOffsets.clear(offset);
        }
    }

    private static long hashEntry(long key, long position) {
        return Version2Hash.mixBits(Version2Hash.mixBits(position) ^ key);
    }
}
