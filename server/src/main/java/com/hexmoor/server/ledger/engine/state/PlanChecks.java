package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.Arrays;

/** A plan's accesses to accounts of this ledger, in order. A check is named by its index in the arrays. */
public final class PlanChecks {
    public static final int LEG = 0;
    public static final int CONDITION = 1;
    public static final int OPEN = 2;
    public static final int UPDATE = 3;
    /** A leg whose amount was added to an earlier leg on the same account. It always passes. */
    public static final int NETTED_LEG = 4;
    /** A hold's leg. It makes the check of a LEG of its hold change's net amount. */
    public static final int HOLD_LEG = 5;
    /** A resolution's leg. It passes if its account has the same part in an open hold. */
    public static final int RESOLUTION_LEG = 6;

    /** The leg of a resolution from before cluster version 5. It always passes. */
    public static final int UNCHECKED_RESOLUTION_LEG = 7;

    public static final int NO_HANDLE = 0;

    // A check's descriptor is (rank << RANK_SHIFT | flags | kind).
    private static final int KIND_BITS = 4;
    private static final int AWAITING_FLAG = 1 << KIND_BITS;
    private static final int OVERRIDE_FLAG = 2 << KIND_BITS;
    private static final int PENDING_ID_FLAG = 4 << KIND_BITS;
    private static final int RANK_SHIFT = KIND_BITS + 3;

    // Written by decoding.
    public final long[] accounts;
    /** What a leg adds to the available amount, or an opening balance; otherwise 0. */
    public final long[] amounts;

    // Written by execution. All plans of a ledger share these arrays, which therefore stay in the running thread's
    // cache.
    public long[] slots = {};
    public long[] reads = {};
    /** For an undecided operation: the check's entry or unordered leg in the graph, or NO_HANDLE. */
    public int[] handles = {};

    private final int[] descriptors;
    /** Two for each check: a condition's minimum and maximum, or an open's or update's overdraft limit and state. */
    private long[] parameters = {};

    /** Valid for the legs of holds and resolutions. */
    private HoldChange[] holdChanges = {};

    public PlanChecks(int capacity) {
        accounts = new long[capacity];
        amounts = new long[capacity];
        descriptors = new int[capacity];
    }

    /** Prepares for execution with the arrays of previous, which has run. */
    public void startExecution(PlanChecks previous) {
        boolean isLargeEnough = previous.slots.length >= accounts.length;
        slots = isLargeEnough ? previous.slots : new long[accounts.length];
        reads = isLargeEnough ? previous.reads : new long[accounts.length];
        handles = isLargeEnough ? previous.handles : new int[accounts.length];
    }

    /** Returns a larger copy of what decoding has written. */
    public PlanChecks copyWithCapacity(int capacity) {
        var copy = new PlanChecks(capacity);
        System.arraycopy(accounts, 0, copy.accounts, 0, accounts.length);
        System.arraycopy(amounts, 0, copy.amounts, 0, amounts.length);
        System.arraycopy(descriptors, 0, copy.descriptors, 0, descriptors.length);
        copy.parameters = Arrays.copyOf(parameters, parameters.length == 0 ? 0 : 2 * capacity);
        copy.holdChanges = Arrays.copyOf(holdChanges, holdChanges.length == 0 ? 0 : capacity);
        return copy;
    }

    /** Returns the first check in [start, limit) that is on account, or -1. */
    public int findAccount(long account, int start, int limit) {
        for (int check = start; check < limit; check++) {
            if (accounts[check] == account) {
                return check;
            }
        }
        return -1;
    }

    public void setCheck(int check, int kind, int rank, long account, long amount) {
        accounts[check] = account;
        amounts[check] = amount;
        descriptors[check] = rank << RANK_SHIFT | kind;
    }

    /** Like {@link #setCheck} for a leg of an ordinary transfer. */
    public void setOrdinaryLeg(int check, int rank, long account, long amount, boolean awaitsOtherLedgers) {
        setCheck(check, LEG | (awaitsOtherLedgers ? AWAITING_FLAG : 0), rank, account, amount);
    }

    /** Sets check to a further leg on the account of the earlier check, adds amount to that one, and returns their net. */
    public long netLeg(int check, int rank, int earlier, long amount) {
        setCheck(check, NETTED_LEG, rank, accounts[earlier], 0);
        // Validation guarantees that the final net fits, so a wrapped partial sum is harmless.
        amounts[earlier] += amount;
        return amounts[earlier];
    }

    /** Moves the legs in [start, limit) down to target, and returns the index after them. */
    public int moveLegs(int start, int limit, int target) {
        for (int offset = 0; target < start && offset < limit - start; offset++) {
            accounts[target + offset] = accounts[start + offset];
            amounts[target + offset] = amounts[start + offset];
            descriptors[target + offset] = descriptors[start + offset];
        }
        return target + limit - start;
    }

    /** Makes a leg treat a frozen or blocked account as open. */
    public void markOverriding(int check) {
        descriptors[check] |= OVERRIDE_FLAG;
    }

    /** Declares that the id check of the operation of check is pending. */
    public void markIdPending(int check) {
        descriptors[check] |= PENDING_ID_FLAG;
    }

    boolean isIdPending(int check) {
        return (descriptors[check] & PENDING_ID_FLAG) != 0;
    }

    boolean overridesState(int check) {
        return (descriptors[check] & OVERRIDE_FLAG) != 0;
    }

    /** Returns whether check is an ordinary leg whose operation stays undecided even if all of its checks here pass. */
    boolean awaitsOtherLedgers(int check) {
        return (descriptors[check] & AWAITING_FLAG) != 0;
    }

    /** Loads what decoding wrote of the first count checks. The caller must consume the result. */
    public long loadDecoded(int count) {
        return CacheLines.load(accounts, 0, count)
                + CacheLines.load(amounts, 0, count)
                + CacheLines.load(descriptors, 0, count);
    }

    public void setParameters(int check, long first, long second) {
        if (parameters.length == 0) {
            parameters = new long[2 * accounts.length];
        }
        parameters[2 * check] = first;
        parameters[2 * check + 1] = second;
    }

    public int getKind(int check) {
        return descriptors[check] & ((1 << KIND_BITS) - 1);
    }

    public int getRank(int check) {
        return descriptors[check] >>> RANK_SHIFT;
    }

    public long getMinimum(int condition) {
        return parameters[2 * condition];
    }

    public long getMaximum(int condition) {
        return parameters[2 * condition + 1];
    }

    long getOverdraftLimit(int check) {
        return parameters[2 * check];
    }

    int getState(int check) {
        return (int) parameters[2 * check + 1];
    }

    /** Like {@link #setCheck} for the first leg on an account of a hold or a resolution. */
    public void setHoldLeg(int check, int kind, int rank, long account, long amount, HoldChange change) {
        setCheck(check, kind, rank, account, amount);
        if (holdChanges.length == 0) {
            holdChanges = new HoldChange[accounts.length];
        }
        holdChanges[check] = change;
    }

    boolean hasHoldChange(int check) {
        return getKind(check) >= HOLD_LEG;
    }

    HoldChange getHoldChange(int check) {
        return holdChanges[check];
    }

    /** Returns the amount whose rule the leg checks. */
    long getCheckedAmount(int leg) {
        return getKind(leg) == HOLD_LEG ? holdChanges[leg].netAmount() : amounts[leg];
    }
}
