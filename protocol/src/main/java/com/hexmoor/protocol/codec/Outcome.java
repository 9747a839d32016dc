package com.hexmoor.protocol.codec;

/**
 * The final outcome of a sequenced operation, packed into the low 14 bits of an int: the code (bits 0-3), the index of
 * the failing leg or condition (4-10), which of the two it is (11-12) and the duplicate flag (13).
 */
public final class Outcome {
    public static final int UNDECIDED = 0;
    public static final int COMMITTED = 1;
    public static final int ID_CONFLICT = 2;
    public static final int EXPIRED = 3;
    public static final int ACCOUNT_NOT_FOUND = 4;
    public static final int ACCOUNT_FROZEN = 5;
    public static final int ACCOUNT_CLOSED = 6;
    public static final int INSUFFICIENT_FUNDS = 7;
    public static final int BALANCE_OVERFLOW = 8;
    public static final int CONDITION_FAILED = 9;
    /** The account was already opened with other values. */
    public static final int ACCOUNT_EXISTS = 10;
    /** An update tried to close an account whose balance is not zero. */
    public static final int BALANCE_NOT_ZERO = 11;

    public static final int CODE_BITS = 4;
    public static final int TOTAL_BITS = 14;

    private static final int LEG = 1 << 11;
    private static final int CONDITION = 1 << 12;
    private static final int DUPLICATE = 1 << 13;

    /** What a history stores for an operation that equals an earlier one; see {@link #resolveRepeat}. No client sees it. */
    public static final int REPEAT = DUPLICATE | UNDECIDED;

    private Outcome() {}

    /** Returns a repeat's outcome. The ledger on which the original conflicted sees a conflict again, so all agree on that. */
    public static int resolveRepeat(int originalOutcome) {
        return originalOutcome == ID_CONFLICT ? ID_CONFLICT : markDuplicate(originalOutcome);
    }

    /** Returns the outcome of an operation whose id, or whose account number if it opens one, had other content before. */
    public static int getConflict(boolean opensAccount) {
        return opensAccount ? ACCOUNT_EXISTS : ID_CONFLICT;
    }

    /** Returns whether outcome proves that no earlier operation had claimed the id on any participant. */
    public static boolean isFirstUse(int outcome) {
        return outcome != UNDECIDED && outcome != ID_CONFLICT && outcome != ACCOUNT_EXISTS && !isDuplicate(outcome);
    }

    public static int encodeLegFailure(int code, int legIndex) {
        return code | legIndex << 4 | LEG;
    }

    public static int encodeConditionFailure(int code, int conditionIndex) {
        return code | conditionIndex << 4 | CONDITION;
    }

    /** Returns the outcome of a repeat of the operation that had originalOutcome. */
    public static int markDuplicate(int originalOutcome) {
        return originalOutcome | DUPLICATE;
    }

    public static int getCode(int outcome) {
        return outcome & ((1 << CODE_BITS) - 1);
    }

    /** Returns the failing leg's index, or -1. */
    public static int getLegIndex(int outcome) {
        return (outcome & LEG) == 0 ? -1 : outcome >> 4 & 0x7F;
    }

    /** Returns the failing condition's index, or -1. */
    public static int getConditionIndex(int outcome) {
        return (outcome & CONDITION) == 0 ? -1 : outcome >> 4 & 0x7F;
    }

    public static boolean isDuplicate(int outcome) {
        return (outcome & DUPLICATE) != 0;
    }
}
