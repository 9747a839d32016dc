package com.hexmoor.protocol.codec;

/**
 * The final outcome of a sequenced operation, packed into an int. An outcome with a code below 16 and an index below 128 has
 * only the low 14 bits, which are all that released clients read. To them, a higher code is 15: an unrecognized rejection.
 *
 * <pre>
 * bits  0-3   the code, up to 15
 * bits  4-10  the low bits of the index of the failing leg or condition
 * bits 11-13  flags: the index is a leg's; it is a condition's; the operation is a duplicate
 * bits 14-21  the amount by which the code exceeds 15
 * bits 22-24  the high bits of the index
 * </pre>
 *
 * A code below 16 is also the outcome that has that code and no index. Any other needs {@link #encodeFailure}.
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

    public static final int ACCOUNT_BLOCKED = 12;

    /** No open hold has the position, the deadline and the amount that a resolution names for the leg's account. */
    public static final int HOLD_NOT_OPEN = 13;

    /** What a gateway shows in place of a rejection that would reveal the balance of a quote's approver. No history has it. */
    public static final int REASON_WITHHELD = 14;

    public static final int CODE_BITS = 8;
    public static final int CODE_MASK = (1 << CODE_BITS) - 1;
    /** The scheduler reserves the value above this one. */
    public static final int MAX_CODE = CODE_MASK - 1;

    public static final int MAX_INDEX = 1023;
    public static final int TOTAL_BITS = 25;
    public static final int TOTAL_MASK = (1 << TOTAL_BITS) - 1;

    private static final int LOW_CODE_MASK = 0xF;
    private static final int LOW_INDEX_SHIFT = 4;
    private static final int LOW_INDEX_BITS = 7;
    private static final int LOW_INDEX_MASK = (1 << LOW_INDEX_BITS) - 1;
    private static final int EXCESS_CODE_SHIFT = 14;
    private static final int HIGH_INDEX_SHIFT = EXCESS_CODE_SHIFT + CODE_BITS;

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

    /** Returns the outcome of a rejection that names no leg or condition. */
    public static int encodeFailure(int code) {
        if (code <= COMMITTED || code > MAX_CODE) {
            throw new IllegalArgumentException("code=" + code + " is outside [2, " + MAX_CODE + "]");
        }
        int lowCode = Math.min(code, LOW_CODE_MASK);
        return lowCode | (code - lowCode) << EXCESS_CODE_SHIFT;
    }

    public static int encodeLegFailure(int code, int legIndex) {
        return encodeFailure(code) | encodeIndex(legIndex) | LEG;
    }

    public static int encodeConditionFailure(int code, int conditionIndex) {
        return encodeFailure(code) | encodeIndex(conditionIndex) | CONDITION;
    }

    /** Returns the outcome of a repeat of the operation that had originalOutcome. */
    public static int markDuplicate(int originalOutcome) {
        return originalOutcome | DUPLICATE;
    }

    public static int getCode(int outcome) {
        return (outcome & LOW_CODE_MASK) + (outcome >> EXCESS_CODE_SHIFT & CODE_MASK);
    }

    /** Returns the failing leg's index, or -1. */
    public static int getLegIndex(int outcome) {
        return (outcome & LEG) == 0 ? -1 : getIndex(outcome);
    }

    /** Returns the failing condition's index, or -1. */
    public static int getConditionIndex(int outcome) {
        return (outcome & CONDITION) == 0 ? -1 : getIndex(outcome);
    }

    public static boolean isDuplicate(int outcome) {
        return (outcome & DUPLICATE) != 0;
    }

    private static int encodeIndex(int index) {
        if (index < 0 || index > MAX_INDEX) {
            throw new IllegalArgumentException("index=" + index + " is outside [0, " + MAX_INDEX + "]");
        }
        return (index & LOW_INDEX_MASK) << LOW_INDEX_SHIFT | index >> LOW_INDEX_BITS << HIGH_INDEX_SHIFT;
    }

    private static int getIndex(int outcome) {
        return (outcome >> LOW_INDEX_SHIFT & LOW_INDEX_MASK) | outcome >> HIGH_INDEX_SHIFT << LOW_INDEX_BITS;
    }
}
