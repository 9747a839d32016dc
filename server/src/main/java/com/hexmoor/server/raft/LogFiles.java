package com.hexmoor.server.raft;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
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
        long first = FileHeader.read(termFile, 0, clusterId, TERM_PATH);
        long second = FileHeader.read(termFile, TERM_SLOT_BYTES, clusterId, TERM_PATH);
        nextTermSlot = first > second ? 1 : 0;
        termFile.sync();
        disk.syncDirectory(DIRECTORY);
        return Math.max(0, Math.max(first, second));
    }

    void saveTerm(long term) {
        FileHeader.write(termFile, (long) nextTermSlot * TERM_SLOT_BYTES, clusterId, term);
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

    /** Returns the intact entries at the start of a segment file; none if its header or first entry is not. */
    List<LogEntry> readSegment(DiskFile file, long firstIndex) {
        if (FileHeader.read(file, 0, clusterId, getPath(SEGMENT_PREFIX, firstIndex)) != firstIndex) {
            return List.of();
        }
        var bytes = new byte[Math.toIntExact(file.getSize())];
        List<LogEntry> entries = LogEntry.parseRun(bytes, FileHeader.BYTE_COUNT, file.read(0, bytes, 0, bytes.length));
        return entries.isEmpty() || entries.getFirst().getIndex() != firstIndex ? List.of() : entries;
    }

    /** Creates the file of segment, from a spare if there is one. Earlier files are synced first. */
    void createSegment(Segment segment, @Nullable Long spare) {
        sync();
        if (spare != null) {
            disk.rename(getPath(SPARE_PREFIX, spare), getPath(SEGMENT_PREFIX, segment.getFirstIndex()));
        }
        segment.setFile(openSegment(segment.getFirstIndex()));
        isDirectoryUnsynced = true;
        FileHeader.write(selectFile(segment), 0, clusterId, segment.getFirstIndex());
    }

    void write(Segment segment, int fileOffset, byte[] bytes, int offset, int length) {
        selectFile(segment).write(fileOffset, bytes, offset, length);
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
