package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.Outcome;

/**
 * What one check read, as a long. A passing read is the margin by which the account's balance clears the check: for a debit,
 * the available funds less the amount. A failing read is the negative margin above the failure's code. Where earlier operations
 * are undecided, the margin is the bound that settles the check.
 */
public final class LegRead {
    /** The check depends on undecided operations. */
    public static final long UNSETTLED = Long.MIN_VALUE;

    /** The read of a check that passes and has no minimum, such as a credit or an unclaimed id. */
    public static final long PASSED = 0;

    /** The read of a resolution's leg whose hold is not open. */
    public static final long HOLD_NOT_OPEN = encodeFailure(Outcome.HOLD_NOT_OPEN);

    private static final int CODE_BITS = Outcome.CODE_BITS;

    /** Margins saturate at this many bits, so that a read fits in an int, and a passing one in a varint of 4 bytes. */
    private static final int MARGIN_BITS = 23;

    private LegRead() {}

    /** Returns the read of a check that fails whatever the balance. */
    public static long encodeFailure(int code) {
        return -1L << CODE_BITS | code;
    }

    public static boolean isFailure(long read) {
        return read < 0 && read != UNSETTLED;
    }

    public static int getCode(long read) {
        return (int) read & Outcome.CODE_MASK;
    }

    /** Returns the read of a check that passes by unsignedMargin. */
    public static long encodeMargin(long unsignedMargin) {
        return saturate(unsignedMargin);
    }

    /** Returns the read of a leg of amount that passes at lowestBalance. */
    public static long encodePassingLeg(long lowestBalance, long overdraftLimit, long amount) {
        return encodeMargin(lowestBalance + amount + overdraftLimit) & amount >> 63;
    }

    /** Checks that a balance in [low, high] lies in [minimum, maximum]; an empty interval always fails. */
    public static long evaluate(long low, long high, long minimum, long maximum, int code) {
        if (low >= minimum && high <= maximum) {
            // The mask gives PASSED if there is no minimum; a branch between debits and credits is unpredictable.
            // Only the lowest set bit of Long.MIN_VALUE is the sign bit.
            return encodeMargin(low - minimum) & ~(Long.lowestOneBit(minimum) >> 63);
        }
        if (high < minimum) {
            return -saturate(minimum - high) << CODE_BITS | code;
        }
        return low > maximum || minimum > maximum ? encodeFailure(code) : UNSETTLED;
    }

    private static long saturate(long unsignedMargin) {
        return (unsignedMargin | -(unsignedMargin >>> MARGIN_BITS) >> 63) & ((1 << MARGIN_BITS) - 1);
    }
}
