package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;

import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The undecided amounts on a ledger's accounts. An account that has any carries a tag, the id of its record here.
 *
 * <p>A leg that has passed its check matters to later checks only through the bounds, so it is <i>unordered</i>: it is
 * added to the record's sums. The account gets an {@link AccountQueue}, which then holds the balance, only for what needs
 * an order. Unordered legs count as preceding all of a queue's entries.
 *
 * <p>An account has left the cache by the time that its leg commits, so a commit does not visit it: the store's balance
 * already includes the unordered legs, and the account keeps its tag, which is then <i>stale</i>.
 */
public final class PendingSums extends Padded {
    /** The accounts' balances. */
    public interface Store {
        long getBalance(long account);

        /** Sets the slots of the first count accounts, and loads those into the cache. */
        void findSlots(long[] accounts, long[] slots, int count);

        void addToBalance(long slot, long amount);
    }

    // A record. Record NONE stays 0, so that evaluation needs no branch on the tag.
    // The sign bit of an amount selects its sum.
    private static final int CREDITS = 0;
    private static final int DEBITS = 1;
    /** The queue's id in the high half, and the number of unordered legs in the low half. */
    private static final int STATE = 2;

    /** The complement of the account's number, or 0 in an unused record. */
    private static final int ACCOUNT = 3;

    private static final int STRIDE = 4;

    /** With amounts of at most Bounds.WIDTH_UNIT, this keeps the sums below 2^61. */
    private static final int MAX_UNORDERED_COUNT = 1 << 21;

    static final int PREFETCH_RUN = 128;

    private final QueuePool pool;
    private final Store store;
    private final IdAllocator tags = new IdAllocator();
    private final long[] accounts = new long[PREFETCH_RUN];
    private final long[] slots = new long[PREFETCH_RUN];
    private final long[] amounts = new long[PREFETCH_RUN];

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    /** Its length is a power of two. */
    private long[] records = new long[16 * STRIDE];

    /** The legs that resolveDecidedLegs will resolve, each as its amount and then (tag << 1 | 1 if committed). */
    private long[] decidedLegs = new long[32];

    private int decidedCount;

    public PendingSums(QueuePool pool, Store store) {
        this.pool = pool;
        this.store = store;
        pool.sums = this;
    }

    /** Returns the number of accounts that have a tag. */
    public int getTagCount() {
        return tags.getUsedCount();
    }

    /** Returns a new tag. The caller must give the account a leg or a queue. */
    public int createTag(long account) {
        int tag = tags.allocateId();
        if (tag * STRIDE >= records.length) {
            records = Arrays.copyOf(records, 2 * Integer.highestOneBit(tag) * STRIDE);
        }
        records[tag * STRIDE + ACCOUNT] = ~account;
        return tag;
    }

    /** Returns the current tag of account, or 0 if storedTag is stale. Every other method needs a current tag. */
    public int resolveTag(int storedTag, long account) {
        int offset = storedTag * STRIDE & (records.length - 1);
        long difference = records[offset + ACCOUNT] ^ ~account;
        // The result is masked and not tested, because a branch would be unpredictable.
        return offset / STRIDE & ~(int) ((difference | -difference) >> 63);
    }

    /** Returns the queue that holds the balance of the account with tag, which may be 0. */
    public @Nullable AccountQueue findQueue(int tag) {
        int queueId = getQueueId(tag);
        return queueId == NONE ? null : pool.getQueue(queueId);
    }

    /** balance is the store's. The caller must add an entry to the queue. */
    public AccountQueue getOrCreateQueue(int tag, long balance) {
        AccountQueue queue = findQueue(tag);
        if (queue == null) {
            int offset = tag * STRIDE;
            queue = pool.takeQueue(getAccount(tag), balance - getUnorderedSum(tag));
            queue.tag = tag;
            queue.unorderedCount = (int) records[offset + STATE];
            queue.addSums(records[offset + DEBITS], records[offset + CREDITS], queue.unorderedCount);
            records[offset + STATE] |= (long) queue.id << 32;
            EvictedSums evicted = pool.evicted == null ? null : pool.evicted.findSums(queue.account);
            if (evicted != null) {
                queue.replaceEvicted(evicted, 0, 0);
            }
        }
        return queue;
    }

    /** Recycles an empty queue, and returns the balance that the caller must store. */
    public long releaseQueue(AccountQueue queue) {
        pool.releaseQueue(queue);
        records[queue.tag * STRIDE + STATE] = queue.unorderedCount;
        if (queue.unorderedCount == 0) {
            releaseTag(queue.tag);
        }
        return queue.getBalance() + getUnorderedSum(queue.tag);
    }

