package com.hexmoor.server.sequencer.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A block of the log's files: int format version, cluster id, long value, int CRC32C. */
record FileHeader(int version, long value) {
    static final int BYTE_COUNT = 32;
    static final int FIRST_VERSION = 1;

    /** A log with a segment of this version has a commit marker in every segment that precedes a gap. */
    static final int COMMIT_MARKER_VERSION = 2;

    private static final int CHECKSUM_OFFSET = BYTE_COUNT - Integer.BYTES;

    void write(DiskFile file, long fileOffset, UUID clusterId) {
        file.write(fileOffset, encode(clusterId), 0, BYTE_COUNT);
    }

    /** Unlike {@link #decode}, accepts any bytes, such as the clients' records that remain in a recycled file. */
    boolean isStoredAt(byte[] bytes, int offset, UUID clusterId) {
        return Arrays.equals(
                bytes, offset, Math.min(offset + BYTE_COUNT, bytes.length), encode(clusterId), 0, BYTE_COUNT);
    }

    private byte[] encode(UUID clusterId) {
        var out = new ByteWriter(BYTE_COUNT).writeInt(version);
        out.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        return out.writeLong(value).writeInt(computeChecksum(out.getArray(), 0)).getArray();
    }

    /** Returns null if the block at offset is absent, torn or corrupt. Throws for another cluster or format. */
    static @Nullable FileHeader decode(byte[] bytes, int offset, UUID clusterId, String path) {
        if (bytes.length - offset < BYTE_COUNT
                || Bytes.getInt(bytes, offset + CHECKSUM_OFFSET) != computeChecksum(bytes, offset)) {
            return null;
        }
        ByteReader in = new ByteReader().wrap(bytes, offset, BYTE_COUNT);
        int version = in.readInt();
        if (version < FIRST_VERSION || version > COMMIT_MARKER_VERSION) {
            throw new IllegalStateException("%s has format version %d, but this build reads versions %d to %d"
                    .formatted(path, version, FIRST_VERSION, COMMIT_MARKER_VERSION));
        }
        var storedId = new UUID(in.readLong(), in.readLong());
        if (!storedId.equals(clusterId)) {
            throw new IllegalStateException(path + " belongs to cluster " + storedId + ", not to cluster " + clusterId);
        }
        return new FileHeader(version, in.readLong());
    }

    private static int computeChecksum(byte[] bytes, int offset) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
