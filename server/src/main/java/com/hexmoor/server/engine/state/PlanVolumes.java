package com.hexmoor.server.engine.state;

import com.hexmoor.server.storage.AccountTable;
import java.util.Arrays;

/**
 * Upper bounds on the debits and the credits that the operations of one round have put on each account so far. Accounts
 * whose hashes collide share their sums, which only loosens the bounds. A sum saturates at Long.MAX_VALUE.
 */
public final class PlanVolumes {
    /** Pairs of debits and credits. */
    private long[] sums = {};

    private int offsetMask;

    /** Sets all sums to 0, with more pairs than checkCount. */
    public void reset(int checkCount) {
        int length = 4 * Integer.highestOneBit(Math.max(checkCount, 1));
        if (length > sums.length) {
            sums = new long[length];
        }
        Arrays.fill(sums, 0, length, 0);
        offsetMask = length - 2;
    }

    int getOffset(long account) {
        return (int) AccountTable.hashAccount(account) & offsetMask;
    }

    long getDebits(int offset) {
        return sums[offset];
    }

    long getCredits(int offset) {
        return sums[offset + 1];
    }

    void addAmount(int offset, long amount) {
        int index = offset + (int) (~amount >>> 63);
        long sum = sums[index] + Math.abs(amount);
        sums[index] = sum < 0 ? Long.MAX_VALUE : sum;
    }
}
