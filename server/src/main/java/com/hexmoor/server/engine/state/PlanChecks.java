package com.hexmoor.server.engine.state;

import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.storage.AccountTable;
import java.util.Arrays;

/**
 * A plan's accesses to accounts of this ledger. A check is named by its index in the arrays, in which each shard has
 * its own region. The decoding worker and the shard's worker write different arrays.
 */
public final class PlanChecks {
    public static final int LEG = 0;
    public static final int CONDITION = 1;
    public static final int OPEN = 2;
    public static final int UPDATE = 3;

    /** A leg whose amount was added to an earlier leg on the same account. It always passes. */
    public static final int NETTED_LEG = 4;

    public static final int NO_HANDLE = 0;

    private static final int KIND_MASK = 7;
    private static final int RANK_SHIFT = 3;
    private static final int OPERATION_SHIFT = 10;

    public final PlanRegions regions;

    // Written by decoding.
    public final long[] accounts;

    /** A leg's net amount or an opening balance; otherwise 0. */
    public final long[] amounts;

    /** The checks in operation order. */
    public final int[] order;

    // Written by the shard.
    public final long[] slots;
    public final long[] reads;

    /** For an undecided operation: the check's entry or unordered leg in the graph, or NO_HANDLE. */
    public final int[] handles;

    private final int[] descriptors;

    /** Two for each check: a condition's minimum and maximum, or an open's or update's overdraft limit and state. */
    private long[] parameters = {};

    public PlanChecks(int shardCount, int regionCapacity) {
        regions = new PlanRegions(shardCount, regionCapacity);
        int capacity = regions.getCapacity();
        accounts = new long[capacity];
        amounts = new long[capacity];
        order = new int[capacity];
        slots = new long[capacity];
        reads = new long[capacity];
        handles = new int[capacity];
        descriptors = new int[capacity];
    }

    /** Adds the check that has orderIndex in operation order, and returns it. */
    public int addCheck(int orderIndex, int operation, int kind, int rank, long account, long amount) {
        int check = regions.allocateIndex(AccountTable.getShard(account, regions.shardCount));
        order[orderIndex] = check;
        accounts[check] = account;
        amounts[check] = amount;
        descriptors[check] = operation << OPERATION_SHIFT | rank << RANK_SHIFT | kind;
        return check;
    }

    /** Takes the cache lines of the previous checks for writing, and destroys those checks. */
    public void acquireDecodedLines(int checkCount) {
        Arrays.fill(order, 0, checkCount, 0);
        for (int shard = 0; shard < regions.shardCount; shard++) {
            Arrays.fill(accounts, regions.getStart(shard), regions.getLimit(shard), 0);
            Arrays.fill(amounts, regions.getStart(shard), regions.getLimit(shard), 0);
            Arrays.fill(descriptors, regions.getStart(shard), regions.getLimit(shard), 0);
        }
    }

    /** Fetches what shard reads and writes, and clears its reads and handles. The caller must consume the result. */
    public long acquireShardLines(int shard) {
        int start = regions.getStart(shard);
        int limit = regions.getLimit(shard);
        Arrays.fill(reads, start, limit, 0);
        Arrays.fill(handles, start, limit, NO_HANDLE);
        return CacheLines.load(accounts, start, limit) + loadAmounts(shard);
    }

    /** The caller must consume the result. */
    public long loadAmounts(int shard) {
        return CacheLines.load(amounts, regions.getStart(shard), regions.getLimit(shard))
                + CacheLines.load(descriptors, regions.getStart(shard), regions.getLimit(shard));
    }

    /** The caller must consume the result. */
    public long loadReads() {
        long sum = 0;
        for (int shard = 0; shard < regions.shardCount; shard++) {
            sum += CacheLines.load(reads, regions.getStart(shard), regions.getLimit(shard));
        }
        return sum;
    }

    public void setParameters(int check, long first, long second) {
        if (parameters.length == 0) {
            parameters = new long[2 * accounts.length];
        }
        parameters[2 * check] = first;
        parameters[2 * check + 1] = second;
    }

    public int getKind(int check) {
        return descriptors[check] & KIND_MASK;
    }

    public int getRank(int check) {
        return (descriptors[check] & ((1 << OPERATION_SHIFT) - 1)) >>> RANK_SHIFT;
    }

    public int getOperation(int check) {
        return descriptors[check] >>> OPERATION_SHIFT;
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
