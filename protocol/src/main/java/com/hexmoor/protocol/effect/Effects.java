package com.hexmoor.protocol.effect;

import java.util.function.LongConsumer;

/**
 * A mutable, reusable view of what one operation checks, and of what it changes if it commits. Execution, queries,
 * statements, admission and scopes read this, and never the operation's kind. Ledgers are named by their index.
 *
 * <p>An operation does exactly one of these: it has legs, conditions or both, on any ledgers; it opens an account; it updates
 * an account; it creates a ledger. Legs may belong to a hold, so only {@link #getBalanceChange} says what they add to a balance.
 */
public abstract class Effects {
    public static final int STATE_OPEN = 0;
    public static final int STATE_FROZEN = 1;
    public static final int STATE_CLOSED = 2;

    /** Replies use 3 for a missing account. */
    public static final int STATE_BLOCKED = 4;

    /** In an update, the value of overdraftLimit or state that leaves the field as it is. */
    public static final int UNCHANGED = -1;

    public static final long NO_EXPIRY = Long.MAX_VALUE;

    public static final long NO_ACCOUNT = -1;

    public static final int MAX_LEGS = 64;

    /** The limit for a <i>wide</i> transfer, which has more than MAX_LEGS legs and only one ledger. */
    public static final int MAX_WIDE_LEGS = 1024;

    public static final int MAX_LEG_LEDGERS = 16;
    public static final int MAX_CONDITIONS = 16;
    public static final int MAX_PARTICIPANTS = MAX_LEG_LEDGERS + MAX_CONDITIONS;
    public static final int MAX_HOLD_LEGS = 16;

    /** The limit on an account's held plus incoming. Sums of it and a few ordinary amounts cannot overflow. */
    public static final long MAX_RESERVED_AMOUNT = 1L << 61;

    /** The distinct ledgers named, in order of first appearance. Decoding and encoding both set them. */
    public int participantCount;

    public final int[] participants = new int[MAX_LEGS + MAX_CONDITIONS];

    /** With idLow, the id if the claimed key is {@link ClaimedKey#ID}. A resolution has its hold's. Otherwise both are 0. */
    public long idHigh;

    public long idLow;

    public int legCount;

    // These grow for a wide transfer.
    public int[] legLedgers = new int[MAX_LEGS];
    public long[] legAccounts = new long[MAX_LEGS];
    public long[] legAmounts = new long[MAX_LEGS];
    public int conditionCount;
    public final int[] conditionLedgers = new int[MAX_CONDITIONS];
    public final long[] conditionAccounts = new long[MAX_CONDITIONS];
    /** Long.MIN_VALUE where a condition has no minimum. */
    public final long[] conditionMinimums = new long[MAX_CONDITIONS];
    /** Long.MAX_VALUE where a condition has no maximum. */
    public final long[] conditionMaximums = new long[MAX_CONDITIONS];
    /** The operation is expired when its batch's time is at or after this many microseconds since the epoch. */
    public long expiresAtMicros = NO_EXPIRY;

    /** Whether the legs treat frozen and blocked accounts as open. */
    public boolean overridesState;

    /** The ledger that is created, or whose account is opened or updated. */
    public int ledger;

    /** The account that is opened or updated, with the values below. */
    public long account;

    public long openingBalance;
    public long overdraftLimit;
    public int state;

    /** The deadline of the hold that is reserved or resolved, in microseconds since the epoch. */
    public long holdUntilMicros;
    /** The position of the hold that is resolved. */
    public long holdPosition;
    /** The amount that a partial post of a two-leg hold moves. It is 0 in every other resolution. */
    public long partialAmount;

    public abstract ClaimedKey getClaimedKey();

    public abstract HoldEffect getHoldEffect();

    public final boolean isWide() {
        return legCount > MAX_LEGS;
    }

    public final boolean resolvesHold() {
        return getClaimedKey() == ClaimedKey.HOLD;
    }

    /** Returns the batch time, in microseconds, from which the operation is rejected as expired. */
    public final long getDeadlineMicros() {
        return getHoldEffect() == HoldEffect.RESERVE ? Math.min(expiresAtMicros, holdUntilMicros) : expiresAtMicros;
    }

    /** Returns whether a commit adds the legs to the balances, so that they appear in statements. */
    public final boolean changesBalances() {
        return legCount > 0 && (getHoldEffect() == HoldEffect.NONE || getHoldEffect() == HoldEffect.POST);
    }

