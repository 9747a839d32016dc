package com.hexmoor.server.ledger.engine.state;

import static com.hexmoor.server.ledger.engine.state.PartitionedChecks.ACCOUNT;
import static com.hexmoor.server.ledger.engine.state.PartitionedChecks.AMOUNT;
import static com.hexmoor.server.ledger.engine.state.PartitionedChecks.REFERENCE;
import static com.hexmoor.server.ledger.engine.state.PartitionedChecks.STRIDE;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.rules.BalanceCheck;
import java.util.Arrays;
import java.util.List;

/**
 * Adds the legs of a <i>round</i> of plans to one partition of the accounts, before the plans run. A leg is added <i>early</i> if it
 * passes although every earlier debit of the round commits and no credit does. Any other check is <i>serial</i>: it is left to the
 * running thread, together with all later checks of its account.
 *
 * <p>A serial check therefore sees exactly the legs before it. An early leg still passes with the later early legs added, so the
 * running thread may remove it and evaluate it again, whatever becomes of its operation.
 *
 * <p>Only {@link #addLegs} runs concurrently, once for each partition. No other thread may use the accounts meanwhile.
 */
public final class AccountPartition extends Padded {
    private static final int LOOKUP_GROUP = 256;
    private static final int BYTES_PER_CHECK = 6 * Long.BYTES + 2 * Integer.BYTES;
    private static final long SERIAL_BUCKET = -1;

    // A result is (read << 40 | tag << 16 | check). The tag is 0 for a serial check.
    private static final int TAG_SHIFT = 16;
    private static final int READ_SHIFT = 40;

    private final Accounts accounts;

    // The partition's checks in order.
    private long[] numbers = {};
    private long[] amounts = {};
    private long[] slots = {};
    private int[] references = {};
    private int checkCount;

    /**
     * By a hash of the account: the round's early credits that {@link PendingSums} does not hold, or SERIAL_BUCKET. A collision only
     * lowers a bound, or makes more checks serial.
     */
    private long[] creditBuckets = {};

    /** The serial checks, and the early legs that await other ledgers. */
    private long[] results = {};

    // For each plan, the index after its checks, and after its results.
    private int[] checkLimits = {};
    private int[] resultLimits = {};
    private int planCount;

    private int[] reservedTags = {};
    private int reservedTagCount;
    private int usedTagCount;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    public AccountPartition(Accounts accounts) {
        this.accounts = accounts;
    }

    public long estimateBytes() {
        return (long) BYTES_PER_CHECK * numbers.length;
    }

    /** Starts a round on the running thread. {@link PendingSums} cannot allocate tags concurrently. */
    public void reserveTags(List<PartitionedChecks> plans, int partition) {
        int awaitingCount = 0;
        for (PartitionedChecks checks : plans) {
            awaitingCount += checks.awaitingCounts[partition];
        }
        if (awaitingCount > reservedTags.length) {
            reservedTags = new int[2 * awaitingCount];
        }
        accounts.sums.reserveTags(reservedTags, awaitingCount);
        reservedTagCount = awaitingCount;
        usedTagCount = 0;
    }

    /** Adds the early legs that plans have in partition. They are not yet in the table's hash. */
    public void addLegs(List<PartitionedChecks> plans, int partition) {
        allocateArrays(plans, partition);
        for (int plan = 0; plan < planCount; plan++) {
            checkLimits[plan] = copyItems(plans.get(plan), partition, plan == 0 ? 0 : checkLimits[plan - 1]);
        }
        int bucketCount = 4 * Integer.highestOneBit(checkCount | 1);
        Arrays.fill(creditBuckets, 0, bucketCount, 0);
        int foundCount = 0;
        for (int plan = 0, start = 0, resultCount = 0; plan < planCount; start = checkLimits[plan++]) {
            if (foundCount < checkLimits[plan]) {
                int limit = Math.clamp(foundCount + LOOKUP_GROUP, checkLimits[plan], checkCount);
                prefetchSum += accounts.table.findAllConcurrently(numbers, slots, foundCount, limit);
                foundCount = limit;
            }
            resultCount = addFoundLegs(start, checkLimits[plan], bucketCount - 1, resultCount);
            resultLimits[plan] = resultCount;
        }
    }

