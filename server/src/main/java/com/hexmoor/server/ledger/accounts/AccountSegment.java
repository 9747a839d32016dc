package com.hexmoor.server.ledger.accounts;

import com.hexmoor.server.runtime.CorruptDataException;
import org.agrona.collections.IntArrayList;

/**
 * The accounts of one hash prefix in an {@link AccountTable}: a linear-probing table small enough to rebuild without a
 * visible pause.
 *
 * <p>Slots follow the Fibonacci hash, which spaces consecutive numbers evenly, so that they almost never collide. Some
 * strides cluster under it; a segment that measures long probes switches to a keyed mixed hash until its next rebuild.
 */
final class AccountSegment {
    private static final int RECORD_SHIFT = 2;
    private static final int WORD_SHIFT = 6;

    static final int RECORD_LONGS = 1 << RECORD_SHIFT;
    /** The longs in a cache line. */
    static final int LINE_LONGS = 8;
    /** The complement of the account number, so that 0 marks an empty slot. */
    static final int KEY = 0;

    static final int BALANCE = 1;
    static final int LIMIT = 2;
    static final int METADATA = 3;

    /** The metadata from this bit up is a checksum, which makes the XOR of all of a record's 16-bit words 0. */
    static final int CHECKSUM_SHIFT = 48;

    // A layout is (range of home offsets << 8 | MIXED_FLAG or 0 | depth), so a lookup finds the home slot from one
    // long.
    private static final int MIXED_FLAG = 64;
    private static final int LENGTH_SHIFT = 8;

    /** No home slot is among the last longs, so a prefetch may read past one without wrapping around. */
    private static final int TAIL_LONGS = 3 * LINE_LONGS;

    private static final double MAX_LOAD = 0.85;
    /** The mixed hash averages about 1.7 over the range of loads. */
    private static final int MAX_MEAN_DISPLACEMENT = 2;

    /** The number of leading hash bits that all of this segment's accounts share. */
    final int depth;

    final long layout;
    final long[] records;
    /** A bit for each slot. While its table tracks changes, every record that was written since the last checkpoint has it set. */
    final long[] changedSlots;

    private final AccountPlacement placement;
    private int accountCount;
    private long totalDisplacement;

    AccountSegment(AccountPlacement placement, int depth, boolean isMixed, int slotCount) {
        this.placement = placement;

        this.depth = depth;
        this.records = new long[slotCount * RECORD_LONGS];
        this.changedSlots = new long[Math.ceilDiv(slotCount, Long.SIZE)];
        this.layout = (long) (records.length - TAIL_LONGS) << LENGTH_SHIFT | (isMixed ? MIXED_FLAG : 0) | depth;
    }

    static int getHomeOffset(AccountPlacement placement, long layout, long number, long segmentHash) {
        // A shift uses only the low 6 bits of its distance, which are the depth.
        long hash = (layout & MIXED_FLAG) != 0 ? placement.mixNumber(number) : segmentHash << layout;
        return (int) Math.unsignedMultiplyHigh(hash, layout >>> LENGTH_SHIFT) & -RECORD_LONGS;
    }

    /** Throws {@link CorruptDataException} if the record or empty slot at offset does not match its checksum. */
    static void verifyRecord(long[] records, int offset) {
        long combined = records[offset + KEY]
                ^ records[offset + BALANCE]
                ^ records[offset + LIMIT]
                ^ records[offset + METADATA];
        if (computeChecksum(combined) != 0) {
            throw new CorruptDataException(
                    "the record of account=" + ~records[offset + KEY] + " fails its checksum in memory");
        }
    }

    /** Changes the checksum by the difference, so that a damaged record stays detectable. */
    static void setField(long[] records, int offset, int field, long value) {
        long difference = records[offset + field] ^ value;
        records[offset + field] = value;
        records[offset + METADATA] ^= computeChecksum(difference);
    }

    /** Returns the XOR of the 16-bit words of value, in the bits of the checksum. */
    static long computeChecksum(long value) {
        long halves = value ^ value << 32;
        return (halves ^ halves << 16) & -1L << CHECKSUM_SHIFT;
    }

