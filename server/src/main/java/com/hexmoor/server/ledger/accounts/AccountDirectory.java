package com.hexmoor.server.ledger.accounts;

import static com.hexmoor.server.ledger.accounts.AccountSegment.BALANCE;
import static com.hexmoor.server.ledger.accounts.AccountSegment.KEY;
import static com.hexmoor.server.ledger.accounts.AccountSegment.LIMIT;
import static com.hexmoor.server.ledger.accounts.AccountSegment.LINE_LONGS;
import static com.hexmoor.server.ledger.accounts.AccountSegment.METADATA;
import static com.hexmoor.server.ledger.accounts.AccountSegment.RECORD_LONGS;
import static com.hexmoor.server.ledger.accounts.AccountSegment.verifyRecord;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Finds and places the records of an {@link AccountTable}, which documents the lookups. It is an extendible hash table: the leading bits of an
 * account's hash select an {@link AccountSegment}, and segments grow and split one at a time.
 */
final class AccountDirectory extends Padded {
    static final int MAX_DEPTH = AccountPlacement.PREFIX_BITS;

    /** A directory of this depth takes 80 KiB. */
    private static final int MIN_DEPTH_LIMIT = 12;

    /** A directory has at most about 2^this times the entries that evenly spread accounts need. */
    private static final int DEPTH_SLACK = 4;

    private static final int MIN_SLOT_COUNT = 8;
    private static final double MIN_LOAD = 0.66;

    /** Learns of a record before it moves from the segment of oldPrefix. */
    interface MoveListener {
        void onRecordMoved(long[] records, int offset, int oldPrefix);
    }

    private final int maxSegmentAccounts;
    private final int maxSegmentSlots;

    // The arrays are parallel, so that a lookup need not load the segment object.
    private AccountSegment[] segments = new AccountSegment[1];
    private long[][] segmentRecords = new long[1][];
    private long[][] segmentChangedSlots = new long[1][];
    private long[] segmentLayouts = new long[1];
    private final AccountPlacement placement;
    private int directoryDepth;
    private int reservedAccountCount;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    /** Segments split once they exceed maxSegmentAccounts. */
    AccountDirectory(SipHash hasher, int maxSegmentAccounts) {
        placement = new AccountPlacement(hasher);
        this.maxSegmentAccounts = maxSegmentAccounts;
        maxSegmentSlots = (int) (maxSegmentAccounts / MIN_LOAD) + MIN_SLOT_COUNT;
        installSegment(0, new AccountSegment(placement, 0, false, MIN_SLOT_COUNT));
    }

    long find(long number) {
        return probeFrom(getHomeSlot(number), number);
    }

    void findAll(long[] numbers, long[] slots, int start, int limit) {
        prefetchSum = loadHomeSlots(numbers, slots, start, limit);
        for (int item = start; item < limit; item++) {
            slots[item] = probeFrom(slots[item], numbers[item]);
        }
    }

    long[] getRecords(long slot) {
        return segmentRecords[(int) (slot >>> 32)];
    }

    long addRecord(long number, long balance, long overdraftLimit, long metadata) {
        long hash = placement.hashNumber(number);
        AccountSegment segment = segments[getDirectoryIndex(hash)];
        // A split that separates few accounts leaves an oversized segment, which the next insertion splits again.
        if (segment.isFull() || (segment.getSlotCount() > maxSegmentSlots && segment.depth < MAX_DEPTH)) {
            growSegment(hash, segment);
        } else if (segment.isClustered()) {
            installSegment(hash, segment.copyAccounts(0, 0, segment.depth, true, segment.getSlotCount()));
        }
        int index = getDirectoryIndex(hash);
        int offset = segments[index].add(~number, balance, overdraftLimit, metadata);
        AccountSegment.markChanged(segmentChangedSlots[index], offset);
        return (long) index << 32 | offset;
    }