    /** Returns what a commit of leg adds to its account's balance. */
    public final long getBalanceChange(int leg) {
        return switch (getHoldEffect()) {
            case NONE -> legAmounts[leg];
            case POST -> partialAmount == 0 ? legAmounts[leg] : Long.signum(legAmounts[leg]) * partialAmount;
            case RESERVE, RELEASE -> 0;
        };
    }

    /** Returns what a commit of leg adds to its account's available amount. */
    public final long getAvailableChange(int leg) {
        return getBalanceChange(leg) - getHeldChange(leg);
    }

    /** Returns what a commit of leg adds to its account's held amount. */
    public final long getHeldChange(int leg) {
        return getHoldEffect() != HoldEffect.NONE && sumAccountLegs(leg) < 0 ? -getHoldSign() * legAmounts[leg] : 0;
    }

    /** Returns what a commit of leg adds to its account's incoming amount. */
    public final long getIncomingChange(int leg) {
        return getHoldEffect() != HoldEffect.NONE && sumAccountLegs(leg) > 0 ? getHoldSign() * legAmounts[leg] : 0;
    }

    /** Returns the net amount of all legs on the account of leg. */
    public final long sumAccountLegs(int leg) {
        long sum = 0;
        for (int other = 0; other < legCount; other++) {
            sum += isSameAccount(leg, other) ? legAmounts[other] : 0;
        }
        return sum;
    }

    /** Returns whether no earlier leg is on the account of leg. */
    public final boolean isFirstLegOfAccount(int leg) {
        for (int earlier = 0; earlier < leg; earlier++) {
            if (isSameAccount(leg, earlier)) {
                return false;
            }
        }
        return true;
    }

    private boolean isSameAccount(int leg, int other) {
        return legLedgers[leg] == legLedgers[other] && legAccounts[leg] == legAccounts[other];
    }

    private long getHoldSign() {
        return getHoldEffect() == HoldEffect.RESERVE ? 1 : -1;
    }

    public final boolean checksBalances() {
        return legCount + conditionCount > 0;
    }

    /** Returns whether a commit creates account, with openingBalance, overdraftLimit and state. */
    public final boolean opensAccount() {
        return getClaimedKey() == ClaimedKey.ACCOUNT;
    }

    /** Returns whether a commit sets the overdraftLimit and state of account, unless they are UNCHANGED. */
    public abstract boolean updatesAccount();

    /** Returns whether account is opened or updated. */
    public final boolean administersAccount() {
        return opensAccount() || updatesAccount();
    }

    public final boolean createsLedger() {
        return getClaimedKey() == ClaimedKey.LEDGER;
    }

    /** Returns the account from which all debits on legLedger come, or NO_ACCOUNT if there is none or several. */
    public final long findSolePayer(int legLedger) {
        long payer = NO_ACCOUNT;
        for (int leg = 0; leg < legCount; leg++) {
            if (legLedgers[leg] == legLedger && legAmounts[leg] < 0) {
                if (payer != NO_ACCOUNT && payer != legAccounts[leg]) {
                    return NO_ACCOUNT;
                }
                payer = legAccounts[leg];
            }
        }
        return payer;
    }

    /** Passes consumer each account of accountLedger that has a leg, or is opened or updated. An account may repeat. */
    public final void forEachChangedAccount(int accountLedger, LongConsumer consumer) {
        if (administersAccount() && ledger == accountLedger) {
            consumer.accept(account);
        }
        for (int leg = 0; leg < legCount; leg++) {
            if (legLedgers[leg] == accountLedger) {
                consumer.accept(legAccounts[leg]);
            }
        }
    }

    public final boolean hasLegOn(int legLedger) {
        for (int leg = 0; leg < legCount; leg++) {
            if (legLedgers[leg] == legLedger) {
                return true;
            }
        }
        return false;
    }

    /** Returns the index of participantLedger in participants, or -1. */
    public final int findParticipant(int participantLedger) {
        for (int index = 0; index < participantCount; index++) {
            if (participants[index] == participantLedger) {
                return index;
            }
        }
        return -1;
    }

    /** Recomputes participants. */
    public void collectParticipants() {
        participantCount = 0;
        if (administersAccount() || createsLedger()) {
            addParticipant(ledger);
            return;
        }
        for (int index = 0; index < legCount; index++) {
            // A ledger's legs are usually adjacent.
            if (index == 0 || legLedgers[index] != legLedgers[index - 1]) {
                addParticipant(legLedgers[index]);
            }
        }
        for (int index = 0; index < conditionCount; index++) {
            addParticipant(conditionLedgers[index]);
        }
    }

    private void addParticipant(int participantLedger) {
        if (findParticipant(participantLedger) < 0) {
            participants[participantCount++] = participantLedger;
        }
    }
}
