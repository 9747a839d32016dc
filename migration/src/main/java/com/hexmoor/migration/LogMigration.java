package com.hexmoor.migration;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.sequencer.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Adds the commit markers that a log of format version 1 lacks, without which recovery discards the segments before a gap. Entries are
 * never rewritten, because their checksum chain must stay equal on all sequencers.
 */
final class LogMigration {
    /** A header or a commit marker: int version, cluster id, long value, int CRC32C. */
    private static final int HEADER_BYTES = 32;

    private static final int MARKER_VERSION = 2;
    private static final int ENTRY_COMMIT_INDEX_OFFSET = 29;

    private record SealedSegment(String path, long firstIndex, long lastIndex, int lastChecksum, int endOffset) {}

    private LogMigration() {}

    static void migrateLog(Disk disk, UUID clusterId) {
        var sealedSegments = new ArrayList<SealedSegment>();
        long commitIndex = 0;
        for (String name : disk.list("log").reversed()) {
            byte[] bytes = name.startsWith("segment-") ? readFile(disk, "log/" + name) : new byte[0];
            List<LogEntry> entries = LogEntry.parseRun(bytes, HEADER_BYTES, bytes.length);
            if (entries.isEmpty()) {
                continue;
            }
            if (Bytes.getInt(bytes, 0) == MARKER_VERSION) {
                return;
            }
            LogEntry last = entries.getLast();
            commitIndex = Math.max(commitIndex, Bytes.getLong(bytes, last.offset + ENTRY_COMMIT_INDEX_OFFSET));
            if (last.getType() == LogEntry.SEGMENT_END && last.getIndex() <= commitIndex) {
                sealedSegments.add(new SealedSegment(
                        "log/" + name,
                        entries.getFirst().getIndex(),
                        last.getIndex(),
                        last.getChecksum(),
                        last.offset + last.length));
            }
        }
        sealedSegments.forEach(segment -> writeMarker(disk, clusterId, segment));
    }

    private static void writeMarker(Disk disk, UUID clusterId, SealedSegment segment) {
        var out = new ByteWriter(HEADER_BYTES).writeInt(MARKER_VERSION);
        out.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        out.writeLong(segment.firstIndex << Integer.SIZE | Integer.toUnsignedLong(segment.lastChecksum));
        var checksum = new CRC32C();
        checksum.update(out.getArray(), 0, out.getLength());
        out.writeInt((int) checksum.getValue());
        try (DiskFile file = disk.open(segment.path)) {
            file.write(segment.endOffset, out.getArray(), 0, HEADER_BYTES);
            file.sync();
        }
    }

    /** Returns no bytes for a file with an unreadable sector, which the sequencer repairs from its peers. */
    private static byte[] readFile(Disk disk, String path) {
        try (DiskFile file = disk.open(path)) {
            var bytes = new byte[Math.toIntExact(file.getSize())];
            ChecksummedBlock.readFully(file, path, 0, bytes, bytes.length);
            return bytes;
        } catch (CorruptDataException unreadable) {
            return new byte[0];
        }
    }
}