    /**
     * If the segment of number is too large, and too deep for a table of accountCount accounts, spreads its accounts over the table with
     * the keyed hash. Chosen numbers could otherwise grow the directory, which no heap budget counts.
     */
    void rehashIfUnsplittable(long number, int accountCount, MoveListener listener) {
        long hash = placement.hashNumber(number);
        AccountSegment segment = segments[getDirectoryIndex(hash)];
        if (segment.getAccountCount() <= maxSegmentAccounts
                || segment.depth < computeDepthLimit(accountCount)
                || placement.hasKeyedPrefix(hash)) {
            return;
        }
        long[] records = segment.records;
        placement.addKeyedPrefixes(hash, segment.depth);
        installSegment(hash, new AccountSegment(placement, segment.depth, false, MIN_SLOT_COUNT));
        for (int offset = 0; offset < records.length; offset += RECORD_LONGS) {
            verifyRecord(records, offset);
            if (records[offset + KEY] != 0) {
                listener.onRecordMoved(records, offset, AccountPlacement.getPrefix(hash));
                addRecord(
                        ~records[offset + KEY],
                        records[offset + BALANCE],
                        records[offset + LIMIT],
                        records[offset + METADATA]);
            }
        }
    }

    ArrayDeque<long[]> listSegmentRecords() {
        var arrays = new ArrayDeque<long[]>();
        for (int index = 0; index < segments.length; index += 1 << (directoryDepth - segments[index].depth)) {
            arrays.add(segmentRecords[index]);
        }
        return arrays;
    }

    /** Returns the slots of the largest segment, which bound the cost of a probe and of a rebuild. */
    int getMaxSegmentSlotCount() {
        return Arrays.stream(segments)
                .mapToInt(AccountSegment::getSlotCount)
                .max()
                .orElseThrow();
    }

    int getEntryCount() {
        return segments.length;
    }

    void reserveCapacity(int expectedCount) {
        reservedAccountCount = expectedCount;
        while (expectedCount >>> directoryDepth > maxSegmentAccounts && directoryDepth < MAX_DEPTH) {
            doubleDirectory();
        }
        for (long index = 0; index < 1 << directoryDepth; index++) {
            long hash = index << 1 << (63 - directoryDepth);
            installSegment(hash, new AccountSegment(placement, directoryDepth, false, MIN_SLOT_COUNT));
        }
    }

    /** Returns the segment of the hashes whose leading MAX_DEPTH bits are prefix. */
    AccountSegment getSegment(int prefix) {
        return segments[prefix >>> (MAX_DEPTH - directoryDepth)];
    }

    /** Returns the leading MAX_DEPTH bits of the hash of the account with number. */
    int getPrefix(long number) {
        return AccountPlacement.getPrefix(placement.hashNumber(number));
    }

    void markChanged(long slot) {
        AccountSegment.markChanged(segmentChangedSlots[(int) (slot >>> 32)], (int) slot);
    }

    /** Loads the marks of the first count slots in a short loop, in which the cache misses overlap. A slot may be -1. */
    void prefetchMarks(long[] slots, int count) {
        long sum = 0;
        for (int item = 0; item < count; item++) {
            long slot = Math.max(slots[item], 0);
            sum += AccountSegment.getMarkWord(segmentChangedSlots[(int) (slot >>> 32)], (int) slot);
        }
        prefetchSum = sum;
    }

    void clearChangedMarks() {
        Arrays.stream(segmentChangedSlots).forEach(changedSlots -> Arrays.fill(changedSlots, 0));
    }

    private long loadHomeSlots(long[] numbers, long[] slots, int start, int limit) {
        // Segments hold alike numbers, so any one is a sample of all.
        boolean hasLongProbes = segments[segments.length / 2].hasLongProbes();
        long[][] directory = segmentRecords;
        for (int item = start; item < limit; item++) {
            slots[item] = getHomeSlot(numbers[item]);
        }
        long sum = 0;
        for (int item = start; item < limit; item++) {
            long[] records = directory[(int) (slots[item] >>> 32)];
            int offset = (int) slots[item];
            sum += records[offset] + records[offset + LINE_LONGS - 1];
            if (hasLongProbes) {
                sum += records[offset + 2 * LINE_LONGS - 1] + records[offset + 3 * LINE_LONGS - 1];
            }
        }
        return sum;
    }

