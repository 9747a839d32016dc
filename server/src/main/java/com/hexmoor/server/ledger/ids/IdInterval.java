package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.messages.IdRanges;

/** A range of unsigned 128-bit ids in one domain, both ends included, that holds idCount claimed ids. */
record IdInterval(long domain, long firstHigh, long firstLow, long lastHigh, long lastLow, long idCount)
        implements Comparable<IdInterval> {
    static int compareIds(long high, long low, long otherHigh, long otherLow) {
        return IdRanges.compareIds(high, low, otherHigh, otherLow);
    }

    /** Orders by domain and first id. */
    @Override
    public int compareTo(IdInterval other) {
        return domain == other.domain
                ? compareIds(firstHigh, firstLow, other.firstHigh, other.firstLow)
                : Long.compare(domain, other.domain);
    }

    boolean endsBefore(long high, long low) {
        return compareIds(lastHigh, lastLow, high, low) < 0;
    }

    /** Returns the interval that covers this and next, which must not start earlier. */
    IdInterval join(IdInterval next) {
        IdInterval last = endsBefore(next.lastHigh, next.lastLow) ? next : this;
        return new IdInterval(domain, firstHigh, firstLow, last.lastHigh, last.lastLow, idCount + next.idCount);
    }

    /** Returns the distance to next, which must start after this ends. */
    double measureGap(IdInterval next) {
        return subtractIds(next.firstHigh, next.firstLow, lastHigh, lastLow);
    }

    /** Returns the mean distance between neighboring ids; infinite for a single id. */
    double measureSpacing() {
        return idCount < 2
                ? Double.POSITIVE_INFINITY
                : Math.max(1, subtractIds(lastHigh, lastLow, firstHigh, firstLow) / (idCount - 1));
    }

    boolean isMidpointIn(IdIntervals intervals) {
        long firstHalfLow = firstHigh << 63 | firstLow >>> 1;
        long low = firstHalfLow + (lastHigh << 63 | lastLow >>> 1);
        long carry = Long.compareUnsigned(low, firstHalfLow) < 0 ? 1 : 0;
        return intervals.contains(domain, (firstHigh >>> 1) + (lastHigh >>> 1) + carry, low);
    }

    private static double subtractIds(long high, long low, long otherHigh, long otherLow) {
        long borrow = Long.compareUnsigned(low, otherLow) < 0 ? 1 : 0;
        return toUnsignedDouble(high - otherHigh - borrow) * 0x1p64 + toUnsignedDouble(low - otherLow);
    }

    private static double toUnsignedDouble(long value) {
        return value < 0 ? value + 0x1p64 : value;
    }
}
