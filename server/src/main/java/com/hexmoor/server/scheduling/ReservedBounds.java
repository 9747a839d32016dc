package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of an account's held plus incoming just before one check, and the rule that makes the check an interval on the available
 * amount. A check's maximum applies to available plus reserved, and a hold's leg must also keep reserved within its limit.
 */
public final class ReservedBounds extends Bounds {
    /** What the check's leg adds to the reserved amount; 0 unless it is a hold's. */
    final long addedAmount;

    // The result of narrowCheck.
    public long minimum;
    public long maximum;
    public int code;

    /** Creates the bounds after queue, which may be null. decidedAmount omits the queue's entries. */
    public ReservedBounds(@Nullable AccountQueue queue, long decidedAmount, long addedAmount) {
        this.addedAmount = addedAmount;
        if (queue != null && queue.holds != null) {
            copyFrom(queue.holds.undecidedChanges);
        }
        addCommitted(decidedAmount);
    }

    /**
     * Sets this object's check to the given one at the highest possible reserved amount. Returns true if that is the check at every possible
     * amount. Otherwise only a pass is final.
     */
    public boolean narrowCheck(long checkMinimum, long checkMaximum, int checkCode) {
        setCheck(checkMinimum, checkMaximum, checkCode);
        if (checkMinimum > checkMaximum) {
            return true;
        }
        long highest = isInterval() ? Math.min(getHigh(), Effects.MAX_RESERVED_AMOUNT) : Effects.MAX_RESERVED_AMOUNT;
        if (highest + addedAmount > Effects.MAX_RESERVED_AMOUNT) {
            setCheck(1, 0, Outcome.BALANCE_OVERFLOW);
        } else if (checkMaximum == Long.MAX_VALUE) {
            return true;
        } else if (checkMaximum < Long.MIN_VALUE + highest) {
            setCheck(1, 0, checkCode);
        } else {
            maximum -= highest;
        }
        return isInterval() && getLow() == getHigh();
    }

    /** Returns whether no check differs from that of an account without holds. */
    public boolean isZero() {
        return addedAmount == 0 && isInterval() && getLow() == 0 && getHigh() == 0;
    }

    private void setCheck(long newMinimum, long newMaximum, int newCode) {
        minimum = newMinimum;
        maximum = newMaximum;
        code = newCode;
    }
}
