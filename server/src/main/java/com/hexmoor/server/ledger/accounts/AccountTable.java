package com.hexmoor.server.ledger.accounts;

import static com.hexmoor.server.ledger.accounts.AccountSegment.BALANCE;
import static com.hexmoor.server.ledger.accounts.AccountSegment.KEY;
import static com.hexmoor.server.ledger.accounts.AccountSegment.LIMIT;
import static com.hexmoor.server.ledger.accounts.AccountSegment.LINE_LONGS;
import static com.hexmoor.server.ledger.accounts.AccountSegment.METADATA;
import static com.hexmoor.server.ledger.accounts.AccountSegment.RECORD_LONGS;
import static com.hexmoor.server.ledger.accounts.AccountSegment.setField;
import static com.hexmoor.server.ledger.accounts.AccountSegment.verifyRecord;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's accounts, for one thread at a time. It is an extendible hash table: a directory maps the leading bits of
 * an account's hash to an {@link AccountSegment}, and segments grow and split one at a time.
 *
 * <p>A slot's balance is the {@link AccountRecord#available} amount. The amounts of open holds are in a map beside the slots,
 * so other accounts take no memory for them.
 *
 * <p>A slot handle is a directory index in the high half and an array offset in the low half. It is valid until the
 * next {@link #insert}. Lookups and scans throw {@link CorruptDataException} at a record that fails its checksum.
 */
public final class AccountTable extends Padded {
    // A record's metadata is (checksum << 48 | epoch of the last write << 28 | state << 24 | tag).
    private static final int STATE_SHIFT = 24;
    private static final int EPOCH_SHIFT = 28;
    private static final int TAG_MASK = (1 << STATE_SHIFT) - 1;
    private static final int STATE_MASK = AccountRecord.MAX_STATE;
    static final int MAX_EPOCH = (1 << (AccountSegment.CHECKSUM_SHIFT - EPOCH_SHIFT)) - 1;

    private static final int MAX_DEPTH = AccountPlacement.PREFIX_BITS;
    private static final int MIN_SLOT_COUNT = 8;
    private static final double MIN_LOAD = 0.66;
    private static final int SCAN_GROUP_LONGS = 8 * RECORD_LONGS;

    /** Once more than one in this many accounts has changed, a scan of all is cheaper than tracking further changes. */
    private static final int MIN_ACCOUNTS_PER_CHANGE = 8;
    /** The cost of visiting a changed record, which is a cache miss, in slots of a sequential scan. */
    private static final int CHANGE_COST_SLOTS = 3;

    private record Holds(long held, long incoming) {}

    private final int maxSegmentAccounts;
    private final int maxSegmentSlots;

    private final List<Snapshot> activeSnapshots = new ArrayList<>();
    private final Long2ObjectHashMap<Holds> holdsByNumber = new Long2ObjectHashMap<>();
    private long stateHash;
    private long balanceSum;
    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    // The directory, as parallel arrays so that a lookup need not load the segment object.
    private AccountSegment[] segments = new AccountSegment[1];
    private long[][] segmentRecords = new long[1][];
    private long[][] segmentChangedSlots = new long[1][];
    private long[] segmentLayouts = new long[1];
    private final AccountPlacement placement;
    private int directoryDepth;

    private int accountCount;
    private long epoch;
    private long checkpointEpoch;

    /** checkpointEpoch while every change since then is marked in its segment, and otherwise 0. */
    private long trackedEpoch;
    /** While changes are tracked, the sum of the terms of the records that have not been written since trackedEpoch. */
    private long unchangedHash;

    private int remainingChangeCount;

    public AccountTable(SipHash hasher) {
        this(hasher, 5600);
    }

    /** Creates a table whose segments split once they exceed maxSegmentAccounts. */
    AccountTable(SipHash hasher, int maxSegmentAccounts) {
        placement = new AccountPlacement(hasher);
        this.maxSegmentAccounts = maxSegmentAccounts;
        maxSegmentSlots = (int) (maxSegmentAccounts / MIN_LOAD) + MIN_SLOT_COUNT;

        installSegment(0, new AccountSegment(placement, 0, false, MIN_SLOT_COUNT));
    }

    /** Returns a well-mixed hash (the SplitMix64 finalizer). */
    public static long hashAccount(long number) {
        long hash = (number ^ (number >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    /** Returns the account's slot handle, or -1. */
    public long find(long number) {
        return probeFrom(getHomeSlot(number), number);
    }

    /**
     * Like {@link #find} for the numbers in [start, limit), into the same elements of slots. The records are first loaded
     * by a short loop of its own, in which the cache misses overlap.
     */
    public void findAll(long[] numbers, long[] slots, int start, int limit) {
        prefetchSum = loadHomeSlots(numbers, slots, start, limit);
        for (int item = start; item < limit; item++) {
            slots[item] = probeFrom(slots[item], numbers[item]);
        }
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

    /** Adds an account that must not exist, and returns its slot handle. */
    public long insert(long number, long balance, long overdraftLimit, int state) {
        if (number < 0) {
            throw new IllegalArgumentException("account number=" + number + " is negative");
        }
        long metadata = epoch << EPOCH_SHIFT | encodeState(state);
        long checksum = AccountSegment.computeChecksum(~number ^ balance ^ overdraftLimit ^ metadata);
        rehashIfUnsplittable(placement.hashNumber(number));
        long slot = addRecord(number, balance, overdraftLimit, checksum | metadata);
        accountCount++;
        countChanges(1);
        balanceSum += balance;
        stateHash += getHash(slot);
        return slot;
    }

    private long addRecord(long number, long balance, long overdraftLimit, long metadata) {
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

    /** If the segment of hash is too large and cannot split, spreads its accounts over the table with the keyed hash. */
    private void rehashIfUnsplittable(long hash) {
        AccountSegment segment = segments[getDirectoryIndex(hash)];
        if (segment.depth < MAX_DEPTH
                || segment.getAccountCount() <= maxSegmentAccounts
                || placement.hasKeyedPrefix(hash)) {
            return;
        }
        long[] records = segment.records;
        placement.addKeyedPrefix(hash);
        installSegment(hash, new AccountSegment(placement, MAX_DEPTH, false, MIN_SLOT_COUNT));
        for (int offset = 0; offset < records.length; offset += RECORD_LONGS) {
            verifyRecord(records, offset);
            if (records[offset + KEY] != 0) {
                for (Snapshot snapshot : activeSnapshots) {
                    snapshot.onRecordMoved(records, offset, AccountPlacement.getPrefix(hash));
                }
                addRecord(
                        ~records[offset + KEY],
                        records[offset + BALANCE],
                        records[offset + LIMIT],
                        records[offset + METADATA]);
            }
        }
    }

    private ArrayDeque<long[]> listSegmentRecords() {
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

    /** Sizes an empty table's directory for expectedCount accounts. Segments start small, because chosen numbers can leave most empty. */
    public void reserveCapacity(int expectedCount) {
        if (accountCount != 0) {
            throw new IllegalStateException("the table already has accountCount=" + accountCount);
        }
        while (expectedCount >>> directoryDepth > maxSegmentAccounts && directoryDepth < MAX_DEPTH) {
            doubleDirectory();
        }
        for (long index = 0; index < 1 << directoryDepth; index++) {
            long hash = index << 1 << (63 - directoryDepth);
            installSegment(hash, new AccountSegment(placement, directoryDepth, false, MIN_SLOT_COUNT));
        }
    }

    /** Inserts the account or overwrites it. This is the visitor for {@link CheckpointStore#load}. */
    public void put(AccountRecord account) {
        long slot = find(account.number());
        if (slot < 0) {
            slot = insert(account.number(), account.available(), account.overdraftLimit(), account.state());
        } else {
            setBalance(slot, account.available());
            setTerms(slot, account.overdraftLimit(), account.state());
        }
        if (account.hasHolds() || findHolds(account.number()) != null) {
            setHolds(slot, account.held(), account.incoming());
        }
    }

    public AccountRecord readAccount(long slot) {
        return readRecord(getRecords(slot), (int) slot);
    }

    public long getBalance(long slot) {
        return getRecords(slot)[(int) slot + BALANCE];
    }

    public long getOverdraftLimit(long slot) {
        return getRecords(slot)[(int) slot + LIMIT];
    }

    public int getState(long slot) {
        return decodeState(getRecords(slot)[(int) slot + METADATA]);
    }

    public void setBalance(long slot, long balance) {
        addToBalance(slot, balance - getBalance(slot));
    }

    public void addToBalance(long slot, long amount) {
        addToBalanceAndSetTag(slot, amount, getTag(slot));
    }

    public void addToBalanceAndSetTag(long slot, long amount, int tag) {
        long[] records = getRecords(slot);
        int offset = (int) slot;
        prepareWrite(slot);
        storeTag(records, offset, tag);
        balanceSum += amount;
        stateHash += amount * getBalanceWeight(records[offset + KEY]);
        setField(records, offset, BALANCE, records[offset + BALANCE] + amount);
    }

    /** Passes the accounts in the first count slots to the running snapshots and the next increment, as a write would. A slot may be -1. */
    public void preserveForSnapshots(long[] slots, int count) {
        for (int item = 0; item < count && (trackedEpoch != 0 || !activeSnapshots.isEmpty()); item++) {
            if (slots[item] >= 0) {
                prepareWrite(slots[item]);
            }
        }
    }

    /**
     * Like {@link #addToBalanceAndSetTag}, for short loops. {@link #preserveForSnapshots} must precede it, and
     * {@link #hashAmounts} must follow.
     */
    public void addUnhashed(long slot, long amount, int tag) {
        long[] records = getRecords(slot);
        int offset = (int) slot;
        setField(records, offset, BALANCE, records[offset + BALANCE] + amount);
        long stateBits = records[offset + METADATA] & encodeState(STATE_MASK);
        setField(records, offset, METADATA, epoch << EPOCH_SHIFT | stateBits | encodeTag(tag));
    }

    /** Adds to the table's hash and sum the amounts in [start, limit), which were added to the accounts in the same elements. */
    public void hashAmounts(long[] numbers, long[] amounts, int start, int limit) {
        long sum = 0;
        long amountSum = 0;
        for (int item = start; item < limit; item++) {
            sum += amounts[item] * getBalanceWeight(~numbers[item]);
            amountSum += amounts[item];
        }
        balanceSum += amountSum;
        stateHash += sum;
    }

    public void setTerms(long slot, long overdraftLimit, int state) {
        long[] records = getRecords(slot);
        int offset = (int) slot;
        long stateBits = encodeState(state);
        prepareWrite(slot);
        long previousHash = hashRecord(records, offset);
        setField(records, offset, LIMIT, overdraftLimit);
        setField(records, offset, METADATA, (records[offset + METADATA] & ~encodeState(STATE_MASK)) | stateBits);
        stateHash += hashRecord(records, offset) - previousHash;
    }

    /** Returns the held plus the incoming amount of the account with number. */
    public long getReservedAmount(long number) {
        Holds holds = findHolds(number);
        return holds == null ? 0 : holds.held + holds.incoming;
    }

    /** Leaves the available amount as it is. */
    public void addToHolds(long slot, long heldChange, long incomingChange) {
        AccountRecord previous = readAccount(slot);
        setHolds(slot, previous.held() + heldChange, previous.incoming() + incomingChange);
    }

    /** Leaves the available amount as it is. */
    private void setHolds(long slot, long held, long incoming) {
        prepareWrite(slot);
        AccountRecord previous = readAccount(slot);
        if ((held | incoming) == 0) {
            holdsByNumber.remove(previous.number());
        } else {
            holdsByNumber.put(previous.number(), new Holds(held, incoming));
        }
        balanceSum += held - previous.held();
        stateHash += getHash(slot) - hashValues(previous);
    }

    public int getTag(long slot) {
        return (int) getRecords(slot)[(int) slot + METADATA] & TAG_MASK;
    }

    /** Sets a transient 24-bit tag, which is neither hashed nor a modification. */
    public void setTag(long slot, int tag) {
        storeTag(getRecords(slot), (int) slot, tag);
    }

    private static void storeTag(long[] records, int offset, int tag) {
        setField(records, offset, METADATA, (records[offset + METADATA] & ~(long) TAG_MASK) | encodeTag(tag));
    }

    private static long encodeTag(int tag) {
        if ((tag & ~TAG_MASK) != 0) {
            throw new IllegalArgumentException("tag=" + tag + " exceeds 24 bits");
        }
        return tag;
    }

    public int getAccountCount() {
        return accountCount;
    }

    /** Returns the sum of the balances, including their held amounts, modulo 2^64. */
    public long getBalanceSum() {
        return balanceSum;
    }

    /** Returns a sum over the accounts, so the hashes of several tables add up to the hash of their union. */
    public long getHash() {
        return stateHash;
    }

    /** Returns the term of one account in {@link #getHash()}. */
    public long getHash(long slot) {
        return hashRecord(getRecords(slot), (int) slot);
    }

    /** Returns the term of account in {@link #getHash()}. It is linear in each of the three amounts. */
    public static long hashValues(AccountRecord account) {
        long weight = getBalanceWeight(~account.number());
        long hash = weight * account.available()
                + hashAccount((weight + account.overdraftLimit()) * (2L * account.state() + 1));
        return account.hasHolds()
                ? hash + getBalanceWeight(weight) * account.held() + getBalanceWeight(~weight) * account.incoming()
                : hash;
    }

    /** Declares the current content checkpointed, so that the next increment omits what was just loaded. */
    public void markCheckpointed() {
        advanceEpoch();
        if (activeSnapshots.isEmpty()) {
            Arrays.stream(segmentChangedSlots).forEach(changedSlots -> Arrays.fill(changedSlots, 0));
        }
        startCheckpointEpoch();
    }

    private void startCheckpointEpoch() {
        checkpointEpoch = epoch;
        trackedEpoch = epoch;
        unchangedHash = stateHash;
        remainingChangeCount = accountCount / MIN_ACCOUNTS_PER_CHANGE;
    }

    private void markFirstChange(long slot) {
        AccountSegment.markChanged(segmentChangedSlots[(int) (slot >>> 32)], (int) slot);
        unchangedHash -= getHash(slot);
        countChanges(1);
    }

    private void countChanges(int changeCount) {
        if (trackedEpoch != 0 && (remainingChangeCount -= changeCount) < 0) {
            trackedEpoch = 0;
        }
    }

    /** At MAX_EPOCH it finishes the running scans, after which only the order relative to checkpointEpoch matters. */
    private void advanceEpoch() {
        if (epoch == MAX_EPOCH) {
            activeSnapshots.forEach(snapshot -> snapshot.scanSegments(Long.MAX_VALUE));
            for (long[] records : listSegmentRecords()) {
                for (int offset = 0; offset < records.length; offset += RECORD_LONGS) {
                    storeEpoch(records, offset, decodeEpoch(records[offset + METADATA]) < checkpointEpoch ? 0 : 1);
                }
            }
            checkpointEpoch = 1;
            trackedEpoch = Math.min(trackedEpoch, 1);
            epoch = 1;
        }
        epoch++;
    }

    private static void storeEpoch(long[] records, int offset, long writeEpoch) {
        long stateAndTag = records[offset + METADATA] & ((1L << EPOCH_SHIFT) - 1);
        setField(records, offset, METADATA, writeEpoch << EPOCH_SHIFT | stateAndTag);
    }

    private static long decodeEpoch(long metadata) {
        return metadata >>> EPOCH_SHIFT & MAX_EPOCH;
    }

    /**
     * Starts to pass the accounts, as they are now, to visitor. A write visits the old record first, on the writing
     * thread, and {@link Snapshot#advance} visits the others. The visitor must not modify this table.
     *
     * @param isCheckpoint whether later snapshots count their changes from this one
     */
    public Snapshot startSnapshot(
            boolean onlyChangedSinceLastCheckpoint, boolean isCheckpoint, AccountVisitor visitor) {
        advanceEpoch();
        var snapshot = new Snapshot(onlyChangedSinceLastCheckpoint ? checkpointEpoch : 0, epoch, visitor);
        if (isCheckpoint) {
            if (onlyChangedSinceLastCheckpoint && trackedEpoch != 0) {
                snapshot.skippableHash = OptionalLong.of(unchangedHash);
            }
            startCheckpointEpoch();
        }
        activeSnapshots.add(snapshot);
        return snapshot;
    }

    /** A scan of the accounts as they were at its start. */
    public final class Snapshot {
        /** The pause after each step of a scan, which leaves most of a single core to execution. */
        public static final long STEP_INTERVAL_NANOS = 500_000;

        private final long firstVisitedEpoch;
        private final long startEpoch;
        private final AccountVisitor visitor;
        private final long expectedHash = getHash();
        /** The keys of the scanned records that have moved ahead of the scan. */
        private final Set<Long> visitedKeys = new HashSet<>();

        /** The sum of the terms of the unchanged accounts; empty unless this is an increment whose changes were all marked. */
        private OptionalLong skippableHash = OptionalLong.empty();
        /** A buffer; null unless the scan skips the unchanged accounts. */
        private @Nullable IntArrayList changedOffsets;

        private long recomputedHash;
        /** Accounts whose hash prefix of MAX_DEPTH bits is below this have been scanned. Splits keep it aligned. */
        private int nextPrefix;

        private boolean isComplete;

        private Snapshot(long firstVisitedEpoch, long startEpoch, AccountVisitor visitor) {
            this.firstVisitedEpoch = firstVisitedEpoch;
            this.startEpoch = startEpoch;
            this.visitor = visitor;
        }

        /**
         * Makes the scan of an increment read only the changed accounts, so it no longer finds damage to the others. Returns false, and has
         * no effect, unless this is a checkpoint's increment with few changes that has visited nothing yet.
         */
        public boolean trySkipUnchanged() {
            // Such a scan clears the marks, which an earlier one may still need.
            boolean isOtherSkipping = activeSnapshots.stream().anyMatch(other -> other.changedOffsets != null);
            if (skippableHash.isEmpty() || recomputedHash != 0 || nextPrefix != 0 || isOtherSkipping) {
                return false;
            }
            recomputedHash = skippableHash.getAsLong();
            changedOffsets = new IntArrayList();
            return true;
        }

        /**
         * Scans whole segments (of about 8,000 slots at most) until slotBudget is used up, and returns true when the
         * snapshot is complete.
         *
         * @throws CorruptDataException if the records do not match the state hash at the start
         */
        public boolean advance(int slotBudget) {
            isComplete = scanSegments(slotBudget);
            if (isComplete && activeSnapshots.remove(this) && recomputedHash != expectedHash) {
                throw new CorruptDataException(
                        "accounts have hash=%016x, expected=%016x".formatted(recomputedHash, expectedHash));
            }
            return isComplete;
        }

        public boolean isComplete() {
            return isComplete;
        }

        /** Returns whether every segment has been scanned. */
        private boolean scanSegments(long slotBudget) {
            for (long remaining = slotBudget; remaining > 0 && nextPrefix < 1 << MAX_DEPTH; ) {
                AccountSegment segment = segments[nextPrefix >>> (MAX_DEPTH - directoryDepth)];
                if (changedOffsets == null) {
                    scanRecords(segment.records);
                    remaining -= segment.getSlotCount();
                } else {
                    scanChangedRecords(segment, changedOffsets);
                    remaining -= segment.changedSlots.length + (long) CHANGE_COST_SLOTS * changedOffsets.size();
                }
                nextPrefix += 1 << (MAX_DEPTH - segment.depth);
            }
            return nextPrefix == 1 << MAX_DEPTH;
        }

        private void scanChangedRecords(AccountSegment segment, IntArrayList offsets) {
            long[] records = segment.records;
            segment.listChangedOffsets(offsets);
            long sum = 0;
            for (int index = 0; index < offsets.size(); index++) {
                sum += records[offsets.getInt(index) + KEY] + records[offsets.getInt(index) + METADATA];
            }
            prefetchSum = sum;
            for (int index = 0; index < offsets.size(); index++) {
                int offset = offsets.getInt(index);
                visitRecord(records, offset);
                // A record that has been written since the start belongs to the next increment too.
                if (decodeEpoch(records[offset + METADATA]) < startEpoch) {
                    segment.clearChanged(offset);
                }
            }
        }

        // Groups are taken in bit-reversed order: slot order would cluster in a table that loads the output.
        private void scanRecords(long[] records) {
            // The hardware prefetches only a sequential pass.
            prefetchSum = CacheLines.load(records, 0, records.length);
            int shift = Integer.numberOfLeadingZeros(records.length / SCAN_GROUP_LONGS | 1);
            for (int group = 0; group <= -1 >>> shift; group++) {
                int start = (Integer.reverse(group) >>> shift) * SCAN_GROUP_LONGS;
                int end = Math.min(start + SCAN_GROUP_LONGS, records.length);
                for (int offset = start; offset < end; offset += RECORD_LONGS) {
                    if (records[offset + KEY] != 0) {
                        visitRecord(records, offset);
                    }
                }
            }
        }

        /** Keeps a record that moves across the scan's progress from being missed or visited twice. */
        private void onRecordMoved(long[] records, int offset, int oldPrefix) {
            boolean wasScanned = oldPrefix < nextPrefix;
            boolean isScanned = AccountPlacement.getPrefix(placement.hashNumber(~records[offset + KEY])) < nextPrefix;
            if (isScanned && !wasScanned) {
                visitRecord(records, offset);
            } else if (wasScanned && !isScanned) {
                visitedKeys.add(records[offset + KEY]);
            }
        }

        private void visitRecord(long[] records, int offset) {
            verifyRecord(records, offset);
            long metadata = records[offset + METADATA];
            long writeEpoch = decodeEpoch(metadata);
            if (writeEpoch < startEpoch && (visitedKeys.isEmpty() || !visitedKeys.contains(records[offset + KEY]))) {
                if (writeEpoch >= firstVisitedEpoch) {
                    AccountRecord account = readRecord(records, offset);
                    recomputedHash += hashValues(account);
                    visitor.visitAccount(account);
                } else if (changedOffsets == null) {
                    recomputedHash += hashRecord(records, offset);
                }
            }
        }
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

    private long[] getRecords(long slot) {
        return segmentRecords[(int) (slot >>> 32)];
    }

    private int getDirectoryIndex(long hash) {
        return (int) (hash >>> 1 >>> (63 - directoryDepth));
    }

    private void prepareWrite(long slot) {
        long[] records = getRecords(slot);
        int offset = (int) slot;
        if (decodeEpoch(records[offset + METADATA]) < trackedEpoch) {
            markFirstChange(slot);
        }
        if (!activeSnapshots.isEmpty()) {
            preserveRecord(records, offset);
        }
        storeEpoch(records, offset, epoch);
    }

    private void preserveRecord(long[] records, int offset) {
        int prefix = AccountPlacement.getPrefix(placement.hashNumber(~records[offset + KEY]));
        for (int index = 0; index < activeSnapshots.size(); index++) {
            Snapshot snapshot = activeSnapshots.get(index);
            if (prefix >= snapshot.nextPrefix) {
                snapshot.visitRecord(records, offset);
            }
        }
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
        double load = MIN_LOAD + (hashAccount(seed) & 0xFF) * (0.1 / 0xFF);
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

    private static long encodeState(int state) {
        if ((state & ~STATE_MASK) != 0) {
            throw new IllegalArgumentException("state=" + state + " is outside [0, " + STATE_MASK + "]");
        }
        return (long) state << STATE_SHIFT;
    }

    private static int decodeState(long metadata) {
        return (int) (metadata >>> STATE_SHIFT) & STATE_MASK;
    }

    // The hash is linear in the balance, so a balance change costs one multiplication by this odd weight.
    private static long getBalanceWeight(long key) {
        return hashAccount(key) | 1;
    }

    private long hashRecord(long[] records, int offset) {
        return hashValues(readRecord(records, offset));
    }

    private AccountRecord readRecord(long[] records, int offset) {
        long number = ~records[offset + KEY];
        Holds holds = findHolds(number);
        return new AccountRecord(
                number,
                records[offset + BALANCE],
                records[offset + LIMIT],
                decodeState(records[offset + METADATA]),
                holds == null ? 0 : holds.held,
                holds == null ? 0 : holds.incoming);
    }

    private @Nullable Holds findHolds(long number) {
        return holdsByNumber.isEmpty() ? null : holdsByNumber.get(number);
    }
}
