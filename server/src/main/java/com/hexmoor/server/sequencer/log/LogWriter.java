package com.hexmoor.server.sequencer.log;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SyncTimer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Applies the log's changes to its files, in order and off the node thread. One group is in flight at a time and ends
 * with one fsync; whatever arrives meanwhile forms the next group.
 */
public final class LogWriter {
    private static final int MAX_SPARE_COUNT = 16;
    private static final long SPACE_CHECK_INTERVAL_NANOS = 500_000_000;

    /** When segments fill faster than this, writing zeros ahead of them would take disk bandwidth from the log. */
    private static final long PREALLOCATION_DELAY_NANOS = 500_000_000;

    private final LogFiles files;
    public final SyncTimer syncTimer = new SyncTimer();
    private final BackgroundQueue writeQueue;
    private final BackgroundQueue preallocationQueue;
    private final int segmentBytes;
    private final long minimumFreeBytes;
    private final ArrayDeque<Long> spares;
    private long nextSpare;
    private boolean isPreallocating;
    private boolean hasCreatedSegment;
    private long nextPreallocationNanos;

    private List<Runnable> pendingOperations = new ArrayList<>();
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private boolean isWriting;
    private long appendedIndex;
    private long indexInFlight;
    private long durableIndex;
    private long durableTerm;
    private long appendedBytes;
    private long durableBytes;
    private long groupCount;

    private long freeBytes;
    private long bytesAtSpaceCheck;
    private long nextSpaceCheckNanos;

