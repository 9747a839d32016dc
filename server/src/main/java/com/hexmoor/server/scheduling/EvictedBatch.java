package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The undecided operations in a range of positions, in a file that is never synced. Its content starts with the encoding of {@link GraphCodec}. */
final class EvictedBatch {
    @FunctionalInterface
    interface LegVisitor {
        /** entry is reused. decidedBalance is the account's before it. */
        void visitLeg(EvictedSums.Leg leg, StoredEntry entry, long decidedBalance);
    }

    /** Ascending. */
    final long[] positions;

    /** The {@link UndecidedHash} of each operation, computed from the file's content. */
    final long[] hashTerms;

    /** The sum of hashTerms. */
    final long hash;

    /** For a batch from a checkpoint, the outcomes that the history has for positions. */
    int @Nullable [] storedOutcomes;

    PassSchedule.Urgency urgency = PassSchedule.Urgency.POLL;

    private final Disk disk;
    private final String path;

    /** Writes the file. It blocks. */
    EvictedBatch(Disk disk, String path, long[] positions, long[] hashTerms, ByteWriter content) {
        this.hashTerms = hashTerms;
        hash = Arrays.stream(hashTerms).sum();
        this.disk = disk;
        this.path = path;
        this.positions = positions;
        var block = new ByteWriter(ChecksummedBlock.HEADER_BYTES + content.getLength());
        int blockOffset = ChecksummedBlock.begin(block);
        ChecksummedBlock.seal(block.writeBytes(content), blockOffset, 0);
        try (DiskFile file = disk.open(path)) {
            file.write(0, block.getArray(), 0, block.getLength());
        }
    }

    /** Passes visitor each entry of an encoded graph, and leaves in after the graph. */
    static void visitLegs(ByteReader in, LegVisitor visitor) {
        GraphCodec.visitDecisions(in, _ -> {});
        var entry = new StoredEntry();
        while (in.readBoolean()) {
            long account = in.readVarint();
            long decidedBalance = 0;
            while (entry.readNext(in)) {
                decidedBalance += entry.delta;
                long reservedChange = entry.holdChange == null ? 0 : entry.holdChange.getReservedChange();
                boolean isBarrier = entry.isUpdate || entry.code == Entry.UNBOUND;
                visitor.visitLeg(
                        new EvictedSums.Leg(account, entry.amount, reservedChange, isBarrier), entry, decidedBalance);
            }
        }
    }

    long computeHashThrough(long lastPosition) {
        int index = Arrays.binarySearch(positions, lastPosition);
        int count = index < 0 ? ~index : index + 1;
        return count == positions.length
                ? hash
                : Arrays.stream(hashTerms, 0, count).sum();
    }

    boolean containsPosition(long position) {
        return position >= positions[0]
                && position <= positions[positions.length - 1]
                && Arrays.binarySearch(positions, position) >= 0;
    }

    /** It blocks. */
    ByteReader readContent() {
        try (DiskFile file = disk.open(path)) {
            byte[] block = ChecksummedBlock.read(file, path, 0);
            return new ByteReader()
                    .wrap(block, ChecksummedBlock.HEADER_BYTES, block.length - ChecksummedBlock.HEADER_BYTES);
        }
    }

    void deleteFile() {
        disk.delete(path);
    }
}
