package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a history of format version 1.
 *
 * <pre>
 * file:   32-byte header, a 32-byte index entry for each interval, the records of [location, location + segment size)
 * record: int CRC32C from offset 8, short outcome, short its complement, short length (bit 15: mark),
 *         96-bit position and time, long (in a mark, the cursor's checksum), payload
 * </pre>
 */
final class Version1History implements LegacyHistory {
    private static final int SLOT_BYTES = 32;
    private static final int HEADER_BYTES = 30;
    private static final int MAX_RECORD_BYTES = HEADER_BYTES + 2570;
    private static final int OUTCOME_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;
    private static final int POSITION_OFFSET = 10;
    private static final int CURSOR_CHECKSUM_OFFSET = 22;
    private static final int MARK_FLAG = 0x8000;
    private static final int READ_BYTES = 256 << 10;
    private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9a-f]{12}\\.segment");

    private final Disk disk;
    private final String directory;
    private final long segmentBytes;
    private final long intervalBytes;
    private final HistoryRecord record = new HistoryRecord();
    private final CRC32C crc = new CRC32C();
    private final byte[] buffer = new byte[READ_BYTES];
    private long bufferLocation;
    private int bufferLength;

    /** The byte offset in the whole history of the next record. */
    private long location;

    Version1History(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
        long[] header = readSlot(0, 0, 0);
        segmentBytes = header == null ? 0 : header[2];
        intervalBytes = Math.clamp(segmentBytes / 4, 4 << 10, 64 << 10);
    }

    static boolean isPresent(Disk disk, String directory) {
        return !disk.exists(directory + "/journal")
                && disk.list(directory).stream().anyMatch(SEGMENT_NAME.asMatchPredicate());
    }

    /** It ends at the end of the files, or before an invalid record. */
    @Override
    public void visitRecords(long afterPosition, Visitor visitor) {
        verifySegmentLocations();
        location = findLocation(afterPosition);
        boolean hasStarted = false;
        for (int offset = loadRecord(); offset >= 0; offset = loadRecord()) {
            hasStarted |= record.position > afterPosition;
            boolean isMark = (Bytes.getUnsignedShort(buffer, offset + LENGTH_OFFSET) & MARK_FLAG) != 0;
            if (hasStarted
                    && !(isMark
                            ? visitor.visitMark(new LegacyCursor(
                                    record.position, Bytes.getLong(buffer, offset + CURSOR_CHECKSUM_OFFSET)))
                            : visitor.visitRecord(record))) {
                return;
            }
        }
    }

    /**
     * Throws {@link CorruptDataException} if a file holds another segment. The checksum of its first index entry covers its
     * location; one that is valid for no segment is only damaged, which readers tolerate.
     */
    private void verifySegmentLocations() {
        long[] locations = LongStream.concat(LongStream.of(0), LongStream.of(listLaterSegments()))
                .toArray();
        for (long expected : locations) {
            if (readSlot(expected, SLOT_BYTES, expected) == null
                    && LongStream.of(locations).anyMatch(other -> readSlot(expected, SLOT_BYTES, other) != null)) {
                throw new CorruptDataException("history file=" + getPath(expected) + " holds another segment");
            }
        }
    }

    /** Returns the ascending locations of the segments after the first. */
    private long[] listLaterSegments() {
        return disk.list(directory).stream()
                .filter(SEGMENT_NAME.asMatchPredicate())
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, 0, 12))
                .filter(segmentLocation -> segmentLocation > 0)
                .sorted()
                .toArray();
    }

    /** Returns the first record of the last segment that is known to start at or before position. */
    private long findLocation(long position) {
        long found = 0;
        long[] segments = listLaterSegments();
        for (int low = 0, high = segments.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            long[] entry = readSlot(segments[middle], SLOT_BYTES, segments[middle]);
            if (entry != null && entry[1] <= position) {
                found = entry[0];
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** Loads and passes the next record, and returns its offset in the buffer, or -1 if it is absent or invalid. */
    private int loadRecord() {
        if (location + MAX_RECORD_BYTES > bufferLocation + bufferLength) {
            fillBuffer();
        }
        int offset = (int) (location - bufferLocation);
        int length = Bytes.getUnsignedShort(buffer, offset + LENGTH_OFFSET) & ~MARK_FLAG;
        if (length < HEADER_BYTES || length > Math.min(MAX_RECORD_BYTES, bufferLength - offset)) {
            return -1;
        }
        crc.reset();
        crc.update(buffer, offset + LENGTH_OFFSET, length - LENGTH_OFFSET);
        if ((int) crc.getValue() != Bytes.getInt(buffer, offset)) {
            return -1;
        }
        int outcomeWord = Bytes.getInt(buffer, offset + OUTCOME_OFFSET);
        record.outcome = outcomeWord >>> 16 == (~outcomeWord & 0xFFFF) ? outcomeWord & 0xFFFF : Outcome.UNDECIDED;
        Blocks.loadPositionAndTime(buffer, offset + POSITION_OFFSET, record);
        record.bytes = buffer;
        record.payloadOffset = offset + HEADER_BYTES;
        record.payloadLength = length - HEADER_BYTES;
        location += length;
        return offset;
    }

    /** Records span files. */
    private void fillBuffer() {
        bufferLocation = location;
        bufferLength = 0;
        long dataOffset = (1 + segmentBytes / intervalBytes) * SLOT_BYTES;
        for (boolean hasMore = segmentBytes > 0; hasMore && bufferLength < buffer.length; ) {
            long segmentOffset = (location + bufferLength) % segmentBytes;
            String path = getPath(location + bufferLength - segmentOffset);
            if (!disk.exists(path)) {
                return;
            }
            try (DiskFile file = disk.open(path)) {
                int expectedBytes = (int) Math.min(buffer.length - bufferLength, segmentBytes - segmentOffset);
                int actualBytes = file.read(dataOffset + segmentOffset, buffer, bufferLength, expectedBytes);
                bufferLength += actualBytes;
                hasMore = actualBytes == expectedBytes;
            }
        }
    }

    /** Returns the three longs of a header or an index entry, or null if it is absent or invalid. */
    private long @Nullable [] readSlot(long segmentLocation, long fileOffset, long checksumOffset) {
        String path = getPath(segmentLocation);
        if (!disk.exists(path)) {
            return null;
        }
        try (DiskFile file = disk.open(path)) {
            var slot = new ByteReader(new byte[SLOT_BYTES]);
            ChecksummedBlock.readFully(file, path, fileOffset, slot.getArray(), SLOT_BYTES);
            ChecksummedBlock.verify(slot.getArray(), 0, SLOT_BYTES, path, checksumOffset);
            slot.skip(ChecksummedBlock.HEADER_BYTES);
            return new long[] {slot.readLong(), slot.readLong(), slot.readLong()};
        } catch (CorruptDataException invalidSlot) {
            return null;
        }
    }

    private String getPath(long segmentLocation) {
        return directory + "/" + HexFormat.of().toHexDigits(segmentLocation, 12) + ".segment";
    }
}