    private long getHomeSlot(long number) {
        long hash = placement.hashNumber(number);
        int index = getDirectoryIndex(hash);
        return (long) index << 32 | AccountSegment.getHomeOffset(placement, segmentLayouts[index], number, hash);
    }

    private long probeFrom(long homeSlot, long number) {
        long[] records = getRecords(homeSlot);
        int offset = (int) homeSlot;
        for (long key = records[offset]; key != 0; key = records[offset]) {
            verifyRecord(records, offset);
            if (key == ~number) {
                return homeSlot >>> 32 << 32 | offset;
            }
            offset = offset + RECORD_LONGS == records.length ? 0 : offset + RECORD_LONGS;
        }
        verifyRecord(records, offset);
        return -1;
    }

    private int computeDepthLimit(int accountCount) {
        int segmentCount = Math.max(accountCount, reservedAccountCount) / maxSegmentAccounts;
        return Math.clamp(
                Integer.SIZE - Integer.numberOfLeadingZeros(segmentCount) + DEPTH_SLACK, MIN_DEPTH_LIMIT, MAX_DEPTH);
    }

    private int getDirectoryIndex(long hash) {
        return (int) (hash >>> 1 >>> (63 - directoryDepth));
    }

    private void growSegment(long hash, AccountSegment segment) {
        int count = segment.getAccountCount();
        if (count <= maxSegmentAccounts || segment.depth == MAX_DEPTH) {
            // Slack in a segment below the size that a split leaves costs little, and doubling saves rebuilds.
            int slotCount = chooseSlotCount(hash, Math.max(count, Math.min(2 * count, maxSegmentAccounts / 2)));
            installSegment(hash, segment.copyAccounts(0, 0, segment.depth, false, slotCount));
            return;
        }
        if (segment.depth == directoryDepth) {
            doubleDirectory();
        }
        long bit = Long.MIN_VALUE >>> segment.depth;
        int upperCount = segment.countAccounts(bit, bit);
        int depth = segment.depth + 1;
        installSegment(hash | bit, segment.copyAccounts(bit, bit, depth, false, chooseSlotCount(hash + 1, upperCount)));
        installSegment(
                hash & ~bit, segment.copyAccounts(bit, 0, depth, false, chooseSlotCount(hash, count - upperCount)));
    }

    // Segments fill at the same rate, so the load after a rebuild varies to keep them from all growing at once.
    private static int chooseSlotCount(long seed, int accountCount) {
        double load = MIN_LOAD + (AccountTable.hashAccount(seed) & 0xFF) * (0.1 / 0xFF);
        return (int) (accountCount / load) + MIN_SLOT_COUNT;
    }

    private void installSegment(long hash, AccountSegment segment) {
        int span = 1 << (directoryDepth - segment.depth);
        int first = getDirectoryIndex(hash) & -span;
        for (int index = first; index < first + span; index++) {
            setDirectoryEntry(index, segment);
        }
    }

    private void doubleDirectory() {
        AccountSegment[] previous = segments;
        allocateDirectory(directoryDepth + 1);
        for (int index = 0; index < segments.length; index++) {
            setDirectoryEntry(index, previous[index / 2]);
        }
    }

    private void allocateDirectory(int depth) {
        directoryDepth = depth;
        segments = new AccountSegment[1 << depth];
        segmentRecords = new long[1 << depth][];
        segmentChangedSlots = new long[1 << depth][];
        segmentLayouts = new long[1 << depth];
    }

    private void setDirectoryEntry(int index, AccountSegment segment) {
        segments[index] = segment;
        segmentRecords[index] = segment.records;
        segmentChangedSlots[index] = segment.changedSlots;
        segmentLayouts[index] = segment.layout;
    }
}
