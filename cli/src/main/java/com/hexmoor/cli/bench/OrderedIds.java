package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.TransferId;
import java.util.function.LongSupplier;

/** Gives one stream's transfers UUIDv7 ids, and remembers enough of their times to repeat an id for a retry. */
final class OrderedIds {
    /** Consecutive transfers share a reading of the clock. */
    private static final int GROUP_BITS = 5;
    /** The low bits of a transfer's number keep the ids of one millisecond distinct. The other free bits are a hash. */
    private static final long NUMBER_MASK = (1L << 28) - 1;

    private final long idKey;
    private final LongSupplier epochMillis;
    private final long[] groupMillis;
    private long groupCount;

    /** A retry may repeat any of the last 2^retryDistanceBits transfers. */
    OrderedIds(long idKey, int retryDistanceBits, LongSupplier epochMillis) {
        this.idKey = idKey;
        this.epochMillis = epochMillis;
        groupMillis = new long[(1 << (retryDistanceBits - GROUP_BITS)) + 1];
    }

    static boolean isGeneratedId(long idKey, long idHigh, long idLow) {
        return createId(idKey, idHigh >>> 16, idLow).equals(new TransferId(idHigh, idLow));
    }

    /** indexInStream must be the next one, or one that is retried. */
    void setId(long indexInStream, long transferNumber, Operation transfer) {
        long group = indexInStream >>> GROUP_BITS;
        int slot = (int) (group % groupMillis.length);
        if (group == groupCount) {
            groupMillis[slot] = epochMillis.getAsLong();
            groupCount++;
        }
        TransferId id = createId(idKey, groupMillis[slot], transferNumber);
        transfer.idHigh = id.high();
        transfer.idLow = id.low();
    }

    private static TransferId createId(long idKey, long millis, long transferNumber) {
        long hash = Fingerprints.appendValue(Fingerprints.appendValue(idKey, millis), transferNumber & NUMBER_MASK);
        return TransferId.ofTime(millis, hash, (hash & ~NUMBER_MASK) | (transferNumber & NUMBER_MASK));
    }
}