    /** Ends the round's changes to the accounts, on the running thread. */
    public void releaseUnusedTags() {
        accounts.sums.releaseReservedTags(reservedTags, usedTagCount, reservedTagCount);
        prefetchSum = CacheLines.load(results, 0, resultLimits[planCount - 1]);
    }

    /** Marks the serial checks of the round's plan with that index, and sets the handles and reads of its early legs. */
    public void copyResults(int plan, PlanChecks checks) {
        for (int item = plan == 0 ? 0 : resultLimits[plan - 1], limit = resultLimits[plan]; item < limit; item++) {
            long result = results[item];
            int check = (int) result & ((1 << TAG_SHIFT) - 1);
            int tag = (int) (result >>> TAG_SHIFT) & ((1 << (READ_SHIFT - TAG_SHIFT)) - 1);
            checks.handles[check] = ~tag;
            checks.reads[check] = result >>> READ_SHIFT;
            checks.serialBits[check / Long.SIZE] |= (tag - 1L) >>> 63 << check;
        }
    }

    /** Appends the items of partition after the first start checks, and returns the new number of checks. */
    private int copyItems(PartitionedChecks checks, int partition, int start) {
        long[] items = checks.items;
        int count = start;
        for (int offset = checks.getStartOffset(partition), limit = checks.getLimitOffset(partition);
                offset < limit;
                offset += STRIDE) {
            numbers[count] = items[offset + ACCOUNT];
            amounts[count] = items[offset + AMOUNT];
            references[count++] = (int) items[offset + REFERENCE];
        }
        return count;
    }

    /** Returns the new number of results. */
    private int addFoundLegs(int start, int limit, int bucketMask, int firstResult) {
        AccountTable table = accounts.table;
        PendingSums sums = accounts.sums;
        int resultCount = firstResult;
        for (int item = start; item < limit; item++) {
            long slot = slots[item];
            long amount = amounts[item];
            int check = references[item] >>> 1;
            int bucket = (int) AccountTable.hashAccount(numbers[item]) & bucketMask;
            long credits = creditBuckets[bucket];
            if (credits != SERIAL_BUCKET && amount != 0 && slot >= 0 && table.getState(slot) == Operation.STATE_OPEN) {
                int tag = accounts.getTag(numbers[item], slot);
                long lowestBalance = sums.getLowestBalance(tag, table.getBalance(slot)) - credits;
                long overdraftLimit = table.getOverdraftLimit(slot);
                if (sums.acceptsEarlyLeg(tag)
                        && BalanceCheck.passesAtLowerBound(lowestBalance, overdraftLimit, amount)) {
                    if ((references[item] & 1) != 0) {
                        tag = tag == 0 ? sums.assignTag(reservedTags[usedTagCount++], numbers[item]) : tag;
                        sums.addUnorderedLeg(tag, amount);
                        long read = BalanceCheck.encodePassingRead(lowestBalance, overdraftLimit, amount);
                        results[resultCount++] = read << READ_SHIFT | (long) tag << TAG_SHIFT | check;
                    } else {
                        creditBuckets[bucket] = credits + (amount & ~(amount >> 63));
                    }
                    table.addUnhashed(slot, amount, tag);
                    continue;
                }
            }
            creditBuckets[bucket] = SERIAL_BUCKET;
            results[resultCount++] = check;
        }
        return resultCount;
    }

    /** Also fetches the items, which other cores have written. */
    private void allocateArrays(List<PartitionedChecks> plans, int partition) {
        planCount = plans.size();
        int count = 0;
        long sum = 0;
        for (PartitionedChecks checks : plans) {
            count += (checks.getLimitOffset(partition) - checks.getStartOffset(partition)) / STRIDE;
            sum += CacheLines.load(checks.items, checks.getStartOffset(partition), checks.getLimitOffset(partition));
        }
        checkCount = count;
        prefetchSum = sum;
        if (count >= numbers.length) {
            int capacity = 2 * Integer.highestOneBit(count | 1);
            numbers = new long[capacity];
            amounts = new long[capacity];
            slots = new long[capacity];
            references = new int[capacity];
            results = new long[capacity];
            creditBuckets = new long[2 * capacity];
        }
        if (planCount > checkLimits.length) {
            checkLimits = new int[planCount];
            resultLimits = new int[planCount];
        }
    }
}
