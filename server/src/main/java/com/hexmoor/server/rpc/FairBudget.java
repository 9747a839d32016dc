package com.hexmoor.server.rpc;

import java.util.HashMap;
import java.util.Map;

/**
 * A limit of which each owner, such as a principal, may use half of what the others leave. So n busy owners converge on 1/(n+1) each,
 * and leave as much for a new one. Code that already counts each owner's usage applies the rule with {@link #computeAvailableAmount}.
 */
public final class FairBudget<K> {
    private final Map<K, Long> usedAmountsByOwner = new HashMap<>();
    private long freeAmount;

    public FairBudget(long limit) {
        freeAmount = limit;
    }

    /** Returns how much more an owner with usedAmount may acquire while freeAmount is unused. It is negative above the owner's share. */
    public static long computeAvailableAmount(long usedAmount, long freeAmount) {
        return freeAmount - usedAmount;
    }

    /** Returns the largest amount for which {@link #tryAcquire} succeeds. */
    public long getAvailableAmount(K owner) {
        return Math.max(0, computeAvailableAmount(getUsedAmount(owner), freeAmount));
    }

    public long getUsedAmount(K owner) {
        return usedAmountsByOwner.getOrDefault(owner, 0L);
    }

    public long getFreeAmount() {
        return freeAmount;
    }

    public boolean tryAcquire(K owner, long amount) {
        boolean fits = amount <= getAvailableAmount(owner);
        if (fits) {
            acquire(owner, amount);
        }
        return fits;
    }

    /** Charges amount to owner, even above its share. */
    public void acquire(K owner, long amount) {
        long usedAmount = getUsedAmount(owner) + amount;
        usedAmountsByOwner.compute(owner, (_, _) -> usedAmount == 0 ? null : usedAmount);
        freeAmount -= amount;
    }

    public void release(K owner, long amount) {
        acquire(owner, -amount);
    }
}
