package com.hexmoor.server.scheduling;

/**
 * The lowest and highest balance during one forward pass over a queue's entries. Unlike {@link Bounds}, it cannot undo an amount,
 * and so may clamp both to what a check and 64 bits allow.
 */
final class ClampedBounds implements AvailableBounds {
    private long low;
    private long high;

    void copyFrom(Bounds other) {
        low = other.isInterval() ? other.getLow() : Long.MIN_VALUE;
        high = other.isInterval() ? other.getHigh() : Long.MAX_VALUE;
    }

    /** Like {@link #copyFrom}, for bounds in queue, whose evicted entries may allow a higher lower bound. */
    void copyWithGain(Bounds other, AccountQueue queue) {
        copyFrom(other);
        low += other.isInterval() ? queue.getEvictedGain() : 0;
    }

    /** Sets the bounds to those that the entries of sums add to a balance. */
    void copyFromEvicted(EvictedSums sums) {
        copyFrom(sums.available);
        low += sums.available.isInterval() ? sums.lowerBoundGain : 0;
    }

    long getLow() {
        return low;
    }

    /** Adds an undecided amount that commits only if the balance before it is at least minimum. */
    void addConditional(long amount, long minimum) {
        if (amount >= 0) {
            high = Math.min(high, Long.MAX_VALUE - amount) + amount;
        } else {
            low = Math.min(low, Math.max(Math.max(low, minimum), Long.MIN_VALUE - amount) + amount);
        }
    }

    /** Adds a sum that is known only modulo 2^64. If the interval then spans the wrap-around, any balance is possible. */
    void addCommitted(long delta) {
        low += delta;
        high += delta;
        if (low > high) {
            low = Long.MIN_VALUE;
            high = Long.MAX_VALUE;
        }
    }

    @Override
    public long evaluate(long minimum, long maximum, int code, boolean exactOnly) {
        return exactOnly && low != high ? LegRead.UNSETTLED : LegRead.evaluate(low, high, minimum, maximum, code);
    }
}
