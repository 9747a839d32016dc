package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One undecided leg, condition or update in an account's queue, or a balance read that waits behind those.
 */
public final class Entry {
    /** The code of an entry whose check is settled, or that has none. */
    public static final int SETTLED = 0;

    /** The code of a leg or an update behind an undecided update; see {@link TermsStore}. */
    public static final int UNBOUND = Outcome.MAX_CODE + 1;

    /** The fields that only an update or a balance read uses. */
    static final class Detail {
        /** An update's new limit and state, or those that a balance read reports. */
        long overdraftLimit;

        int state;

        /** What a balance read reports. */
        long held;

        long incoming;

        @Nullable
        BalanceObserver observer;

        long itemId;
    }

    final int id;
    AccountQueue queue;

    // A queue is a circular list through its sentinel.
    Entry previous = this;
    Entry next = this;

    /** Set when the entry is attached to its decision. */
    @Nullable
    Decision decision;

    @Nullable
    Entry nextInDecision;

    /** The operation's position; for a balance read, a value that separates earlier operations from later ones. */
    long position;

    /** The amount that the operation adds to the balance if it commits. */
    long amount;

    /** The committed amounts between the previous entry and this one; for the head, the exact balance before it. */
    long delta;

    /** The check: the balance before the entry must lie in [minimum, maximum], or it fails with the code. An unbound leg keeps its amount in minimum, which an early release leaves intact, and in maximum 1 if it overrides the state. */
    long minimum;

    long maximum;

    private byte code;
    short rank;

    /** Whether the operation may change the account's limit or state, so that later entries cannot know them. */
    boolean isUpdate;

    boolean isBalanceRead;

    /** What a commit does to the account's holds. */
    @Nullable
    HoldChange holdChange;

    /** Present while an unsettled check lacks the exact reserved amount before it. Its minimum and maximum then ignore that amount. */
    @Nullable
    ReservedBounds reservedBounds;

    private @Nullable Detail detail;

    Entry(int id, AccountQueue queue) {
        this.id = id;
        this.queue = queue;
    }

    boolean isSentinel() {
        return id == IdAllocator.NONE;
    }

    Detail getDetail() {
        if (detail == null) {
            detail = new Detail();
        }
        return detail;
    }

    int getCode() {
        return Byte.toUnsignedInt(code);
    }

    /** Returns whether this is a resolution's leg that only the outcome of its hold settles. maximum then has the hash of its part. */
    boolean awaitsHold() {
        return getCode() == Outcome.HOLD_NOT_OPEN;
    }

    void markSettled() {
        code = SETTLED;
        clearReservedBounds();
    }

    void setReservedBounds(ReservedBounds bounds) {
        reservedBounds = bounds;
        queue.getOrCreateHolds().dependentCheckCount++;
        bindReservedAmount();
    }

    /** Makes the check a plain interval, if its terms are bound and no undecided hold can change it. */
    void bindReservedAmount() {
        ReservedBounds bounds = reservedBounds;
        if (bounds != null && bounds.isZero()) {
            clearReservedBounds();
        } else if (bounds != null && getCode() != UNBOUND && bounds.narrowCheck(minimum, maximum, getCode())) {
            setCheck(bounds.code, bounds.minimum, bounds.maximum);
            clearReservedBounds();
        }
    }

    void clearReservedBounds() {
        if (reservedBounds != null) {
            reservedBounds = null;
            queue.getOrCreateHolds().dependentCheckCount--;
        }
    }

    /** Evaluates the unsettled check, given the bounds of the available amount before it. */
    long evaluateCheck(AvailableBounds bounds) {
        if (awaitsHold()) {
            return LegRead.UNSETTLED;
        }
        ReservedBounds reserved = reservedBounds;
        if (reserved == null) {
            return bounds.evaluate(minimum, maximum, getCode(), queue.pool.exactOnly);
        }
        reserved.narrowCheck(minimum, maximum, getCode());
        long read = bounds.evaluate(reserved.minimum, reserved.maximum, reserved.code, queue.pool.exactOnly);
        return read < 0 ? LegRead.UNSETTLED : read;
    }

    long getMinimum() {
        return code == SETTLED ? Long.MIN_VALUE : minimum;
    }

    long getMaximum() {
        return code == SETTLED ? Long.MAX_VALUE : maximum;
    }

    public void setCheck(int failureCode, long minimum, long maximum) {
        code = (byte) failureCode;
        this.minimum = minimum;
        this.maximum = maximum;
    }
}
