package com.hexmoor.server.ledger.query;

import java.math.BigInteger;

/** A count and a 128-bit sum. */
final class BalanceSum {
    long count;

    private long high;
    private long low;

    void add(long value) {
        count++;
        low += value;
        high += (value >> 63) + (Long.compareUnsigned(low, value) < 0 ? 1 : 0);
    }

    BigInteger toBigInteger() {
        return BigInteger.valueOf(high + (low >>> 63)).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
    }
}
