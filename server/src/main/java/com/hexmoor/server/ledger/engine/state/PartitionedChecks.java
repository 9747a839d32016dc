package com.hexmoor.server.ledger.engine.state;

import java.util.Arrays;

/** A copy of a plan's checks, grouped by the partition of their accounts, so that each worker fetches only its own cache lines. */
public final class PartitionedChecks {
    // An item's fields.
    static final int ACCOUNT = 0;
    /** The amount of an ordinary leg, and 0 for any other check. */
    static final int AMOUNT = 1;
    /** The check's index in the plan, times 2, plus 1 if its operation awaits other ledgers. */
    static final int REFERENCE = 2;

    static final int STRIDE = 3;

    /** The account table selects a segment by the same hash, so partitions seldom share one. Correctness does not depend on that. */
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

    long[] items = {};

    /** The offset in items after each partition's last item. */
    private int[] limitOffsets = {};

    /** For each partition, its legs that await other ledgers. */
    int[] awaitingCounts = {};

    /** Groups the first count checks, and keeps their order within each partition. */
    public void groupChecks(PlanChecks checks, int count, int partitionCount) {
        if (items.length < STRIDE * count) {
            items = new long[STRIDE * checks.accounts.length];
        }
        if (limitOffsets.length != partitionCount) {
            limitOffsets = new int[partitionCount];
            awaitingCounts = new int[partitionCount];
        }
        int[] offsets = limitOffsets;
        Arrays.fill(offsets, 0);
        Arrays.fill(awaitingCounts, 0);
        for (int check = 0; check < count; check++) {
            offsets[getPartition(checks.accounts[check], partitionCount)] += STRIDE;
        }
        for (int partition = 0, startOffset = 0; partition < partitionCount; partition++) {
            int length = offsets[partition];
            offsets[partition] = startOffset;
            startOffset += length;
        }
        for (int check = 0; check < count; check++) {
            int partition = getPartition(checks.accounts[check], partitionCount);
            int offset = offsets[partition];
            offsets[partition] = offset + STRIDE;
            items[offset + ACCOUNT] = checks.accounts[check];
            items[offset + AMOUNT] = checks.isOrdinaryLeg(check) ? checks.amounts[check] : 0;
            int awaitingBit = checks.awaitsOtherLedgers(check) ? 1 : 0;
            items[offset + REFERENCE] = 2L * check + awaitingBit;
            awaitingCounts[partition] += awaitingBit;
        }
    }

    int getStartOffset(int partition) {
        return partition == 0 ? 0 : limitOffsets[partition - 1];
    }

    int getLimitOffset(int partition) {
        return limitOffsets[partition];
    }

    private static int getPartition(long account, int partitionCount) {
        return (int) ((((account * FIBONACCI_MULTIPLIER) >>> Integer.SIZE) * partitionCount) >>> Integer.SIZE);
    }
}