    LogWriter(NodeRuntime runtime, LogFiles files, int segmentBytes, long lastIndex, long term) {
        this.files = files;
        this.segmentBytes = segmentBytes;
        minimumFreeBytes =
                runtime.getCluster().settings().getLong(SettingKeys.LOG_MINIMUM_FREE_BYTES, 8L * segmentBytes);
        writeQueue = runtime.createBackgroundQueue("log-write");
        preallocationQueue = runtime.createBackgroundQueue("log-preallocate");
        spares = new ArrayDeque<>(files.listSpares());
        nextSpare = spares.isEmpty() ? 0 : spares.getLast() + 1;
        appendedIndex = lastIndex;
        durableIndex = lastIndex;
        durableTerm = term;
        freeBytes = files.getFreeBytes();
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    public long getDurableTerm() {
        return durableTerm;
    }

    public long getUnwrittenBytes() {
        return appendedBytes - durableBytes;
    }

    public long getAppendedBytes() {
        return appendedBytes;
    }

    public long getGroupCount() {
        return groupCount;
    }

    DiskSpace getDiskSpace() {
        long remainingBytes = freeBytes - (appendedBytes - bytesAtSpaceCheck);
        if (remainingBytes >= minimumFreeBytes) {
            return DiskSpace.SUFFICIENT;
        }
        return remainingBytes >= minimumFreeBytes / 4 ? DiskSpace.LOW : DiskSpace.EXHAUSTED;
    }

    /** Returns whether the disk, counting spare segments as free, is within half of minimumFreeBytes of being LOW. */
    boolean isNearReserve() {
        return freeBytes + (long) spares.size() * segmentBytes - minimumFreeBytes < minimumFreeBytes / 2
                || getDiskSpace() != DiskSpace.SUFFICIENT;
    }

    public void saveTerm(long term) {
        pendingOperations.add(() -> files.saveTerm(term));
        pendingCallbacks.add(() -> durableTerm = term);
    }

    public void createSegment(Segment segment) {
        Long spare = spares.poll();
        hasCreatedSegment = true;
        pendingOperations.add(() -> files.createSegment(segment, spare));
    }

    void append(Segment segment, int fileOffset, LogEntry entry) {
        writeEntry(segment, fileOffset, entry);
        appendedIndex = entry.getIndex();
        appendedBytes += entry.length;
    }

    /** Adds the commit marker to a sealed segment, before any later operation can create a gap after it. */
    void markCommitted(Segment segment) {
        int endOffset = segment.getByteCount();
        int lastChecksum = segment.getLastChecksum();
        segment.hasCommitMarker = true;
        pendingOperations.add(() -> files.writeCommitMarker(segment, endOffset, lastChecksum));
    }

    /**
     * Writes the file of segment again from prefix, which are its first entries and adjacent in one array, and from its
     * cached entries. onVerified receives whether the whole segment was then read back.
     */
    public void rewrite(Segment segment, List<LogEntry> prefix, Consumer<Boolean> onVerified) {
        LogEntry first = prefix.getFirst();
        long nextIndex = prefix.getLast().getIndex() + 1;
        int byteCount = segment.getOffset(nextIndex) - FileHeader.BYTE_COUNT;
        pendingOperations.add(() -> {
            files.clearUnreadablePages(segment);
            files.writeHeader(segment);
            files.write(segment, FileHeader.BYTE_COUNT, first.bytes, first.offset, byteCount);
        });
        for (long index = nextIndex; index <= segment.getLastIndex(); index++) {
            LogEntry entry = segment.findCachedEntry(index);
            if (entry != null) {
                writeEntry(segment, segment.getOffset(index), entry);
            }
        }
        if (segment.hasCommitMarker) {
            markCommitted(segment);
        }
        int entryCount = segment.getEntryCount();
        int lastChecksum = segment.getLastChecksum();
        var isIntact = new AtomicBoolean();
        pendingOperations.add(() -> isIntact.set(files.verifySegment(segment, entryCount, lastChecksum)));
        pendingCallbacks.add(() -> onVerified.accept(isIntact.get()));
    }

    /** Records that the entries after index are void. Their bytes stay until the next append overwrites them. */
    void truncateAfter(long index) {
        appendedIndex = Math.min(appendedIndex, index);
        indexInFlight = Math.min(indexInFlight, index);
        durableIndex = Math.min(durableIndex, index);
    }

    public void deleteSegment(Segment segment) {
        pendingOperations.add(() -> files.deleteSegment(segment.getFirstIndex()));
        pendingCallbacks.add(segment::release);
    }

    void recycleSegment(Segment segment) {
        if (spares.size() >= MAX_SPARE_COUNT) {
            deleteSegment(segment);
            return;
        }
        long spare = nextSpare++;
        spares.add(spare);
        pendingOperations.add(() -> files.recycleSegment(segment.getFirstIndex(), spare));
        pendingCallbacks.add(segment::release);
    }

    /** Starts the next group if none is in flight. */
    public void flush(long nowNanos) {
        maintainSpares(nowNanos);
        boolean checksSpace = nowNanos >= nextSpaceCheckNanos || appendedBytes - bytesAtSpaceCheck > segmentBytes / 4;
        if (isWriting || (pendingOperations.isEmpty() && !checksSpace)) {
            return;
        }
        List<Runnable> operations = pendingOperations;
        List<Runnable> callbacks = pendingCallbacks;
        pendingOperations = new ArrayList<>();
        pendingCallbacks = new ArrayList<>();
        long groupEndBytes = appendedBytes;
        indexInFlight = appendedIndex;
        isWriting = true;
        syncTimer.onSyncStarted(nowNanos);
        writeQueue.compute(
                () -> {
                    operations.forEach(Runnable::run);
                    files.sync();
                    return checksSpace ? files.getFreeBytes() : 0L;
                },
                measuredFreeBytes -> {
                    isWriting = false;
                    syncTimer.onSyncCompleted();
                    groupCount += operations.isEmpty() ? 0 : 1;
                    durableIndex = indexInFlight;
                    durableBytes = groupEndBytes;
                    if (checksSpace) {
                        freeBytes = measuredFreeBytes;
                        bytesAtSpaceCheck = groupEndBytes;
                        nextSpaceCheckNanos = nowNanos + SPACE_CHECK_INTERVAL_NANOS;
                    }
                    callbacks.forEach(Runnable::run);
                });
    }

    private void writeEntry(Segment segment, int fileOffset, LogEntry entry) {
        pendingOperations.add(() -> files.write(segment, fileOffset, entry.bytes, entry.offset, entry.length));
    }

    private void maintainSpares(long nowNanos) {
        while (freeBytes < minimumFreeBytes && !spares.isEmpty()) {
            long spare = spares.removeFirst();
            pendingOperations.add(() -> files.deleteSpare(spare));
        }
        if (hasCreatedSegment) {
            hasCreatedSegment = false;
            nextPreallocationNanos = nowNanos + PREALLOCATION_DELAY_NANOS;
        }
        if (spares.isEmpty()
                && !isPreallocating
                && nowNanos >= nextPreallocationNanos
                && freeBytes > minimumFreeBytes + 2L * segmentBytes) {
            long spare = nextSpare++;
            isPreallocating = true;
            preallocationQueue.execute(() -> files.preallocateSpare(spare, segmentBytes), () -> {
                isPreallocating = false;
                spares.add(spare);
            });
        }
    }
}
