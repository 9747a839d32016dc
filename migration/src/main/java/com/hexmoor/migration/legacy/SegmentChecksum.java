package com.hexmoor.migration.legacy;

import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.DiskFile;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The size of a segment, and its CRC32C above its CRC32, as an archive's receipt states them. */
public record SegmentChecksum(long size, long checksums) {
    private static final int READ_BYTES = 1 << 20;

    public static SegmentChecksum compute(DiskFile file, String path) {
        var high = new CRC32C();
        var low = new CRC32();
        long size = file.getSize();
        var buffer = new byte[(int) Math.min(size, READ_BYTES)];
        for (long offset = 0; offset < size; offset += buffer.length) {
            int length = (int) Math.min(buffer.length, size - offset);
            ChecksummedBlock.readFully(file, path, offset, buffer, length);
            high.update(buffer, 0, length);
            low.update(buffer, 0, length);
        }
        return new SegmentChecksum(size, high.getValue() << Integer.SIZE | low.getValue());
    }
}
