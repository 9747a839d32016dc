package com.hexmoor.server.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.DiskFile;
import java.util.UUID;
import java.util.zip.CRC32C;

/** The header of the log's files: int format version, cluster id, long value, int CRC32C. */
final class FileHeader {
    static final int BYTE_COUNT = 32;
    static final int FORMAT_VERSION = 1;
    static final long INVALID = -1;

    private static final int CHECKSUM_OFFSET = BYTE_COUNT - Integer.BYTES;

    private FileHeader() {}

    static void write(DiskFile file, long fileOffset, UUID clusterId, long value) {
        var out = new ByteWriter(BYTE_COUNT).writeInt(FORMAT_VERSION);
        out.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        out.writeLong(value).writeInt(computeChecksum(out.getArray()));
        file.write(fileOffset, out.getArray(), 0, BYTE_COUNT);
    }

    /** Returns the value, or INVALID if the header is torn or corrupt. Throws for another cluster or format. */
    static long read(DiskFile file, long fileOffset, UUID clusterId, String path) {
        var bytes = new byte[BYTE_COUNT];
        if (file.read(fileOffset, bytes, 0, BYTE_COUNT) < BYTE_COUNT
                || Bytes.getInt(bytes, CHECKSUM_OFFSET) != computeChecksum(bytes)) {
            return INVALID;
        }
        var in = new ByteReader(bytes);
        int version = in.readInt();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    path + " has format version " + version + ", but this build reads version " + FORMAT_VERSION);
        }
        var storedId = new UUID(in.readLong(), in.readLong());
        if (!storedId.equals(clusterId)) {
            throw new IllegalStateException(path + " belongs to cluster " + storedId + ", not to cluster " + clusterId);
        }
        return in.readLong();
    }

    private static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
