package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** All that a later check needs to know about some evicted entries of one account. */
public final class EvictedSums {
    /** An evicted entry's part. isBarrier says that it changes the account's terms or has yet to read them, so later entries are unbound. */
    record Leg(long account, long amount, long reservedChange, boolean isBarrier) {}

    // The bounds of what the entries add to the available and to the reserved amount.
    final Bounds available = new Bounds();
    final Bounds reserved = new Bounds();

    long entryCount;
    long barrierCount;
    /** By how much the lowest balance after the entries exceeds the one that available gives, because their checks limit their debits. */
    long lowerBoundGain;

    void raiseGain(long gain) {
        lowerBoundGain = Math.max(lowerBoundGain, gain);
    }

    /** Keeps the lowest balance where it was, after outcomes have changed available from previous and committed committedAmount. */
    void reduceGain(Bounds previous, long committedAmount) {
        long increase = available.getLow() + committedAmount - previous.getLow();
        lowerBoundGain = previous.isInterval() && available.isInterval() && increase >= 0
                ? Math.max(0, lowerBoundGain - increase)
                : 0;
    }

    void addLeg(Leg leg) {
        available.addUndecided(leg.amount);
        reserved.addUndecided(leg.reservedChange);
        entryCount++;
        barrierCount += leg.isBarrier ? 1 : 0;
    }

    void removeLeg(Leg leg) {
        available.decide(leg.amount, false);
        reserved.decide(leg.reservedChange, false);
        entryCount--;
        barrierCount -= leg.isBarrier ? 1 : 0;
    }

    void encode(ByteWriter out) {
        available.encode(out);
        reserved.encode(out);
        out.writeLong(entryCount).writeLong(barrierCount).writeLong(lowerBoundGain);
    }

    void decode(ByteReader in) {
        available.decode(in);
        reserved.decode(in);
        entryCount = in.readLong();
        barrierCount = in.readLong();
        lowerBoundGain = in.readLong();
    }
}
