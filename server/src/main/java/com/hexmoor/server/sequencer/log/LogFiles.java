package com.hexmoor.server.sequencer.log;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The blocking operations on the log's directory. After recovery, only the write queue calls those that change it. */
final class LogFiles {
    private static final String DIRECTORY = "log";
    private static final String SEGMENT_PREFIX = "segment-";
    private static final String SPARE_PREFIX = "spare-";
    private static final String TERM_PATH = DIRECTORY + "/term";

    /** The term alternates between two slots in different sectors, so a torn write leaves the previous term. */
    private static final int TERM_SLOT_BYTES = 4096;

    private static final int PREALLOCATION_STEP_BYTES = 1 << 20;

    private static final int PAGE_BYTES = 4096;

    /**
     * What a segment file holds.
     *
     * @param header null if it is damaged
     * @param entries the intact ones at the start; none if they or the header belong to another segment
     */
    record SegmentContent(@Nullable FileHeader header, List<LogEntry> entries, boolean hasCommitMarker) {}

    private final Disk disk;
    private final UUID clusterId;
    private final DiskFile termFile;
    private int nextTermSlot;
    private @Nullable DiskFile unsyncedFile;
    private boolean isDirectoryUnsynced;

    LogFiles(Disk disk, UUID clusterId) {
        this.disk = disk;
        this.clusterId = clusterId;
        termFile = disk.open(TERM_PATH);
    }

    /** Returns the stored term, or 0, and makes durable what an earlier process left unsynced. */
    long recoverTerm() {
        byte[] bytes = readFile(termFile);
        long first = decodeTerm(bytes, 0);
        long second = decodeTerm(bytes, TERM_SLOT_BYTES);
        nextTermSlot = first > second ? 1 : 0;
        termFile.sync();
        disk.syncDirectory(DIRECTORY);
        return Math.max(0, Math.max(first, second));
    }

    void saveTerm(long term) {
        new FileHeader(FileHeader.FIRST_VERSION, term)
                .write(termFile, (long) nextTermSlot * TERM_SLOT_BYTES, clusterId);
        termFile.sync();
        nextTermSlot ^= 1;
    }

    /** Returns the first indexes of the segment files, ascending. */
    List<Long> listSegments() {
        return listNumbers(SEGMENT_PREFIX);
    }

    List<Long> listSpares() {
        return listNumbers(SPARE_PREFIX);
    }

    DiskFile openSegment(long firstIndex) {
        return disk.open(getPath(SEGMENT_PREFIX, firstIndex));
    }

    SegmentContent readSegment(DiskFile file, long firstIndex) {
        String path = getPath(SEGMENT_PREFIX, firstIndex);
        byte[] bytes = readFile(file);
        FileHeader header = FileHeader.decode(bytes, 0, clusterId, path);
        List<LogEntry> entries = LogEntry.parseRun(bytes, FileHeader.BYTE_COUNT, bytes.length);
        if ((header != null && header.value() != firstIndex)
                || entries.isEmpty()
                || entries.getFirst().getIndex() != firstIndex) {
            return new SegmentContent(header, List.of(), false);
        }
        LogEntry last = entries.getLast();
        boolean hasCommitMarker = last.getType() == LogEntry.SEGMENT_END
                && createCommitMarker(firstIndex, last.getChecksum())
                        .isStoredAt(bytes, last.offset + last.length, clusterId);
        return new SegmentContent(header, entries, hasCommitMarker);
    }

    void clearUnreadablePages(Segment segment) {
        var _ = readFile(segment.getFile());
    }

    /** Makes the file of segment durable, and returns whether the disk has its header and its first entryCount entries. */
    boolean verifySegment(Segment segment, int entryCount, int lastChecksum) {
        sync();
        DiskFile file = segment.getFile();
        file.evict(0, file.getSize());
        SegmentContent content = readSegment(file, segment.getFirstIndex());
        return content.header != null
                && content.entries.size() >= entryCount
                && content.entries.get(entryCount - 1).getChecksum() == lastChecksum;
    }

    /** Creates the file of segment, from a spare if there is one. Earlier files are synced first. */
    void createSegment(Segment segment, @Nullable Long spare) {
        sync();
        if (spare != null) {
            disk.rename(getPath(SPARE_PREFIX, spare), getPath(SEGMENT_PREFIX, segment.getFirstIndex()));
        }
        segment.setFile(openSegment(segment.getFirstIndex()));
        isDirectoryUnsynced = true;
        writeHeader(segment);
    }

