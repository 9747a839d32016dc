package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a history as one range of bytes, through a bounded set of handles. Thread-safe. After {@link
 * #close()}, calls throw {@link CancellationException}, so a late background task creates no file.
 *
 * <p>A segment file holds a header, an index entry for each interval of its data, and the data. Records span files.
 */
final class HistoryFiles {
    private static final String SEGMENT_SUFFIX = ".segment";
    private static final String SUMMARY_SUFFIX = ".summary";
    private static final long MAGIC = 0x5453_4948_5845_48L; // "HEXHIST"
    private static final int FORMAT_VERSION = 1;
    /** The size of the header and of an index entry: a checksummed block of three longs. */
    private static final int SLOT_BYTES = 32;

    private static final int MAX_INTERVAL_BYTES = 64 << 10;
    private static final int MAX_HANDLES = 8;

    /** A process's histories sync one at a time, so that they do not fill the queue of a disk that the log shares. */
    private static final Object SYNC_LOCK = new Object();

    /** The first record that starts in an interval. timeMillis is the highest time through that record. */
    record IndexEntry(long location, long position, long timeMillis) {}

    private static final class Handle {
        final DiskFile file;
        /** The cache, the unsynced list and each call in progress hold one reference. */
        int referenceCount = 1;

        Handle(DiskFile file) {
            this.file = file;
        }
    }

    private final Disk disk;
    private final String directory;
    private final long segmentBytes;
    private final int intervalBytes;
    private final long dataOffset;
    private final LinkedHashMap<Long, Handle> handles = new LinkedHashMap<>(4, 0.75f, true);
    private final List<Handle> unsyncedHandles = new ArrayList<>();
    private final BitSet adoptedSegments = new BitSet();
    private final List<Long> adoptedLocations = new ArrayList<>();
    private boolean isDirectoryUnsynced;
    private boolean isClosed;

    /** An existing history keeps the segment size that it was created with. */
    HistoryFiles(Disk disk, String directory, long defaultSegmentBytes) {
        this.disk = disk;
        this.directory = directory;
        long storedSegmentBytes = 0;
        if (disk.exists(getPath(0, SEGMENT_SUFFIX))) {
            isDirectoryUnsynced = true;
            try (DiskFile file = disk.open(getPath(0, SEGMENT_SUFFIX))) {
                storedSegmentBytes = readSegmentBytes(file);
            }
        }
        segmentBytes = storedSegmentBytes != 0
                ? storedSegmentBytes
                : Long.highestOneBit(Math.clamp(defaultSegmentBytes, HistoryPages.MIN_PAGE_BYTES, 1 << 30));
        intervalBytes = Math.clamp(segmentBytes / 4, HistoryPages.MIN_PAGE_BYTES, MAX_INTERVAL_BYTES);
        dataOffset = (1 + segmentBytes / intervalBytes) * SLOT_BYTES;
    }

    long getSegmentBytes() {
        return segmentBytes;
    }

    /** Returns the number of the index interval that contains location. Some record starts in every full interval. */
    long getInterval(long location) {
        return location >>> Integer.numberOfTrailingZeros(intervalBytes);
    }

    /** Returns the number of bytes read, which is below length only where the files end. */
    int read(long location, byte[] target, int offset, int length) {
        int total = 0;
        while (total < length) {
            long segmentOffset = (location + total) % segmentBytes;
            int targetOffset = offset + total;
            int expected = (int) Math.min(length - total, segmentBytes - segmentOffset);
            int actual = readSegment(
                    location + total, file -> file.read(dataOffset + segmentOffset, target, targetOffset, expected));
            total += actual;
            if (actual < expected) {
                break;
            }
        }
        return total;
    }

    void write(long location, byte[] source, int offset, int length) {
        for (int total = 0; total < length; ) {
            long segmentOffset = (location + total) % segmentBytes;
            int count = (int) Math.min(length - total, segmentBytes - segmentOffset);
            writeSegment(location + total, dataOffset + segmentOffset, source, offset + total, count);
            total += count;
        }
    }

    /** Returns null if the entry is damaged, which only makes the caller start at an earlier one. */
    @Nullable
    IndexEntry readIndexEntry(long interval) {
        long location = interval * intervalBytes;
        var slot = new byte[SLOT_BYTES];
        readSegment(location, file -> file.read(getIndexOffset(location), slot, 0, SLOT_BYTES));
        ByteReader in = decodeSlot(slot, location);
        return in == null ? null : new IndexEntry(in.readLong(), in.readLong(), in.readLong());
    }

    void writeIndexEntry(IndexEntry entry) {
        byte[] slot = encodeSlot(
                entry.location, entry.position, entry.timeMillis, getInterval(entry.location) * intervalBytes);
        writeSegment(entry.location, getIndexOffset(entry.location), slot, 0, SLOT_BYTES);
    }

    /** Makes the next sync also cover what an earlier process wrote to the segment that contains location. */
    synchronized void adoptSegment(long location) {
        int segment = Math.toIntExact(location / segmentBytes);
        if (!adoptedSegments.get(segment)) {
            adoptedSegments.set(segment);
            adoptedLocations.add(location);
        }
    }

    /** Makes every completed write durable. */
    void sync() {
        synchronized (SYNC_LOCK) {
            List<Handle> syncedHandles;
            List<Long> syncedLocations;
            boolean syncsDirectory;
            synchronized (this) {
                checkOpen();
                syncedHandles = List.copyOf(unsyncedHandles);
                unsyncedHandles.clear();
                syncedLocations = List.copyOf(adoptedLocations);
                adoptedLocations.clear();
                syncsDirectory = isDirectoryUnsynced;
                isDirectoryUnsynced = false;
            }
            for (Handle handle : syncedHandles) {
                handle.file.sync();
                release(handle);
            }
            for (long location : syncedLocations) {
                readSegment(location, file -> {
                    file.sync();
                    return 0;
                });
            }
            if (syncsDirectory) {
                disk.syncDirectory(directory);
            }
        }
    }

    /** Durably drops everything from endLocation on, and throws if an earlier segment is missing. */
    void truncate(long endLocation) {
        var names = new HashSet<String>();
        boolean hasDeleted = false;
        for (String name : disk.list(directory)) {
            boolean isSegment = name.endsWith(SEGMENT_SUFFIX);
            if (isSegment || name.endsWith(SUMMARY_SUFFIX)) {
                long startLocation = Long.parseLong(name, 0, name.indexOf('.'), 16);
                // A summary also covers the last record that starts in its segment.
                if (startLocation + (isSegment ? 0 : segmentBytes + HistoryRecord.MAX_BYTES - 1) >= endLocation) {
                    disk.delete(directory + "/" + name);
                    hasDeleted = true;
                }
                names.add(directory + "/" + name);
            }
        }
        synchronized (this) {
            releaseCachedHandles();
        }
        if (hasDeleted) {
            disk.syncDirectory(directory);
        }
        for (long location = 0; location < endLocation; location += segmentBytes) {
            if (!names.contains(getPath(location, SEGMENT_SUFFIX))) {
                throw new CorruptDataException("history file=" + getPath(location, SEGMENT_SUFFIX) + " is missing");
            }
        }
        if (endLocation > 0) {
            try (DiskFile file = disk.open(getPath(endLocation - 1, SEGMENT_SUFFIX))) {
                file.truncate(dataOffset + (endLocation - 1) % segmentBytes + 1);
                file.sync();
            }
        }
    }

    /** Opens or creates the summary file of a segment. */
    synchronized HistorySummaryFile openSummary(long segment) {
        checkOpen();
        String path = getPath(segment * segmentBytes, SUMMARY_SUFFIX);
        return new HistorySummaryFile(disk.open(path), path);
    }

    synchronized void close() {
        isClosed = true;
        releaseCachedHandles();
        unsyncedHandles.forEach(this::release);
        unsyncedHandles.clear();
    }

    private int readSegment(long location, ToIntFunction<DiskFile> reader) {
        Handle handle;
        synchronized (this) {
            checkOpen();
            if (!handles.containsKey(location / segmentBytes) && !disk.exists(getPath(location, SEGMENT_SUFFIX))) {
                return 0;
            }
            try {
                handle = acquire(location);
            } catch (CorruptDataException damagedHeader) {
                // A read ahead must still return the valid records of the previous segment.
                return 0;
            }
        }
        try {
            return reader.applyAsInt(handle.file);
        } finally {
            release(handle);
        }
    }

    private void writeSegment(long location, long fileOffset, byte[] source, int offset, int length) {
        Handle handle = acquire(location);
        handle.file.write(fileOffset, source, offset, length);
        synchronized (this) {
            if (isClosed || unsyncedHandles.contains(handle)) {
                release(handle);
                return;
            }
            unsyncedHandles.add(handle);
            if (unsyncedHandles.size() <= MAX_HANDLES) {
                return;
            }
        }
        sync();
    }

    /** Returns a reference to the segment that contains location, creating the file if it is absent. */
    private synchronized Handle acquire(long location) {
        checkOpen();
        Handle handle = handles.get(location / segmentBytes);
        if (handle == null) {
            handle = new Handle(openSegment(getPath(location, SEGMENT_SUFFIX)));
            handles.put(location / segmentBytes, handle);
            if (handles.size() > MAX_HANDLES) {
                release(handles.pollFirstEntry().getValue());
            }
        }
        handle.referenceCount++;
        return handle;
    }

    private DiskFile openSegment(String path) {
        boolean exists = disk.exists(path);
        DiskFile file = disk.open(path);
        if (!exists) {
            file.write(0, encodeSlot(MAGIC, FORMAT_VERSION, segmentBytes, 0), 0, SLOT_BYTES);
            isDirectoryUnsynced = true;
        } else if (readSegmentBytes(file) != segmentBytes) {
            file.close();
            throw new CorruptDataException("history file=" + path + " has a damaged header");
        }
        return file;
    }

    private synchronized void release(Handle handle) {
        if (--handle.referenceCount == 0) {
            handle.file.close();
        }
    }

    private void releaseCachedHandles() {
        handles.values().forEach(this::release);
        handles.clear();
    }

    private void checkOpen() {
        if (isClosed) {
            throw new CancellationException("history directory=" + directory + " is closed");
        }
    }

    /** Returns the segment size that file's header states, or 0 if the header is damaged. */
    private long readSegmentBytes(DiskFile file) {
        var slot = new byte[SLOT_BYTES];
        file.read(0, slot, 0, SLOT_BYTES);
        ByteReader in = decodeSlot(slot, 0);
        if (in == null || in.readLong() != MAGIC) {
            return 0;
        }
        long version = in.readLong();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("history directory=%s has formatVersion=%d, but this build reads %d"
                    .formatted(directory, version, FORMAT_VERSION));
        }
        return in.readLong();
    }

    private long getIndexOffset(long location) {
        return (1 + getInterval(location % segmentBytes)) * SLOT_BYTES;
    }

    private String getPath(long location, String suffix) {
        long startLocation = location == 0 ? 0 : location - location % segmentBytes;
        return directory + "/" + HexFormat.of().toHexDigits(startLocation, 12) + suffix;
    }

    /** The slot is valid only for location. */
    private static byte[] encodeSlot(long first, long second, long third, long location) {
        var out = new ByteWriter(SLOT_BYTES);
        int offset = ChecksummedBlock.begin(out);
        ChecksummedBlock.seal(out.writeLong(first).writeLong(second).writeLong(third), offset, location);
        return out.getArray();
    }

    private @Nullable ByteReader decodeSlot(byte[] slot, long location) {
        try {
            ChecksummedBlock.verify(slot, 0, SLOT_BYTES, directory, location);
            return new ByteReader()
                    .wrap(slot, ChecksummedBlock.HEADER_BYTES, SLOT_BYTES - ChecksummedBlock.HEADER_BYTES);
        } catch (CorruptDataException exception) {
            return null;
        }
    }
}
