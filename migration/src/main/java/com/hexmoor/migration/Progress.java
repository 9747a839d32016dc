package com.hexmoor.migration;

import com.hexmoor.migration.legacy.Blocks;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;

/**
 * What a replica's migration has made durable. The new generation's files may be further ahead.
 *
 * @param outcomeHash the sum of {@link LegacyCheckpoint#hashOutcome} over the old records through position
 * @param isVerified whether the state at position equals an old checkpoint
 * @param sharedSegmentCount the leading segments that equal the old ones, and so need no file of their own
 */
record Progress(long position, long outcomeHash, boolean isVerified, long sharedSegmentCount) {
    static final Progress START = new Progress(0, 0, false, 0);

    static Progress read(Disk disk, String root) {
        try (DiskFile file = disk.openIfPresent(getPath(root))) {
            if (file == null) {
                return START;
            }
            ByteReader in = Blocks.readPayload(file, getPath(root), 0);
            return new Progress(in.readVarint(), in.readLong(), in.readBoolean(), in.readVarint());
        }
    }

    static void delete(Disk disk, String root) {
        disk.delete(getPath(root));
        disk.syncDirectory(root);
    }

    Progress withSharedSegmentCount(long segmentCount) {
        return new Progress(position, outcomeHash, isVerified, segmentCount);
    }

    void write(Disk disk, String root) {
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        out.writeVarint(position)
                .writeLong(outcomeHash)
                .writeBoolean(isVerified)
                .writeVarint(sharedSegmentCount);
        ChecksummedBlock.seal(out, offset, 0);
        String temporaryPath = getPath(root) + ".tmp";
        try (DiskFile file = disk.open(temporaryPath)) {
            file.write(0, out.getArray(), 0, out.getLength());
            file.sync();
        }
        disk.rename(temporaryPath, getPath(root));
        disk.syncDirectory(root);
    }

    private static String getPath(String root) {
        return root + "/migration-progress";
    }
}
