package com.hexmoor.server.sequencer.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory index of one segment file, with the entries of it that are cached. Each slot of the index describes the
 * last entry of a block. A block is one entry until {@link #compactIndex} merges them.
 */
public final class Segment {
    /** Every retained segment holds this much of its start state in memory, however large the state grows. */
    private static final int MAX_START_STATE_PREFIX_BYTES = 16 << 10;

    /** The five lists take 28 bytes for each entry, and grow by half. */
    private static final int INDEX_BYTES_PER_ENTRY = 42;

    private static final int MAX_BLOCK_ENTRIES = 1024;
    private static final int MAX_BLOCK_BYTES = 128 << 10;

    private final long firstIndex;
    private final byte[] startState;
    private final long commitIndexAtStart;
    private final int previousChecksum;
    private IntArrayList endOffsets = new IntArrayList();
    private IntArrayList checksums = new IntArrayList();
    private LongArrayList terms = new LongArrayList();
    private LongArrayList positions = new LongArrayList();
    private List<@Nullable LogEntry> cachedEntries = new ArrayList<>();
    private boolean isSealed;

    /** The last log index of each block, or null while each entry is a block. */
    private long @Nullable [] blockEnds;

    /** Whether a read has failed its checksum since the last repair. */
    public boolean isDamaged;

    /** Whether the file has a commit marker, or the write queue will add one. */
    public boolean hasCommitMarker;

    /** The log and each running read hold one reference; the last one closes the file. */
    private int referenceCount = 1;

    /** Set by the write queue. A read starts only after a write to the file has completed. */
    private volatile @Nullable DiskFile file;

    /** Creates an empty index; the caller adds startEntry next. */
    Segment(LogEntry startEntry) {
        firstIndex = startEntry.getIndex();
        commitIndexAtStart = startEntry.getCommitIndex();
        previousChecksum = startEntry.getPreviousChecksum();
        startState = Arrays.copyOfRange(
                startEntry.bytes,
                startEntry.offset + LogEntry.HEADER_BYTES,
                startEntry.offset + Math.min(startEntry.length, MAX_START_STATE_PREFIX_BYTES));
    }

    /** Indexes, without caching them, a run of entries that begins with a SEGMENT_START. */
    public static Segment createIndex(List<LogEntry> entries) {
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
        return blockEnds == null ? endOffsets.size() : (int) (blockEnds[blockEnds.length - 1] - firstIndex + 1);
    }

    /** Returns the position of the last operation before this segment. */
    public long getStartPosition() {
        return positions.getLong(0);
    }

    public long getEndPosition() {
        return positions.getLong(positions.size() - 1);
    }

    /** Returns the used size of the file. */
    public int getByteCount() {
        return getOffset(getLastIndex() + 1);
    }

    /** Estimates the heap of this object, without the cached entries. */
    public long getIndexBytes() {
        return startState.length + (long) INDEX_BYTES_PER_ENTRY * endOffsets.size();
    }

    /** Returns whether the last entry is a SEGMENT_END. */
    public boolean isSealed() {
        return isSealed;
    }

    /** Returns a new reader of the first 16 KB of the state machine's start state at the start of this segment. */
    public ByteReader readStartState() {
        return new ByteReader(startState);
    }

    /**
     * Merges the entries after the first into blocks of one term each, and evicts them from the cache. The segment must
     * be sealed, durable and committed, and precede every entry that is still to be applied.
     */
    public void compactIndex() {
        if (blockEnds != null) {
            return;
        }
        int[] slots = selectBlockEndSlots();
        blockEnds = Arrays.stream(slots).mapToLong(slot -> firstIndex + slot).toArray();
        endOffsets = copySlots(endOffsets, slots);
        checksums = copySlots(checksums, slots);
        terms = copySlots(terms, slots);
        positions = copySlots(positions, slots);
        cachedEntries = new ArrayList<>(Collections.<@Nullable LogEntry>nCopies(slots.length, null));
    }

    /** Returns the first index of the block that has index. */
    public long getBlockStart(long index) {
        return getFirstIndexOfSlot(getSlot(index));
    }

    /** Returns the last index of the block that has index. */
    public long getBlockEnd(long index) {
        return blockEnds == null ? index : blockEnds[getSlot(index)];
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

    /** Returns the file offset of index, which must start a block or be one past the last index. */
    int getOffset(long index) {
        return index == firstIndex ? FileHeader.BYTE_COUNT : endOffsets.getInt(getSlot(index - 1));
    }

    long getTerm(long index) {
        return terms.getLong(getSlot(index));
    }

    /** Returns the checksum at index, which must end a block. */
    public int getChecksum(long index) {
        return checksums.getInt(getSlot(index));
    }

    int getLastChecksum() {
        return getChecksum(getLastIndex());
    }

    /** Returns whether the checksum chain continues from the last entry of previous to the first of this segment. */
    boolean isSuccessorOf(Segment previous) {
        return firstIndex == previous.getLastIndex() + 1 && previousChecksum == previous.getLastChecksum();
    }

    public long getCommitIndexAtStart() {
        return commitIndexAtStart;
    }

    @Nullable
    LogEntry findCachedEntry(long index) {
        return cachedEntries.get(getSlot(index));
    }

    void setCachedEntry(long index, @Nullable LogEntry entry) {
        cachedEntries.set(getSlot(index), entry);
    }

    /** Returns the start of the first block that ends after position, which must be below the end position. */
    long findIndexAfter(long position) {
        int low = 0;
        int high = positions.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (positions.getLong(middle) > position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return getFirstIndexOfSlot(low);
    }

    /** Returns the last index of a read from fromIndex: at least one block, and otherwise within both limits. */
    long findReadEnd(long fromIndex, long throughIndex, int maxBytes) {
        long limitIndex = Math.min(throughIndex, getLastIndex());
        int startOffset = getOffset(getBlockStart(fromIndex));
        long index = getBlockEnd(fromIndex);
        while (index < limitIndex) {
            long nextEnd = getBlockEnd(index + 1);
            if (nextEnd > limitIndex || getOffset(nextEnd + 1) - startOffset > maxBytes) {
                break;
            }
            index = nextEnd;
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
        if (blockEnds == null) {
            return (int) (index - firstIndex);
        }
        int slot = Arrays.binarySearch(blockEnds, index);
        return slot < 0 ? ~slot : slot;
    }

    private long getFirstIndexOfSlot(int slot) {
        return blockEnds == null || slot == 0 ? firstIndex + slot : blockEnds[slot - 1] + 1;
    }

    private int[] selectBlockEndSlots() {
        var slots = IntStream.builder().add(0);
        int previous = 0;
        for (int slot = 1; slot < endOffsets.size(); slot++) {
            if (slot == endOffsets.size() - 1
                    || terms.getLong(slot + 1) != terms.getLong(slot)
                    || slot - previous == MAX_BLOCK_ENTRIES
                    || endOffsets.getInt(slot + 1) - endOffsets.getInt(previous) > MAX_BLOCK_BYTES) {
                slots.add(slot);
                previous = slot;
            }
        }
        return slots.build().toArray();
    }

    private static IntArrayList copySlots(IntArrayList values, int[] slots) {
        int[] selected = Arrays.stream(slots).map(values::getInt).toArray();
        return new IntArrayList(selected, slots.length, IntArrayList.DEFAULT_NULL_VALUE);
    }

    private static LongArrayList copySlots(LongArrayList values, int[] slots) {
        long[] selected = Arrays.stream(slots).mapToLong(values::getLong).toArray();
        return new LongArrayList(selected, slots.length, LongArrayList.DEFAULT_NULL_VALUE);
    }
}
