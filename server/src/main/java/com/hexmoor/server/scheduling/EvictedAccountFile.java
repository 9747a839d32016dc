package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link EvictedAccount}s in a file that is never synced. The heap has a byte for each slot, so an absent account rarely costs a read.
 * The table grows by adding a larger level, and so never moves a record. Its methods block.
 */
final class EvictedAccountFile {
    private static final int SLOT_BYTES = ChecksummedBlock.HEADER_BYTES + Long.BYTES + EvictedAccount.ENCODED_BYTES;
    private static final int FIRST_SLOT_COUNT = 16;

    /** fingerprints has 0 for a free slot. Its length is a power of two. */
    private record Level(long firstSlot, byte[] fingerprints) {}

    private final DiskFile file;
    private final String path;
    private final long hashKey;
    private final List<Level> levels = new ArrayList<>(List.of(new Level(0, new byte[FIRST_SLOT_COUNT])));
    private final byte[] slotBytes = new byte[SLOT_BYTES];
    private final ByteReader slotReader = new ByteReader();
    private int lastLevelCount;

    /** hashKey must be secret, because clients choose the accounts' numbers. */
    EvictedAccountFile(Disk disk, String path, long hashKey) {
        this.path = path;
        this.hashKey = hashKey;
        file = disk.open(path);
    }

    /** Returns the disk that a few more records can take: they touch pages all over the last level, which is sparse, and over a new one. */
    long estimateGrowthBytes() {
        return 3L * levels.getLast().fingerprints.length * SLOT_BYTES;
    }

    long estimateHeapBytes() {
        return getSlotLimit();
    }

    @Nullable
    EvictedAccount findAccount(long account, long passNumber) {
        if (findSlot(account) < 0) {
            return null;
        }
        var found = new EvictedAccount();
        found.decode(passNumber, slotReader);
        return found;
    }

    void putAccount(long account, EvictedAccount record, long passNumber) {
        long slot = findSlot(account);
        long fileOffset = SLOT_BYTES * (slot < 0 ? allocateSlot(account) : slot);
        var out = new ByteWriter(SLOT_BYTES);
        int blockOffset = ChecksummedBlock.begin(out);
        record.encode(passNumber, out.writeLong(account));
        ChecksummedBlock.seal(out, blockOffset, fileOffset);
        file.write(fileOffset, out.getArray(), 0, SLOT_BYTES);
    }

    void close() {
        file.close();
    }

    /** Returns -1 if account is absent, and otherwise leaves slotReader at its record. */
    private long findSlot(long account) {
        long hash = hashAccount(account);
        for (Level level : levels) {
            int mask = level.fingerprints.length - 1;
            for (int index = (int) hash & mask; level.fingerprints[index] != 0; index = (index + 1) & mask) {
                if (level.fingerprints[index] == getFingerprint(hash) && readSlot(level.firstSlot + index) == account) {
                    return level.firstSlot + index;
                }
            }
        }
        return -1;
    }

    /** Returns the slot's account. */
    private long readSlot(long slot) {
        ChecksummedBlock.readFully(file, path, slot * SLOT_BYTES, slotBytes, SLOT_BYTES);
        ChecksummedBlock.verify(slotBytes, 0, SLOT_BYTES, path, slot * SLOT_BYTES);
        return slotReader
                .wrap(slotBytes, ChecksummedBlock.HEADER_BYTES, SLOT_BYTES - ChecksummedBlock.HEADER_BYTES)
                .readLong();
    }

    private long allocateSlot(long account) {
        if (2 * lastLevelCount >= levels.getLast().fingerprints.length) {
            levels.add(new Level(getSlotLimit(), new byte[2 * levels.getLast().fingerprints.length]));
            lastLevelCount = 0;
        }
        Level level = levels.getLast();
        long hash = hashAccount(account);
        int mask = level.fingerprints.length - 1;
        int index = (int) hash & mask;
        while (level.fingerprints[index] != 0) {
            index = (index + 1) & mask;
        }
        level.fingerprints[index] = getFingerprint(hash);
        lastLevelCount++;
        return level.firstSlot + index;
    }

    private long getSlotLimit() {
        return levels.getLast().firstSlot + levels.getLast().fingerprints.length;
    }

    private long hashAccount(long account) {
        return BitMixer.mix(BitMixer.mix(account ^ hashKey) + hashKey);
    }

    private static byte getFingerprint(long hash) {
        return (byte) Math.max(1, hash >>> 56);
    }
}