    void writeHeader(Segment segment) {
        new FileHeader(FileHeader.COMMIT_MARKER_VERSION, segment.getFirstIndex())
                .write(selectFile(segment), 0, clusterId);
    }

    /** Records durably, after the entry that ends at endOffset with lastChecksum, that all of segment is committed. */
    void writeCommitMarker(Segment segment, int endOffset, int lastChecksum) {
        createCommitMarker(segment.getFirstIndex(), lastChecksum).write(segment.getFile(), endOffset, clusterId);
        segment.getFile().sync();
    }

    void write(Segment segment, int fileOffset, byte[] bytes, int offset, int length) {
        // Linux throttles writeback as background work, and the fsync that follows would wait for it.
        selectFile(segment).writeWithoutWriteback(fileOffset, bytes, offset, length);
    }

    /** Deletes durably, so that a truncated segment cannot return after a crash. */
    void deleteSegment(long firstIndex) {
        disk.delete(getPath(SEGMENT_PREFIX, firstIndex));
        disk.syncDirectory(DIRECTORY);
    }

    void recycleSegment(long firstIndex, long spare) {
        disk.rename(getPath(SEGMENT_PREFIX, firstIndex), getPath(SPARE_PREFIX, spare));
    }

    void deleteSpare(long spare) {
        disk.delete(getPath(SPARE_PREFIX, spare));
    }

    /** Fills a new spare with zeros, because an fsync into existing blocks is faster. Any thread may call it. */
    void preallocateSpare(long spare, int byteCount) {
        var zeros = new byte[Math.min(byteCount, PREALLOCATION_STEP_BYTES)];
        try (DiskFile file = disk.open(getPath(SPARE_PREFIX, spare))) {
            for (int offset = 0; offset < byteCount; offset += zeros.length) {
                file.write(offset, zeros, 0, zeros.length);
                // Small steps keep the log's own fsync from waiting behind a large flush.
                file.sync();
            }
        }
    }

    void sync() {
        if (unsyncedFile != null) {
            unsyncedFile.sync();
            unsyncedFile = null;
        }
        if (isDirectoryUnsynced) {
            disk.syncDirectory(DIRECTORY);
            isDirectoryUnsynced = false;
        }
    }

    long getFreeBytes() {
        return disk.getFreeBytes();
    }

    private long decodeTerm(byte[] bytes, int offset) {
        FileHeader slot = FileHeader.decode(bytes, offset, clusterId, TERM_PATH);
        return slot == null ? -1 : slot.value();
    }

    /** The value binds the marker to the entries, since a recycled file can still hold that of an earlier segment. */
    private static FileHeader createCommitMarker(long firstIndex, int lastChecksum) {
        return new FileHeader(
                FileHeader.COMMIT_MARKER_VERSION, (firstIndex << Integer.SIZE) | Integer.toUnsignedLong(lastChecksum));
    }

    /** Overwrites each unreadable page with zeros. A write of a part of a page has to read it, so even the last is written whole. */
    private static byte[] readFile(DiskFile file) {
        var bytes = new byte[Math.toIntExact(file.getSize())];
        if (!tryRead(file, 0, bytes, 0, bytes.length)) {
            for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
                int length = Math.min(PAGE_BYTES, bytes.length - offset);
                if (!tryRead(file, offset, bytes, offset, length)) {
                    Arrays.fill(bytes, offset, offset + length, (byte) 0);
                    file.write(offset, new byte[PAGE_BYTES], 0, PAGE_BYTES);
                    if (length < PAGE_BYTES) {
                        file.truncate(bytes.length);
                    }
                }
            }
        }
        return bytes;
    }

    /** Returns false if the range is unreadable or the file ends within it. */
    static boolean tryRead(DiskFile file, int fileOffset, byte[] target, int offset, int length) {
        try {
            return file.read(fileOffset, target, offset, length) == length;
        } catch (CorruptDataException unreadable) {
            return false;
        }
    }

    private DiskFile selectFile(Segment segment) {
        DiskFile file = segment.getFile();
        if (unsyncedFile != null && !file.equals(unsyncedFile)) {
            sync();
        }
        unsyncedFile = file;
        return file;
    }

    private List<Long> listNumbers(String prefix) {
        return disk.list(DIRECTORY).stream()
                .filter(name -> name.matches(prefix + "[0-9]{18}"))
                .map(name -> Long.parseLong(name.substring(prefix.length())))
                .toList();
    }

    private static String getPath(String prefix, long number) {
        String digits = Long.toString(number);
        return DIRECTORY + "/" + prefix + "0".repeat(18 - digits.length()) + digits;
    }
}