    static long getMarkWord(long[] changedSlots, int offset) {
        return changedSlots[offset >>> RECORD_SHIFT >>> WORD_SHIFT];
    }

    static void markChanged(long[] changedSlots, int offset) {
        int slotIndex = offset >>> RECORD_SHIFT;
        changedSlots[slotIndex >>> WORD_SHIFT] |= 1L << slotIndex;
    }

    void clearChanged(int offset) {
        int slotIndex = offset >>> RECORD_SHIFT;
        changedSlots[slotIndex >>> WORD_SHIFT] &= ~(1L << slotIndex);
    }

    private boolean isChanged(int offset) {
        int slotIndex = offset >>> RECORD_SHIFT;
        return (changedSlots[slotIndex >>> WORD_SHIFT] & 1L << slotIndex) != 0;
    }

    /** Replaces the content of offsets with those of the marked records, in bit-reversed order of their words. */
    void listChangedOffsets(IntArrayList offsets) {
        offsets.clear();
        int shift = Integer.numberOfLeadingZeros(changedSlots.length);
        for (int count = 0; count <= -1 >>> shift; count++) {
            int wordIndex = Integer.reverse(count) >>> shift;
            for (long word = wordIndex < changedSlots.length ? changedSlots[wordIndex] : 0;
                    word != 0;
                    word &= word - 1) {
                offsets.addInt((wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)) * RECORD_LONGS);
            }
        }
    }

    int getAccountCount() {
        return accountCount;
    }

    int getSlotCount() {
        return records.length / RECORD_LONGS;
    }

    boolean isFull() {
        return accountCount + 1 > getSlotCount() * MAX_LOAD;
    }

    boolean hasLongProbes() {
        return totalDisplacement > accountCount / 2;
    }

    boolean isClustered() {
        return (layout & MIXED_FLAG) == 0 && totalDisplacement > MAX_MEAN_DISPLACEMENT * (accountCount + 16L);
    }

    /** Stores a record whose metadata has its checksum, and returns its offset. */
    int add(long key, long balance, long overdraftLimit, long metadata) {
        int offset = getHomeOffset(placement, layout, ~key, placement.hashNumber(~key));
        while (records[offset] != 0) {
            verifyRecord(records, offset);
            if (records[offset] == key) {
                // Only a wrong id index or checkpoint adds an account twice, and a rebuild replaces both.
                throw new CorruptDataException("account number=" + ~key + " already exists");
            }
            totalDisplacement++;
            offset = offset + RECORD_LONGS == records.length ? 0 : offset + RECORD_LONGS;
        }
        records[offset + KEY] = key;
        records[offset + BALANCE] = balance;
        records[offset + LIMIT] = overdraftLimit;
        records[offset + METADATA] = metadata;
        accountCount++;
        return offset;
    }

    /** Returns the number of accounts whose hash has the given value under mask. */
    int countAccounts(long mask, long value) {
        int count = 0;
        for (int offset = 0; offset < records.length; offset += RECORD_LONGS) {
            count += isSelected(records[offset], mask, value) ? 1 : 0;
        }
        return count;
    }

    /** Returns a new segment of the accounts whose hash has the given value under mask. */
    AccountSegment copyAccounts(long mask, long value, int newDepth, boolean isMixed, int slotCount) {
        var target = new AccountSegment(placement, newDepth, isMixed, slotCount);
        for (int offset = 0; offset < records.length; offset += RECORD_LONGS) {
            // The record is verified before it is copied, because a damaged key would move its record out of the
            // account's probe sequence.
            verifyRecord(records, offset);
            if (isSelected(records[offset], mask, value)) {
                int targetOffset = target.add(
                        records[offset],
                        records[offset + BALANCE],
                        records[offset + LIMIT],
                        records[offset + METADATA]);
                if (isChanged(offset)) {
                    markChanged(target.changedSlots, targetOffset);
                }
                if (target.isClustered()) {
                    return copyAccounts(mask, value, newDepth, true, slotCount);
                }
            }
        }
        return target;
    }

    private boolean isSelected(long key, long mask, long value) {
        return key != 0 && (placement.hashNumber(~key) & mask) == value;
    }
}
