package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The body of a {@link ResultStream} record with consecutive links of one chain. A leaf forwards it without decoding it.
 *
 * <pre>
 * link: varint position delta, rank byte, varint code above two flags, signed amount, [signed delta], [limits]
 * </pre>
 *
 * The limits are the lowest balance after the amount, and the distance of the maximum from the highest value. They are
 * omitted if they equal the previous ones, as they do for all debits of one account.
 */
final class ChainRun {
    /** The bytes of a link with the longest form of each field. */
    static final int MAX_LINK_BYTES = 53;

    private static final int HAS_DELTA = 1;
    private static final int HAS_LIMITS = 2;
    private static final int FLAG_BITS = 2;

    private long lastPosition;
    private long lastFloor;
    private long lastMaximum;

    /** Starts a run whose first link is at firstPosition. */
    void startRun(long firstPosition) {
        lastPosition = firstPosition;
        lastFloor = 0;
        lastMaximum = Long.MAX_VALUE;
    }

    void writeLink(
            ByteWriter out, long position, long delta, long amount, int rank, int code, long minimum, long maximum) {
        boolean hasLimits = code != 0 && (minimum + amount != lastFloor || maximum != lastMaximum);
        out.writeVarint(position - lastPosition).writeByte(rank);
        out.writeVarint(code << FLAG_BITS | (delta == 0 ? 0 : HAS_DELTA) | (hasLimits ? HAS_LIMITS : 0))
                .writeSignedVarint(amount);
        lastPosition = position;
        if (delta != 0) {
            out.writeSignedVarint(delta);
        }
        if (hasLimits) {
            lastFloor = minimum + amount;
            lastMaximum = maximum;
            out.writeSignedVarint(lastFloor).writeVarint(Long.MAX_VALUE - maximum);
        }
    }

    static void decodeLinks(long firstPosition, long account, ByteReader in, ResultStream.Handler handler) {
        long floor = 0;
        long maximum = Long.MAX_VALUE;
        for (long position = firstPosition; in.hasRemaining(); ) {
            position += in.readVarint();
            int rank = in.readByte();
            int flags = (int) in.readShortVarint();
            long amount = in.readSignedVarint();
            long delta = (flags & HAS_DELTA) == 0 ? 0 : in.readSignedVarint();
            if ((flags & HAS_LIMITS) != 0) {
                floor = in.readSignedVarint();
                maximum = Long.MAX_VALUE - in.readVarint();
            }
            handler.onChainLink(position, account, delta, amount, rank, flags >> FLAG_BITS, floor - amount, maximum);
        }
    }
}
