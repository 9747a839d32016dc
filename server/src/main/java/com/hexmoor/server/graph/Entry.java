package com.hexmoor.server.graph;

import org.jspecify.annotations.Nullable;

/**
 * One undecided leg, condition or update in an account's queue, or a balance read that waits behind those.
 */
public final class Entry {
    /** The code of an entry whose check is settled, or that has none. */
    public static final int SETTLED = 0;

    /** The fields that only a close or a balance read uses. */
    static final class Detail {
        /** The account's limit and state as of the entry. */
        long overdraftLimit;

        int state;

        @Nullable
        BalanceObserver observer;

        long token;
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

    /** The check: the balance before the entry must lie in [minimum, maximum], or it fails with the code. */
    long minimum;

    long maximum;

    byte code;
    byte rank;

    /** Whether the operation closes the account, so that later entries cannot know the account's state. */
    boolean closes;

    boolean isBalanceRead;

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

    long getMinimum() {
        return code == SETTLED ? Long.MIN_VALUE : minimum;
    }

    long getMaximum() {
        return code == SETTLED ? Long.MAX_VALUE : maximum;
    }

    void setCheck(int failureCode, long minimum, long maximum) {
        code = (byte) failureCode;
        this.minimum = minimum;
        this.maximum = maximum;
    }
}