    /** Evaluates a check after all undecided amounts of the account with tag. */
    public long evaluate(int tag, long balance, long minimum, long maximum, int code) {
        AccountQueue queue = findQueue(tag);
        if (queue != null) {
            return queue.evaluate(minimum, maximum, code);
        }
        long high = balance - records[tag * STRIDE + DEBITS];
        long low = getLowestBalance(tag, balance);
        if (pool.exactOnly && low != high) {
            return LegRead.UNSETTLED;
        }
        // The interval is narrower than 2^63, so it has wrapped around only if it is reversed.
        return low <= high
                ? LegRead.evaluate(low, high, minimum, maximum, code)
                : LegRead.evaluate(Long.MIN_VALUE, Long.MAX_VALUE, minimum, maximum, code);
    }

    /** Adds a leg that passed its check, and returns its handle for the graph. The caller then adds amount to the store. */
    public int addPassedLeg(int tag, long balance, long position, int rank, long amount) {
        long state = records[tag * STRIDE + STATE];
        if (state >= MAX_UNORDERED_COUNT || !isSummable(amount)) {
            int entryHandle = addLegToQueue(tag, balance, position, rank, amount);
            if (entryHandle != NONE) {
                return entryHandle;
            }
        }
        return addUnorderedLeg(tag, amount);
    }

    /** Returns whether the sums alone give the bounds of the account with tag, and can take another leg. */
    public boolean acceptsUnorderedLeg(int tag) {
        return records[tag * STRIDE + STATE] < (pool.exactOnly ? 1 : MAX_UNORDERED_COUNT);
    }

    /** Returns the lower bound of an account that has no queue; balance is the store's. */
    public long getLowestBalance(int tag, long balance) {
        return balance - records[tag * STRIDE + CREDITS];
    }

    /** Like {@link #addPassedLeg}, given {@link #acceptsUnorderedLeg} and {@link #isSummable}. */
    public int addUnorderedLeg(int tag, long amount) {
        int offset = tag * STRIDE;
        records[offset + (int) (amount >>> 63)] += amount;
        records[offset + STATE]++;
        return ~tag;
    }

    /** Undoes {@link #addUnorderedLeg}, which returned handle. */
    public void removeUnorderedLeg(int handle, long amount) {
        if (subtractLeg(~handle, amount) == 0) {
            releaseTag(~handle);
        }
    }

    void trimSpare(long maxSpareBytes) {
        if ((records.length - 3L * STRIDE * tags.getUsedCount()) * Long.BYTES > maxSpareBytes) {
            records = Arrays.copyOf(
                    records, Math.min(records.length, STRIDE * BitUtil.findNextPositivePowerOfTwo(tags.compactRing())));
        }
        if (decidedCount == 0 && (long) decidedLegs.length * Long.BYTES > maxSpareBytes) {
            decidedLegs = new long[32];
        }
    }

    /**
     * Returns the sorted numbers of the accounts that have a queue, or else of those that have only unordered legs. A queue that holds
     * only clients' reads does not count.
     */
    public long[] listAccounts(boolean hasQueue) {
        long[] numbers =
                streamTagsIgnoringReads(hasQueue).mapToLong(this::getAccount).toArray();
        Arrays.sort(numbers);
        return numbers;
    }

    /**
     * Returns the sum of hashAmount(account, amount) over the accounts that have a tag, where amount is by how much the store's balance exceeds the
     * decided one. It visits only the accounts that have a queue.
     */
    public long hashUndecidedAmounts(LongBinaryOperator hashAmount) {
        long hash = 0;
        for (int tag = NONE + 1; tag < getTagLimit(); tag++) {
            if (records[tag * STRIDE + STATE] != 0) {
                AccountQueue queue = findQueue(tag);
                long amount = queue == null
                        ? getUnorderedSum(tag)
                        : store.getBalance(queue.account) - queue.sumCommittedAmounts();
                hash += hashAmount.applyAsLong(getAccount(tag), amount);
            }
        }
        return hash;
    }

    /** Returns the sorted numbers of the accounts that have a tag. */
    public long[] listAllAccounts() {
        return IntStream.concat(streamTags(false), streamTags(true))
                .mapToLong(this::getAccount)
                .sorted()
                .toArray();
    }

    /** Returns the number of unordered legs on the accounts that {@link #listAccounts} lists as without a queue. */
    public long countLegsWithoutQueue() {
        return streamTagsIgnoringReads(false)
                .mapToLong(tag -> (int) records[tag * STRIDE + STATE])
                .sum();
    }

    /** Stores the balance that each account whose queue holds only clients' reads would have without that queue. */
    public void storeReadQueueBalances() {
        streamTags(true).filter(this::hasReadQueue).forEach(tag -> {
            AccountQueue queue = pool.getQueue(getQueueId(tag));
            accounts[0] = queue.account;
            findSlots(accounts, 1);
            store.addToBalance(slots[0], queue.unstoredAmount);
            queue.addUnstoredAmount(-queue.unstoredAmount);
        });
    }

    private IntStream streamTagsIgnoringReads(boolean hasQueue) {
        return hasQueue
                ? streamTags(true).filter(tag -> !hasReadQueue(tag))
                : IntStream.concat(streamTags(false), streamTags(true).filter(this::hasReadQueue));
    }

