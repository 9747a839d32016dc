package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.runtime.CacheLines;
import java.util.Arrays;

/** A plan's accesses to accounts of this ledger, in order. A check is named by its index in the arrays. */
public final class PlanChecks {
    public static final int LEG = 0;
    public static final int CONDITION = 1;
    public static final int OPEN = 2;
    public static final int UPDATE = 3;
    /** A leg whose amount was added to an earlier leg on the same account. It always passes. */
    public static final int NETTED_LEG = 4;

    public static final int NO_HANDLE = 0;

    private static final int KIND_BITS = 3;

    // Written by decoding.
    public final long[] accounts;
    /** A leg's net amount or an opening balance; otherwise 0. */
    public final long[] amounts;

    /** Whether the leg's operation stays undecided even if all of its checks here pass. */
    public final boolean[] awaitsOtherLedgers;

    // Written by execution.
    public final long[] slots;
    public final long[] reads;
    /** For an undecided operation: the check's entry or unordered leg in the graph, or NO_HANDLE. */
    public final int[] handles;

    private final int[] descriptors;
    /** Two for each check: a condition's minimum and maximum, or an open's or update's overdraft limit and state. */
    private long[] parameters = {};

    public PlanChecks(int capacity) {
        accounts = new long[capacity];
        amounts = new long[capacity];
        descriptors = new int[capacity];
        awaitsOtherLedgers = new boolean[capacity];
        slots = new long[capacity];
        reads = new long[capacity];
        handles = new int[capacity];
    }

    /** Returns a larger copy of what decoding has written. */
    public PlanChecks copyWithCapacity(int capacity) {
        var copy = new PlanChecks(capacity);
        System.arraycopy(accounts, 0, copy.accounts, 0, accounts.length);
        System.arraycopy(amounts, 0, copy.amounts, 0, amounts.length);
        System.arraycopy(descriptors, 0, copy.descriptors, 0, descriptors.length);
        System.arraycopy(awaitsOtherLedgers, 0, copy.awaitsOtherLedgers, 0, awaitsOtherLedgers.length);
        copy.parameters = Arrays.copyOf(parameters, parameters.length == 0 ? 0 : 2 * capacity);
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
        descriptors[check] = rank << KIND_BITS | kind;
    }

    /** Loads what decoding wrote of the first count checks. The caller must consume the result. */
    public long loadDecoded(int count) {
        return CacheLines.load(accounts, 0, count)
                + CacheLines.load(amounts, 0, count)
                + CacheLines.load(awaitsOtherLedgers, 0, count)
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
        return descriptors[check] >>> KIND_BITS;
    }

    long getMinimum(int condition) {
        return parameters[2 * condition];
    }

    long getMaximum(int condition) {
        return parameters[2 * condition + 1];
    }

    long getOverdraftLimit(int check) {
        return parameters[2 * check];
    }

    int getState(int check) {
        return (int) parameters[2 * check + 1];
    }
}
