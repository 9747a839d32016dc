package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** What {@link EvictedOperations} keeps for an account that has had an evicted entry. */
final class EvictedAccount {
    static final int ENCODED_BYTES = 21 * Long.BYTES;

    /** The entries of all batches, the loaded one included. They precede every entry of the replica's own graph. */
    final EvictedSums total = new EvictedSums();

    // The remaining fields describe the batches that the current pass has visited, which precede all others.
    final EvictedSums visited = new EvictedSums();

    long committedAmount;
    /** By how much their outcomes have raised the lowest possible reserved amount. */
    long reservedIncrease;

    void encode(long passNumber, ByteWriter out) {
        total.encode(out);
        visited.encode(out.writeLong(passNumber));
        out.writeLong(committedAmount).writeLong(reservedIncrease);
    }

    /** Ignores the fields of a pass other than passNumber. */
    void decode(long passNumber, ByteReader in) {
        total.decode(in);
        if (in.readLong() == passNumber) {
            visited.decode(in);
            committedAmount = in.readLong();
            reservedIncrease = in.readLong();
        }
    }
}