    /** The account with tag must have a queue. */
    private boolean hasReadQueue(int tag) {
        return pool.getQueue(getQueueId(tag)).hasOnlyClientReads();
    }

    /** Returns the tags in use whose accounts have a queue, or else the others. */
    IntStream streamTags(boolean hasQueue) {
        return IntStream.range(0, getTagLimit())
                .filter(tag -> records[tag * STRIDE + STATE] != 0 && (getQueueId(tag) != NONE) == hasQueue);
    }

    int getTagLimit() {
        return records.length / STRIDE;
    }

    /** Returns the balance of an account that has no queue, without its unordered legs. */
    public long getDecidedBalance(int tag) {
        return store.getBalance(getAccount(tag)) - getUnorderedSum(tag);
    }

    /** Turns an unordered leg into the first entry of its account's queue, and returns the entry's handle. */
    int orderLeg(int tag, long position, int rank, long amount) {
        AccountQueue queue = getOrCreateQueue(tag, store.getBalance(getAccount(tag)));
        subtractLeg(tag, amount);
        return queue.prependUnordered(position, amount, rank);
    }

    /** Has {@link #resolveDecidedLegs} resolve an unordered leg. */
    void decideLeg(int tag, long amount, boolean committed) {
        int offset = 2 * decidedCount++;
        if (offset == decidedLegs.length) {
            decidedLegs = Arrays.copyOf(decidedLegs, 2 * offset);
        }
        decidedLegs[offset] = amount;
        decidedLegs[offset + 1] = (long) tag << 1 | (committed ? 1 : 0);
    }

    /** Loads at most PREFETCH_RUN accounts. */
    void findSlots(long[] numbers, int count) {
        store.findSlots(numbers, slots, count);
    }

    void resolveDecidedLegs() {
        for (int start = 0; start < decidedCount; start += PREFETCH_RUN) {
            resolveLegs(start, Math.min(decidedCount, start + PREFETCH_RUN));
        }
        decidedCount = 0;
    }

    /** Returns the handle of a new entry, or NONE if the leg may stay unordered. */
    private int addLegToQueue(int tag, long balance, long position, int rank, long amount) {
        AccountQueue queue = getOrCreateQueue(tag, balance);
        if (!queue.acceptsUnorderedLegs() || queue.unorderedCount >= MAX_UNORDERED_COUNT || !isSummable(amount)) {
            return queue.append(position, amount, rank, Entry.SETTLED, 0, 0);
        }
        queue.addUnordered(amount);
        return NONE;
    }

    private void resolveLegs(int start, int limit) {
        long sum = 0;
        for (int item = start; item < limit; item++) {
            sum += records[((int) decidedLegs[2 * item + 1] >>> 1) * STRIDE + STATE];
        }
        prefetchSum = sum;
        int rejectedCount = 0;
        for (int item = start; item < limit; item++) {
            long amount = decidedLegs[2 * item];
            int tag = (int) decidedLegs[2 * item + 1] >>> 1;
            boolean committed = (decidedLegs[2 * item + 1] & 1) != 0;
            long state = subtractLeg(tag, amount);
            if (state >>> 32 != NONE) {
                pool.getQueue(getQueueId(tag)).resolveUnordered(amount, committed);
            } else if (!committed) {
                accounts[rejectedCount] = getAccount(tag);
                amounts[rejectedCount++] = amount;
            }
            if (state == 0) {
                releaseTag(tag);
            }
        }
        findSlots(accounts, rejectedCount);
        for (int item = 0; item < rejectedCount; item++) {
            store.addToBalance(slots[item], -amounts[item]);
        }
    }

    private void releaseTag(int tag) {
        records[tag * STRIDE + ACCOUNT] = 0;
        tags.releaseId(tag);
    }

    long getAccount(int tag) {
        return ~records[tag * STRIDE + ACCOUNT];
    }

    private long getUnorderedSum(int tag) {
        return records[tag * STRIDE + CREDITS] + records[tag * STRIDE + DEBITS];
    }

    /** Returns the record's new state. */
    private long subtractLeg(int tag, long amount) {
        int offset = tag * STRIDE;
        records[offset + (int) (amount >>> 63)] -= amount;
        return --records[offset + STATE];
    }

    private int getQueueId(int tag) {
        return (int) (records[tag * STRIDE + STATE] >>> 32);
    }

    /** Returns whether a positive amount is summable even if its transfer nets legCount such amounts on one account. */
    public static boolean isSummableWhenNetted(long amount, int legCount) {
        return amount <= Bounds.WIDTH_UNIT && amount * legCount <= Bounds.WIDTH_UNIT;
    }

    /** Returns whether amount adds exactly 1 to the width of a {@link Bounds}. */
    public static boolean isSummable(long amount) {
        return (Math.abs(amount) - 1 & -Bounds.WIDTH_UNIT) == 0;
    }
}
