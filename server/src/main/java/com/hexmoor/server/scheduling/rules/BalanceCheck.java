package com.hexmoor.server.scheduling.rules;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.Padded;

/**
 * The rules for an existing account. Each is stated as an interval that the balance before the operation must lie in, and
 * the code with which the operation fails otherwise. An instance is scratch space for one thread.
 */
public final class BalanceCheck extends Padded {
    /** Sums of a few values below this magnitude cannot overflow. */
    private static final int ORDINARY_BALANCE_BITS = 61;

    public long minimum;
    public long maximum;
    public int code;

    /**
     * Returns whether a leg on an open account passes, far from any overflow. The amount and the account's undecided amounts
     * must be small enough for {@link com.hexmoor.server.scheduling.PendingSums}.
     */
    public static boolean passesAtLowerBound(long lowestBalance, long overdraftLimit, long amount) {
        return (lowestBalance + (1L << ORDINARY_BALANCE_BITS)) >>> (ORDINARY_BALANCE_BITS + 1) == 0
                && ((lowestBalance + amount) & amount >> 63) >= -overdraftLimit;
    }

    /** Sets the check of a leg whose net amount is amount. With overridesState, a frozen or blocked account counts as open. */
    public BalanceCheck setForLeg(long overdraftLimit, int state, long amount, boolean overridesState) {
        if (state == Operation.STATE_CLOSED) {
            return setFailure(Outcome.ACCOUNT_CLOSED);
        }
        if (state == Operation.STATE_BLOCKED && !overridesState) {
            return setFailure(Outcome.ACCOUNT_BLOCKED);
        }
        return state == Operation.STATE_FROZEN && amount < 0 && !overridesState
                ? setFailure(Outcome.ACCOUNT_FROZEN)
                : setForLegOnOpenAccount(overdraftLimit, amount);
    }

    /** Selects by a mask, because debits and credits alternate at random. */
    public BalanceCheck setForLegOnOpenAccount(long overdraftLimit, long amount) {
        long debitMask = amount >> 63;
        return setInterval(
                ((-overdraftLimit - amount) & debitMask) | (Long.MIN_VALUE & ~debitMask),
                Long.MAX_VALUE - (amount & ~debitMask),
                (Outcome.INSUFFICIENT_FUNDS & (int) debitMask) | (Outcome.BALANCE_OVERFLOW & ~(int) debitMask));
    }

    /** Sets the check of an update from state to newState, which may be UNCHANGED. */
    public BalanceCheck setForUpdate(int state, int newState) {
        if (state == Operation.STATE_CLOSED) {
            return setFailure(Outcome.ACCOUNT_CLOSED);
        }
        boolean closes = newState == Operation.STATE_CLOSED;
        return setInterval(closes ? 0 : Long.MIN_VALUE, closes ? 0 : Long.MAX_VALUE, Outcome.BALANCE_NOT_ZERO);
    }

    /** A condition holds or fails whatever the account's limit and state. */
    public BalanceCheck setForCondition(long minBalance, long maxBalance) {
        return setInterval(minBalance, maxBalance, Outcome.CONDITION_FAILED);
    }

    /** No balance lies in the empty interval. */
    private BalanceCheck setFailure(int failureCode) {
        return setInterval(1, 0, failureCode);
    }

    private BalanceCheck setInterval(long newMinimum, long newMaximum, int failureCode) {
        minimum = newMinimum;
        maximum = newMaximum;
        code = failureCode;
        return this;
    }
}
