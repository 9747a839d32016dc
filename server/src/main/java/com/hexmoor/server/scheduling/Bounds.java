package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The lowest and highest balance that a set of undecided amounts allows.
 *
 * <p>Both are kept modulo 2^64. The true balance always fits in 64 bits, so the pair is a true interval whenever it
 * is narrower than 2^64 and does not span the wrap-around; otherwise it says nothing.
 */
public class Bounds implements AvailableBounds {
    static final long WIDTH_UNIT = 1L << 40;

    private static final long MAX_WIDTH = 1L << (Long.SIZE - Long.numberOfTrailingZeros(WIDTH_UNIT));

    private long low;
    private long high;

    /** The undecided magnitudes in WIDTH_UNIT, each rounded up, so that this sum cannot wrap. */
    private long width;

    public void reset(long balance) {
        low = balance;
        high = balance;
        width = 0;
    }

    public void copyFrom(Bounds other) {
        low = other.low;
        high = other.high;
        width = other.width;
    }

    public void addCommitted(long amount) {
        low += amount;
        high += amount;
    }

    public void addUndecided(long amount) {
        long debit = amount & amount >> 63;
        low += debit;
        high += amount - debit;
        width += getWidth(amount);
    }

    /** Adds count undecided amounts of width 1, whose negative and positive ones have these sums. */
    void addSums(long negativeSum, long positiveSum, int count) {
        low += negativeSum;
        high += positiveSum;
        width += count;
    }

    /** Replaces the undecided amounts behind previous by those behind current, and adds committedAmount. */
    void replaceAmounts(Bounds previous, Bounds current, long committedAmount) {
        low += current.low - previous.low + committedAmount;
        high += current.high - previous.high + committedAmount;
        width += current.width - previous.width;
    }

    void encode(ByteWriter out) {
        out.writeLong(low).writeLong(high).writeLong(width);
    }

    void decode(ByteReader in) {
        low = in.readLong();
        high = in.readLong();
        width = in.readLong();
    }

    public void decide(long amount, boolean committed) {
        long debit = amount & amount >> 63;
        long applied = committed ? amount : 0;
        low += applied - debit;
        high += applied - amount + debit;
        width -= getWidth(amount);
    }

    @Override
    public long evaluate(long minimum, long maximum, int code, boolean exactOnly) {
        if (width == 0 || (!exactOnly && isInterval())) {
            return LegRead.evaluate(low, high, minimum, maximum, code);
        }
        return exactOnly ? LegRead.UNSETTLED : LegRead.evaluate(Long.MIN_VALUE, Long.MAX_VALUE, minimum, maximum, code);
    }

    /** Returns whether the lower bound exceeds floor by less than the distance between the bounds. */
    boolean isWithinWidthOf(double floor) {
        return low - floor < (double) high - low;
    }

    long getLow() {
        return low;
    }

    long getHigh() {
        return high;
    }

    boolean isInterval() {
        return width < MAX_WIDTH && low <= high;
    }

    static long getWidth(long amount) {
        return (Math.abs(amount) + WIDTH_UNIT - 1) >>> Long.numberOfTrailingZeros(WIDTH_UNIT);
    }
}
