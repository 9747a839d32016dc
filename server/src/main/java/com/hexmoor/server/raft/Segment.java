package com.hexmoor.server.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The in-memory index of one segment file, with the entries of it that are cached. */
public final class Segment {
    /** Every retained segment holds this much of its snapshot in memory, however large the state grows. */
    private static final int MAX_SNAPSHOT_PREFIX_BYTES = 16 << 10;

    /** The five lists take 28 bytes for each entry, and grow by half. */
    private static final int INDEX_BYTES_PER_ENTRY = 42;

    private final long firstIndex;
    private final byte[] snapshot;
    private final long commitIndexAtStart;
    private final int previousChecksum;
    private final IntArrayList endOffsets = new IntArrayList();
    private final IntArrayList checksums = new IntArrayList();
    private final LongArrayList terms = new LongArrayList();
    private final LongArrayList positions = new LongArrayList();
    private final List<@Nullable LogEntry> cachedEntries = new ArrayList<>();
    private boolean isSealed;

    /** Whether a read has failed its checksum since the last repair. */
    boolean isDamaged;

    /** Whether the file has a commit marker, or the write queue will add one. */
    boolean hasCommitMarker;

    /** The log and each running read hold one reference; the last one closes the file. */
    private int referenceCount = 1;

    /** Set by the write queue. A read starts only after a write to the file has completed. */
    private volatile @Nullable DiskFile file;

    /** Creates an empty index; the caller adds startEntry next. */
    Segment(LogEntry startEntry) {
        firstIndex = startEntry.getIndex();
        commitIndexAtStart = startEntry.getCommitIndex();
        previousChecksum = startEntry.getPreviousChecksum();
        snapshot = Arrays.copyOfRange(
                startEntry.bytes,
                startEntry.offset + LogEntry.HEADER_BYTES,
                startEntry.offset + Math.min(startEntry.length, MAX_SNAPSHOT_PREFIX_BYTES));
    }

    /** Indexes, without caching them, a run of entries that begins with a SEGMENT_START. */
    static Segment createIndex(List<LogEntry> entries) {
        var segment = new Segment(entries.getFirst());
        entries.forEach(segment::add);
        return segment;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public long getLastIndex() {
        return firstIndex + getEntryCount() - 1;
    }

    public int getEntryCount() {
        return endOffsets.size();
    }

    /** Returns the position of the last operation before this segment. */
    public long getStartPosition() {
        return positions.getLong(0);
    }

    public long getEndPosition() {
        return positions.getLong(getEntryCount() - 1);
    }

    /** Returns the used size of the file. */
    public int getByteCount() {
        return getOffset(getLastIndex() + 1);
    }

    /** Estimates the heap of this object, without the cached entries. */
    public long getIndexBytes() {
        return snapshot.length + (long) INDEX_BYTES_PER_ENTRY * getEntryCount();
    }

    /** Returns whether the last entry is a SEGMENT_END. */
    public boolean isSealed() {
        return isSealed;
    }

    /** Returns a new reader of the first 16 KB of the state machine's snapshot at the start of this segment. */
    public ByteReader readSnapshot() {
        return new ByteReader(snapshot);
    }

    void add(LogEntry entry) {
        endOffsets.addInt(getByteCount() + entry.length);
        checksums.addInt(entry.getChecksum());
        terms.addLong(entry.getTerm());
        positions.addLong(entry.getPosition());
        cachedEntries.add(null);
        isSealed = entry.getType() == LogEntry.SEGMENT_END;
    }

    void truncateAfter(long index) {
        while (getLastIndex() > index) {
            int slot = getEntryCount() - 1;
            endOffsets.removeAt(slot);
            checksums.removeAt(slot);
            terms.removeAt(slot);
            positions.removeAt(slot);
            cachedEntries.removeLast();
            isSealed = false;
        }
    }

    /** Returns the file offset of index, which may be one past the last index. */
    int getOffset(long index) {
        return index == firstIndex ? FileHeader.BYTE_COUNT : endOffsets.getInt(getSlot(index - 1));
    }

    long getTerm(long index) {
        return terms.getLong(getSlot(index));
    }

    int getChecksum(long index) {
        return checksums.getInt(getSlot(index));
    }

    int getLastChecksum() {
        return getChecksum(getLastIndex());
    }

    /** Returns whether the checksum chain continues from the last entry of previous to the first of this segment. */
    boolean isSuccessorOf(Segment previous) {
        return firstIndex == previous.getLastIndex() + 1 && previousChecksum == previous.getLastChecksum();
    }

    long getCommitIndexAtStart() {
        return commitIndexAtStart;
    }

    @Nullable
    LogEntry findCachedEntry(long index) {
        return cachedEntries.get(getSlot(index));
    }

    void setCachedEntry(long index, @Nullable LogEntry entry) {
        cachedEntries.set(getSlot(index), entry);
    }

    /** Returns the first index whose position exceeds position, which must be below the end position. */
    long findIndexAfter(long position) {
        int low = 0;
        int high = getEntryCount() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (positions.getLong(middle) > position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return firstIndex + low;
    }

    /** Returns the last index of a read from fromIndex: at least one entry, and otherwise within both limits. */
    long findReadEnd(long fromIndex, long throughIndex, int maxBytes) {
        long limitIndex = Math.min(throughIndex, getLastIndex());
        long index = fromIndex;
        while (index < limitIndex && getOffset(index + 2) - getOffset(fromIndex) <= maxBytes) {
            index++;
        }
        return index;
    }

    DiskFile getFile() {
        return Objects.requireNonNull(file);
    }

    void setFile(DiskFile openFile) {
        file = openFile;
    }

    void retain() {
        referenceCount++;
    }

    void release() {
        if (--referenceCount == 0) {
            getFile().close();
        }
    }

    private int getSlot(long index) {
        return (int) (index - firstIndex);
    }
}
