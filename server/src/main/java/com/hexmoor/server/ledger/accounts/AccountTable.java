package com.hexmoor.server.ledger.accounts;

import static com.hexmoor.server.ledger.accounts.AccountDirectory.MAX_DEPTH;
import static com.hexmoor.server.ledger.accounts.AccountSegment.BALANCE;
import static com.hexmoor.server.ledger.accounts.AccountSegment.KEY;
import static com.hexmoor.server.ledger.accounts.AccountSegment.LIMIT;
import static com.hexmoor.server.ledger.accounts.AccountSegment.METADATA;
import static com.hexmoor.server.ledger.accounts.AccountSegment.RECORD_LONGS;
import static com.hexmoor.server.ledger.accounts.AccountSegment.setField;
import static com.hexmoor.server.ledger.accounts.AccountSegment.verifyRecord;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's accounts, for one thread at a time. An {@link AccountDirectory} places their records.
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

    private static final long EPOCH_AND_TAG_MASK = (long) MAX_EPOCH << EPOCH_SHIFT | TAG_MASK;

    private static final int SCAN_GROUP_LONGS = 8 * RECORD_LONGS;

    /** Once more than one in this many accounts has changed, a scan of all is cheaper than tracking further changes. */
    private static final int MIN_ACCOUNTS_PER_CHANGE = 8;
    /** The cost of visiting a changed record, which is a cache miss, in slots of a sequential scan. */
    private static final int CHANGE_COST_SLOTS = 3;

    /** The marks of more accounts than this exceed a core's own cache. */
    private static final int MAX_CACHED_MARK_COUNT = 1 << 22;

    private record Holds(long held, long incoming) {}

    private final AccountDirectory directory;

    private final List<Snapshot> activeSnapshots = new ArrayList<>();
    private final AccountDirectory.MoveListener moveListener = (records, offset, oldPrefix) ->
            activeSnapshots.forEach(snapshot -> snapshot.onRecordMoved(records, offset, oldPrefix));
    private final Long2ObjectHashMap<Holds> holdsByNumber = new Long2ObjectHashMap<>();
    private long stateHash;
    private long balanceSum;
    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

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
        directory = new AccountDirectory(hasher, maxSegmentAccounts);
    }

    /** Returns a well-mixed hash (the SplitMix64 finalizer). */
    public static long hashAccount(long number) {
        long hash = (number ^ (number >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    /** Returns the account's slot handle, or -1. */
    public long find(long number) {
        return directory.find(number);
    }

    /**
     * Like {@link #find} for the numbers in [start, limit), into the same elements of slots. The records are first loaded
     * by a short loop of its own, in which the cache misses overlap.
     */
    public void findAll(long[] numbers, long[] slots, int start, int limit) {
        directory.findAll(numbers, slots, start, limit);
    }

    /** Returns the array that has the record of slot, at the offset in the slot's low half. A short loop then indexes the directory once. */
    public long[] getRecords(long slot) {
        return directory.getRecords(slot);
    }

    int getDirectoryEntryCount() {
        return directory.getEntryCount();
    }

    int getMaxSegmentSlotCount() {
        return directory.getMaxSegmentSlotCount();
    }

    /** Sizes an empty table's directory for expectedCount accounts. Segments start small, because chosen numbers can leave most empty. */
    public void reserveCapacity(int expectedCount) {
        if (accountCount != 0) {
            throw new IllegalStateException("the table already has accountCount=" + accountCount);
        }
        directory.reserveCapacity(expectedCount);
    }

    /** Adds an account that must not exist, and returns its slot handle. */
    public long insert(long number, long balance, long overdraftLimit, int state) {
        if (number < 0) {
            throw new IllegalArgumentException("account number=" + number + " is negative");
        }
        long metadata = epoch << EPOCH_SHIFT | encodeState(state);
        long checksum = AccountSegment.computeChecksum(~number ^ balance ^ overdraftLimit ^ metadata);
        directory.rehashIfUnsplittable(number, accountCount, moveListener);
        long slot = directory.addRecord(number, balance, overdraftLimit, checksum | metadata);
        accountCount++;
        countChanges(1);
        balanceSum += balance;
        stateHash += getHash(slot);
        return slot;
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
        if (trackedEpoch != 0 && accountCount > MAX_CACHED_MARK_COUNT) {
            directory.prefetchMarks(slots, count);
        }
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
        addUnhashed(getRecords(slot), (int) slot, amount, tag);
    }

    /** records is the result of {@link #getRecords}, and offset is the low half of its slot. */
    public void addUnhashed(long[] records, int offset, long amount, int tag) {
        long balance = records[offset + BALANCE];
        long metadata = records[offset + METADATA];
        long metadataChange = (metadata ^ (epoch << EPOCH_SHIFT | encodeTag(tag))) & EPOCH_AND_TAG_MASK;
        records[offset + BALANCE] = balance + amount;
        records[offset + METADATA] = metadata
                ^ metadataChange
                ^ AccountSegment.computeChecksum(metadataChange ^ balance ^ (balance + amount));
    }

    public static long getBalance(long[] records, int offset) {
        return records[offset + BALANCE];
    }

    public static long getOverdraftLimit(long[] records, int offset) {
        return records[offset + LIMIT];
    }

    public static int getState(long[] records, int offset) {
        return decodeState(records[offset + METADATA]);
    }

    public static int getTag(long[] records, int offset) {
        return (int) records[offset + METADATA] & TAG_MASK;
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
            directory.clearChangedMarks();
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
        directory.markChanged(slot);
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
            for (long[] records : directory.listSegmentRecords()) {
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
                AccountSegment segment = directory.getSegment(nextPrefix);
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
            boolean isScanned = directory.getPrefix(~records[offset + KEY]) < nextPrefix;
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
        int prefix = directory.getPrefix(~records[offset + KEY]);
        for (int index = 0; index < activeSnapshots.size(); index++) {
            Snapshot snapshot = activeSnapshots.get(index);
            if (prefix >= snapshot.nextPrefix) {
                snapshot.visitRecord(records, offset);
            }
        }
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
