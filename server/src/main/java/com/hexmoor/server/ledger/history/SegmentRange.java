package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** A full segment, which holds its ledger's records in (afterPosition, lastPosition]. */
public record SegmentRange(long number, long afterPosition, long lastPosition, long lastTimeMillis) {
    static final int ENCODED_BYTES = 4 * Long.BYTES;

    void encode(ByteWriter out) {
        out.writeLong(number).writeLong(afterPosition).writeLong(lastPosition).writeLong(lastTimeMillis);
    }

    static SegmentRange decode(ByteReader in) {
        return new SegmentRange(in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }

    /** Returns the first number in [fromNumber, toNumber) whose range satisfies the monotonic isReached, or toNumber. */
    static long findFirst(
            long fromNumber, long toNumber, LongFunction<SegmentRange> readRange, Predicate<SegmentRange> isReached) {
        long low = fromNumber;
        for (long high = toNumber; low < high; ) {
            long middle = (low + high) >>> 1;
            if (isReached.test(readRange.apply(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
