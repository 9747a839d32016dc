package com.hexmoor.server.rpc;

import org.agrona.collections.Long2LongHashMap;

/** A limit of which each principal may take half of what the others leave. */
public final class PrincipalBudget {
    private final Long2LongHashMap usedByPrincipal = new Long2LongHashMap(-1);
    private long freeAmount;

    public PrincipalBudget(long limit) {
        freeAmount = limit;
    }

    /** Returns the largest amount that principal can acquire. */
    public long getAvailableAmount(long principal) {
        return Math.max(0, freeAmount - usedByPrincipal.getOrDefault(principal, 0));
    }

    public boolean tryAcquire(long principal, long amount) {
        long usedAmount = usedByPrincipal.getOrDefault(principal, 0) + amount;
        if (usedAmount > freeAmount) {
            return false;
        }
        usedByPrincipal.put(principal, usedAmount);
        freeAmount -= amount;
        return true;
    }

    public void release(long principal, long amount) {
        usedByPrincipal.put(principal, usedByPrincipal.get(principal) - amount);
        freeAmount += amount;
    }
}
