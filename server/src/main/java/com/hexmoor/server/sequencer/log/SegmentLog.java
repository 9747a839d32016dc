package com.hexmoor.server.sequencer.log;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log, as segments whose boundaries the leader chooses, so that a segment has the same bytes on every node.
 * Committed segments may be missing anywhere before the last one. Entries that are not yet both applied and durable are
 * always in memory, and recent ones up to a budget.
 */
public final class SegmentLog {
    public static final long NO_INDEX = -1;
    public static final long UNKNOWN_TERM = -1;

    /** Recovery and repair hold a whole segment in memory. */
    private static final int MAX_SEGMENT_BYTES = 32 << 20;

    private static final int MIN_SEGMENT_BYTES = 256;
    private static final int MIN_SEGMENT_TO_START_STATE_RATIO = 8;

    private final NodeRuntime runtime;
    private final int segmentBytes;
    private final long maxCachedBytes;
    private final long maxIndexBytes;
    private final long recoveredCommitIndex;
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final ArrayDeque<LogEntry> cachedEntries = new ArrayDeque<>();
    private final LogWriter writer;
    private long cachedBytes;

    /** Recovers the log from the node's disk, blocking. */
    public SegmentLog(NodeRuntime runtime) {
        this.runtime = runtime;
        Settings settings = runtime.getCluster().settings();
        long requestedBytes = settings.getLong(SettingKeys.LOG_SEGMENT_BYTES, runtime.getMemoryBytes() / 16);
        segmentBytes = Math.clamp(requestedBytes, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        maxCachedBytes =
                settings.getLong(SettingKeys.LOG_CACHE_BYTES, Math.min(runtime.getMemoryBytes() / 16, 64 << 20));
        maxIndexBytes = settings.getLong(SettingKeys.LOG_INDEX_BYTES, Math.max(8 << 20, runtime.getMemoryBytes() / 4));
        var files = new LogFiles(runtime.getDisk(), runtime.getCluster().clusterId());
        long term = files.recoverTerm();
        var recovery = new LogRecovery(runtime, files, maxIndexBytes / 2);
        recovery.getSegments().forEach(segment -> segments.put(segment.getFirstIndex(), segment));
        recovery.readTail().forEach(this::cacheEntry);
        recoveredCommitIndex = recovery.getCommitIndex();
        writer = new LogWriter(runtime, files, segmentBytes, getLastIndex(), Math.max(term, getLastTerm()));
    }

    /** Returns the configured size of a segment. */
    public int getSegmentBytes() {
        return segmentBytes;
    }

    /** Returns the setting log_index_bytes. */
    public long getMaxIndexBytes() {
        return maxIndexBytes;
    }

    /**
     * Returns the size at which a leader should end segment. Start states grow with the gateways' backlog, so with a fixed
     * size they would take most of the log's bandwidth exactly when it is overloaded.
     */
    public int getByteLimit(Segment segment) {
        long startStateBytes = segment.getOffset(segment.getFirstIndex() + 1);
        return Math.clamp(MIN_SEGMENT_TO_START_STATE_RATIO * startStateBytes, segmentBytes, MAX_SEGMENT_BYTES);
    }

    /** Returns a live view of the segments by first index. */
    public NavigableMap<Long, Segment> getSegments() {
        return Collections.unmodifiableNavigableMap(segments);
    }

    public @Nullable Segment findLastSegment() {
        return segments.isEmpty() ? null : segments.lastEntry().getValue();
    }

    public long getLastIndex() {
        Segment last = findLastSegment();
        return last == null ? 0 : last.getLastIndex();
    }

    /** Returns the position of the last operation, committed or not. */
    public long getLastPosition() {
        Segment last = findLastSegment();
        return last == null ? 0 : last.getEndPosition();
    }

    public DiskSpace getDiskSpace() {
        return writer.getDiskSpace();
    }

    /** Returns whether optional segments must be dropped now, so that no chunk is refused for their space. */
    public boolean isNearReserve() {
        return writer.isNearReserve();
    }

    public long getUnwrittenBytes() {
        return writer.getUnwrittenBytes();
    }

    /** Returns the start of the first retained block that ends after position, or {@link #NO_INDEX}. */
    public long findIndexAfter(long position) {
        long index = NO_INDEX;
        for (Segment segment : segments.descendingMap().values()) {
            if (segment.getEndPosition() <= position) {
                break;
            }
            index = segment.findIndexAfter(position);
        }
        return index;
    }

    /** Returns an entry that is not yet applied. */
    public LogEntry getUnappliedEntry(long index) {
        return Objects.requireNonNull(getSegment(index).findCachedEntry(index), () -> "index=" + index + " is evicted");
    }

    /** Returns entries of one segment from fromIndex, at least one, or none if fromIndex is not in memory. */
    public List<LogEntry> readCached(long fromIndex, long throughIndex, int maxBytes) {
        Segment segment = getSegment(fromIndex);
        if (segment.findCachedEntry(fromIndex) == null) {
            return List.of();
        }
        var entries = new ArrayList<LogEntry>();
        long lastIndex = segment.findReadEnd(fromIndex, throughIndex, maxBytes);
        for (long index = fromIndex; index <= lastIndex; index++) {
            entries.add(Objects.requireNonNull(segment.findCachedEntry(index)));
        }
        return entries;
    }

    /**
     * Reads like {@link #readCached}, from the disk if needed, and runs transform on queue. throughIndex must be
     * committed. The result is empty if the segment is damaged or was dropped meanwhile.
     */
    public <T> void read(
            BackgroundQueue queue,
            long fromIndex,
            long throughIndex,
            int maxBytes,
            Function<List<LogEntry>, T> transform,
            Consumer<Optional<T>> onRead) {
        readEntries(queue, fromIndex, Long.MIN_VALUE, throughIndex, maxBytes, transform, onRead);
    }

    /** Like {@link #read}, from the first entry whose position exceeds position, which must exist. */
    public <T> void readAfterPosition(
            BackgroundQueue queue,
            long position,
            long throughIndex,
            int maxBytes,
            Function<List<LogEntry>, T> transform,
            Consumer<Optional<T>> onRead) {
        readEntries(queue, findIndexAfter(position), position, throughIndex, maxBytes, transform, onRead);
    }

    /** Reads whole blocks, and omits the entries that precede fromIndex or end at or before afterPosition. */
    private <T> void readEntries(
            BackgroundQueue queue,
            long fromIndex,
            long afterPosition,
            long throughIndex,
            int maxBytes,
            Function<List<LogEntry>, T> transform,
            Consumer<Optional<T>> onRead) {
        List<LogEntry> cached = readCached(fromIndex, throughIndex, maxBytes);
        if (!cached.isEmpty()) {
            queue.compute(() -> Optional.of(transform.apply(cached)), onRead);
            return;
        }
        Segment segment = getSegment(fromIndex);
        long lastIndex = segment.findReadEnd(fromIndex, Math.min(throughIndex, writer.getDurableIndex()), maxBytes);
        long startIndex = segment.getBlockStart(fromIndex);
        int fileOffset = segment.getOffset(startIndex);
        int byteCount = segment.getOffset(lastIndex + 1) - fileOffset;
        int lastChecksum = segment.getChecksum(lastIndex);
        segment.retain();
        queue.<Optional<T>>compute(
                () -> {
                    var bytes = new byte[byteCount];
                    boolean isRead = LogFiles.tryRead(segment.getFile(), fileOffset, bytes, 0, byteCount);
                    List<LogEntry> entries = isRead ? LogEntry.parseRun(bytes, 0, byteCount) : List.of();
                    boolean isIntact = entries.size() == lastIndex - startIndex + 1
                            && entries.getLast().getChecksum() == lastChecksum;
                    return isIntact
                            ? Optional.of(transform.apply(selectEntries(entries, fromIndex, afterPosition, maxBytes)))
                            : Optional.empty();
                },
                result -> {
                    segment.release();
                    if (result.isEmpty() && isRetained(segment) && !segment.isDamaged) {
                        segment.isDamaged = true;
                        runtime.log(Level.WARNING, "log_segment_damaged", "first_index", segment.getFirstIndex());
                    }
                    onRead.accept(result);
                });
    }

    /** Removes a segment whose first index is below {@link Raft#getDropLimitIndex()}, and recycles its file. */
    public void dropSegment(Segment segment) {
        segments.remove(segment.getFirstIndex());
        writer.recycleSegment(segment);
    }

    public LogWriter getWriter() {
        return writer;
    }

    public long getRecoveredCommitIndex() {
        return recoveredCommitIndex;
    }

    /** Returns the index after which the recovered entries in memory start. */
    public long getReplayStartIndex() {
        return cachedEntries.isEmpty() ? 0 : cachedEntries.getFirst().getIndex() - 1;
    }

    public long getLastTerm() {
        return findTerm(getLastIndex());
    }

    public int getLastChecksum() {
        Segment last = findLastSegment();
        return last == null ? 0 : last.getLastChecksum();
    }

    /** Returns the term at index, or UNKNOWN_TERM if index is not retained. */
    public long findTerm(long index) {
        Segment segment = findSegment(index);
        if (segment == null) {
            return index == 0 ? 0 : UNKNOWN_TERM;
        }
        return segment.getTerm(index);
    }

    /** Any checksum matches inside a compacted block. Checksums are chained, so its last entry shows a difference. */
    public boolean hasChecksum(long index, int checksum) {
        Segment segment = findSegment(index);
        return segment != null && (segment.getBlockEnd(index) != index || segment.getChecksum(index) == checksum);
    }

    /** Returns the first retained index at or after index, which must not exceed the last index. */
    public long skipGap(long index) {
        return findSegment(index) != null ? index : Objects.requireNonNull(segments.higherKey(index));
    }

    /** Appends the next entry, or a committed SEGMENT_START after a gap, which replaces an incomplete last segment. */
    public void append(LogEntry entry) {
        Segment segment = findLastSegment();
        boolean isStart = entry.getType() == LogEntry.SEGMENT_START;
        boolean isOpen = segment != null && !segment.isSealed();
        boolean isValid = entry.getIndex() == getLastIndex() + 1
                ? entry.getPreviousChecksum() == getLastChecksum() && isStart != isOpen
                : isStart && entry.getIndex() > getLastIndex();
        if (!isValid) {
            throw new IllegalStateException("entry index=%d type=%d does not follow lastIndex=%d of the local log"
                    .formatted(entry.getIndex(), entry.getType(), getLastIndex()));
        }
        if (segment == null || isStart) {
            if (segment != null && isOpen) {
                truncateAfter(segment.getFirstIndex() - 1);
            }
            if (entry.getIndex() > getLastIndex() + 1) {
                segments.keySet().forEach(this::markCommitted);
            }
            segment = new Segment(entry);
            segments.put(entry.getIndex(), segment);
            writer.createSegment(segment);
        }
        writer.append(segment, segment.getByteCount(), entry);
        segment.add(entry);
        cacheEntry(entry);
    }

    /** Records that the sealed segment with index is committed to its end. */
    public void markCommitted(long index) {
        Segment segment = getSegment(index);
        if (!segment.hasCommitMarker) {
            writer.markCommitted(segment);
        }
    }

    public void truncateAfter(long index) {
        while (!cachedEntries.isEmpty() && cachedEntries.getLast().getIndex() > index) {
            cachedBytes -= cachedEntries.removeLast().length;
        }
        while (!segments.isEmpty() && segments.lastKey() > index) {
            writer.deleteSegment(segments.pollLastEntry().getValue());
        }
        if (!segments.isEmpty()) {
            segments.lastEntry().getValue().truncateAfter(index);
        }
        writer.truncateAfter(index);
    }

    /** Evicts entries through appliedIndex while the cache exceeds its budget. */
    public void evictEntries(long appliedIndex) {
        long limitIndex = Math.min(appliedIndex, writer.getDurableIndex());
        while (cachedBytes > maxCachedBytes && cachedEntries.getFirst().getIndex() <= limitIndex) {
            LogEntry entry = cachedEntries.removeFirst();
            cachedBytes -= entry.length;
            Segment segment = findSegment(entry.getIndex());
            if (segment != null) {
                segment.setCachedEntry(entry.getIndex(), null);
            }
        }
    }

    /** Returns whether no retained segment overlaps segment, and a later one exists. */
    public boolean fitsInGap(Segment segment) {
        Map.Entry<Long, Segment> previous = segments.floorEntry(segment.getLastIndex());
        return segments.higherKey(segment.getLastIndex()) != null
                && (previous == null || previous.getValue().getLastIndex() < segment.getFirstIndex());
    }

    /** Adds a complete, durable segment for which {@link #fitsInGap} holds. */
    public void insertSegment(Segment segment) {
        segments.put(segment.getFirstIndex(), segment);
    }

    /** Returns the requested entries of whole blocks: at least one, and otherwise at most maxBytes. */
    private static List<LogEntry> selectEntries(
            List<LogEntry> entries, long fromIndex, long afterPosition, int maxBytes) {
        int start = (int) (fromIndex - entries.getFirst().getIndex());
        while (entries.get(start).getPosition() <= afterPosition) {
            start++;
        }
        long limitOffset = (long) entries.get(start).offset + maxBytes;
        int last = entries.size() - 1;
        while (last > start && entries.get(last).offset + entries.get(last).length > limitOffset) {
            last--;
        }
        return entries.subList(start, last + 1);
    }

    private boolean isRetained(Segment segment) {
        return segment.equals(segments.get(segment.getFirstIndex()));
    }

    private void cacheEntry(LogEntry entry) {
        getSegment(entry.getIndex()).setCachedEntry(entry.getIndex(), entry);
        cachedEntries.add(entry);
        cachedBytes += entry.length;
    }

    private Segment getSegment(long index) {
        return Objects.requireNonNull(findSegment(index), () -> "index=" + index + " is not in the log");
    }

    private @Nullable Segment findSegment(long index) {
        Map.Entry<Long, Segment> floor = segments.floorEntry(index);
        return floor == null || floor.getValue().getLastIndex() < index ? null : floor.getValue();
    }
}
