package com.hexmoor.server.graph;

import org.jspecify.annotations.Nullable;

/** One undecided leg, condition or update in an account's queue, or a balance read that waits behind those. */
public final class Entry {
    /** The code of an entry whose check is settled, or that has none. */
    public static final int SETTLED = 0;

    /** The amount that the operation adds to the balance if it commits. */
    public long amount;

    /** The check: the balance before this entry must lie in [minimum, maximum], or it fails with code. */
    public long minimum;

    public long maximum;
    public int code;
    public int rank;

    /** Whether the operation closes the account, so that later entries cannot know the account's state. */
    public boolean closes;

    /** The account's limit and state as of this entry, for a close or a balance read. */
    public long overdraftLimit;

    public int state;

    @Nullable
    BalanceObserver observer;

    long token;

    /** The committed amounts between the previous entry and this one; for the head, the exact balance before it. */
    long delta;

    long sequence;
    int queueId;

    @Nullable
    Entry previous;

    @Nullable
    Entry next;

    @Nullable
    Decision decision;

    @Nullable
    Entry nextOfDecision;

    final QueuePool pool;

    Entry(QueuePool pool) {
        this.pool = pool;
    }

    public AccountQueue getQueue() {
        return pool.getQueue(queueId);
    }

    /** Makes the check fail with failureCode whatever the balance. */
    void failWith(int failureCode) {
        minimum = 1;
        maximum = 0;
        code = failureCode;
    }
}
