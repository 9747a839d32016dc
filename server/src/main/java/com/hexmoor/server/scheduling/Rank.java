package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;

/**
 * Numbers an operation's checks in the order in which serial execution makes them.
 *
 * <p>A wide transfer's legs after the first 64, and its conditions, have <i>local</i> ranks, whose reads never leave the replica. A
 * {@link ReadSet} has no bit for them. It waits for ACCOUNT instead, until the replica has settled all that can affect the outcome.
 */
public final class Rank {
    /** Ranks below this one are the id checks of the participating ledgers. */
    public static final int EXPIRY = Operation.MAX_PARTICIPANTS;

    public static final int FIRST_LEG = EXPIRY + 1;
    public static final int FIRST_CONDITION = FIRST_LEG + Operation.MAX_LEGS;

    /** The only check of an operation that opens or updates an account. */
    public static final int ACCOUNT = FIRST_CONDITION + Operation.MAX_CONDITIONS;

    /** Not a check: its read is the operation's shape, for a relay that has not decoded the operation. */
    public static final int SHAPE = 127;

    static final int FIRST_LOCAL = SHAPE + 1;
    private static final int FIRST_LOCAL_CONDITION = FIRST_LOCAL + Operation.MAX_WIDE_LEGS - Operation.MAX_LEGS;

    private Rank() {}

    public static int getLegRank(int leg) {
        return leg < Operation.MAX_LEGS ? FIRST_LEG + leg : FIRST_LOCAL + leg - Operation.MAX_LEGS;
    }

    public static int getConditionRank(int condition, boolean isWide) {
        return (isWide ? FIRST_LOCAL_CONDITION : FIRST_CONDITION) + condition;
    }

    /** Returns the rank that stands for the check at rank in a read set, a chain or a passed leg. */
    static int getSharedRank(int rank) {
        return rank < FIRST_LOCAL ? rank : ACCOUNT;
    }

    /** Returns the outcome of an operation whose first failure is at rank, with code. */
    static int encodeOutcome(int rank, int code) {
        if (rank >= FIRST_LOCAL) {
            return rank < FIRST_LOCAL_CONDITION
                    ? Outcome.encodeLegFailure(code, rank - FIRST_LOCAL + Operation.MAX_LEGS)
                    : Outcome.encodeConditionFailure(code, rank - FIRST_LOCAL_CONDITION);
        }
        if (rank < FIRST_LEG || rank >= ACCOUNT) {
            return Outcome.encodeFailure(code);
        }
        return rank < FIRST_CONDITION
                ? Outcome.encodeLegFailure(code, rank - FIRST_LEG)
                : Outcome.encodeConditionFailure(code, rank - FIRST_CONDITION);
    }

    static boolean isWide(int shape) {
        return OperationCodec.getLegCount(shape) > Operation.MAX_LEGS;
    }

    /** Returns the rank of the operation's own leg or condition that outcome names as failed, or -1. */
    public static int findFailedRank(int outcome) {
        if (Outcome.isDuplicate(outcome)) {
            // The failed check is the original's. Histories of format version 1 store such outcomes.
            return -1;
        }
        int legIndex = Outcome.getLegIndex(outcome);
        int conditionIndex = Outcome.getConditionIndex(outcome);
        return legIndex >= 0 ? getLegRank(legIndex) : conditionIndex >= 0 ? FIRST_CONDITION + conditionIndex : -1;
    }

    /** Returns the rank of the check that rejection names. All id checks fail with one code, and count as rank 0. */
    static int getFailedRank(int rejection) {
        int namedRank = findFailedRank(rejection);
        if (namedRank >= 0) {
            return namedRank;
        }
        return switch (rejection) {
            case Outcome.ID_CONFLICT -> 0;
            case Outcome.EXPIRED -> EXPIRY;
            default -> ACCOUNT;
        };
    }

    /** Returns the ranks below 64, as a bit set, of the id checks and legs whose indexes are in the given bit sets. */
    public static long getLowMask(int participants, long legs) {
        return Integer.toUnsignedLong(participants) | legs << FIRST_LEG;
    }

    /** Like {@link #getLowMask}, for the ranks from 64 on. */
    public static long getHighMask(long legs, int conditions) {
        return legs >>> (Long.SIZE - FIRST_LEG) | (long) conditions << (FIRST_CONDITION - Long.SIZE);
    }

    /** Returns the ranks below 64 of all checks of an operation; see {@link OperationCodec#getShape}. */
    public static long getLowMaskOfShape(int shape) {
        return getLowMask((int) ((1L << OperationCodec.getParticipantCount(shape)) - 1), getAllLegs(shape));
    }

    public static long getHighMaskOfShape(int shape) {
        return getHighMask(getAllLegs(shape), (1 << OperationCodec.getConditionCount(shape)) - 1)
                | (OperationCodec.checksBalances(shape) && !isWide(shape) ? 0 : 1L << (ACCOUNT - Long.SIZE));
    }

    private static long getAllLegs(int shape) {
        int legCount = OperationCodec.getLegCount(shape);
        return legCount >= Operation.MAX_LEGS ? -1 : (1L << legCount) - 1;
    }
}
