package com.hexmoor.server.graph;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The undecided entries of one account, in position order. Appending and resolving are O(1): a decided entry is folded
 * into its successor's delta, and bounds are kept only at the tail and at a cursor, the first entry that may be
 * unsettled.
 */
public final class AccountQueue {
    final int id;
    final QueuePool pool;
    long account;

    @Nullable
    Entry head;

    @Nullable
    private Entry tail;

    /** The committed amounts after the last entry; in an empty queue, the exact balance. */
    long tailDelta;

    private final Bounds tailBounds = new Bounds();

    @Nullable
    private Entry cursor;

    /** The bounds just before cursor. They never apply to a later entry. */
    private final Bounds cursorBounds = new Bounds();

    private long nextSequence;
    private long cursorSequenceAtRescan = -1;
    private boolean changedSinceRescan;
    private int closeCount;
    int entryCount;
    int unsettledCount;
    int observerCount;
    boolean dirty;
    boolean tracked;

    /** The number of consecutive rescans that found the cursor where it was. */
    int stalledRescanCount;

    // The published chain: the entries before firstUnpublished, or all entries if that is null.
    boolean chained;

    @Nullable
    Entry firstUnpublished;

    /** Cancels the published entries' amounts that were folded into the next link's delta. */
    long linkCorrection;

    int linksSinceUnsettled;

    AccountQueue(QueuePool pool, int id) {
        this.pool = pool;
        this.id = id;
    }

    void reset(long newAccount, long balance) {
        account = newAccount;
        tailDelta = balance;
        tailBounds.reset(balance);
        stalledRescanCount = 0;
    }

    public int getId() {
        return id;
    }

    public long getAccount() {
        return account;
    }

    public boolean isEmpty() {
        return head == null;
    }

    /** Returns the balance of an empty queue. */
    public long getBalance() {
        return tailDelta;
    }

    public int getObserverCount() {
        return observerCount;
    }

    public boolean hasUndecidedClose() {
        return closeCount > 0;
    }

    /** Evaluates a check as of the end of the queue. */
    public long evaluate(long minimum, long maximum, int code) {
        return closeCount > 0 ? LegRead.UNSETTLED : tailBounds.evaluate(minimum, maximum, code, pool.exactOnly);
    }

    /** Applies an amount that is already committed, after every entry. */
    public void addCommitted(long amount) {
        tailDelta += amount;
        tailBounds.addCommitted(amount);
    }

    /** Appends an entry; code is {@link Entry#SETTLED} unless the check is left to the queue. */
    public Entry append(long amount, int rank, int code, long minimum, long maximum, boolean closes) {
        Entry entry = pool.takeEntry();
        entry.amount = amount;
        entry.rank = rank;
        entry.code = code;
        entry.minimum = minimum;
        entry.maximum = maximum;
        entry.closes = closes;
        entry.queueId = id;
        entry.sequence = nextSequence++;
        entry.delta = tailDelta;
        tailDelta = 0;
        link(entry);
        if (code != Entry.SETTLED || closes) {
            unsettledCount += code != Entry.SETTLED ? 1 : 0;
            closeCount += closes ? 1 : 0;
            changedSinceRescan = true;
            pool.track(this);
            if (cursor == null) {
                cursor = entry;
                cursorBounds.copyFrom(tailBounds);
            }
        }
        tailBounds.addUndecided(amount);
        return entry;
    }

    /** Reports the account to observer once every present entry is decided; overdraftLimit and state are current. */
    public void observe(BalanceObserver observer, long token, long overdraftLimit, int state) {
        Entry entry = append(0, Rank.ACCOUNT, Entry.SETTLED, 0, 0, false);
        entry.observer = observer;
        entry.token = token;
        entry.overdraftLimit = overdraftLimit;
        entry.state = state;
        observerCount++;
        pool.markDirty(this);
    }

    /** Removes entry, whose operation is decided, and returns it to the pool. */
    void resolve(Entry entry, boolean committed) {
        long applied = committed ? entry.amount : 0;
        decideAmount(entry, committed);
        Entry next = entry.next;
        if (entry == cursor) {
            cursor = next;
            cursorBounds.addCommitted(applied + (next == null ? 0 : next.delta));
        }
        long folded = entry.delta + applied;
        if (next == null) {
            tailDelta += folded;
        } else {
            next.delta += folded;
        }
        if (entry == firstUnpublished) {
            firstUnpublished = next;
        } else if (chained && next == firstUnpublished) {
            linkCorrection -= folded;
        }
        unsettledCount -= entry.code != Entry.SETTLED ? 1 : 0;
        if (entry.closes) {
            closeCount--;
            if (committed) {
                failEntriesAfterClose(entry);
            }
        }
        if (unsettledCount == 0 && closeCount == 0) {
            cursor = null;
        }
        unlink(entry);
        pool.releaseEntry(entry);
    }

    /** Keeps only the check of an entry whose operation is certain to be rejected. */
    void abortAmount(Entry entry) {
        decideAmount(entry, false);
        entry.amount = 0;
    }

    /** Returns whether {@link #advance} could do anything, or the queue could be retired. */
    boolean needsAdvance() {
        return cursor != null || head == null || head.observer != null;
    }

    /** Answers the balance reads at the head, and settles checks from the cursor on. */
    void advance(DependencyGraph graph) {
        for (Entry entry = head; entry != null && entry.observer != null; entry = head) {
            entry.observer.onBalance(entry.token, account, entry.delta, entry.overdraftLimit, entry.state);
            entry.observer = null;
            observerCount--;
            resolve(entry, false);
        }
        Entry entry = cursor;
        while (entry != null && settle(entry, cursorBounds, graph) && !entry.closes) {
            entry = unsettledCount == 0 && closeCount == 0 ? null : step(entry, cursorBounds);
        }
        cursor = entry;
    }

    /** If the cursor has not moved since the last call, settles what the bounds allow behind it. O(entries). */
    void rescan(Bounds bounds, DependencyGraph graph) {
        Entry entry = cursor;
        boolean stalled = entry != null && entry.sequence == cursorSequenceAtRescan;
        cursorSequenceAtRescan = entry == null ? -1 : entry.sequence;
        stalledRescanCount = stalled ? stalledRescanCount + 1 : 0;
        if (!stalled || !changedSinceRescan) {
            return;
        }
        changedSinceRescan = false;
        bounds.copyFrom(cursorBounds);
        while (entry != null) {
            settle(entry, bounds, graph);
            entry = entry.closes ? null : step(entry, bounds);
        }
    }

    private boolean settle(Entry entry, Bounds bounds, DependencyGraph graph) {
        if (entry.code == Entry.SETTLED) {
            return true;
        }
        long read = bounds.evaluate(entry.minimum, entry.maximum, entry.code, pool.exactOnly);
        if (read == LegRead.UNSETTLED) {
            return false;
        }
        entry.code = Entry.SETTLED;
        unsettledCount--;
        graph.addOwnRead(requireNonNull(entry.decision), entry.rank, read);
        return true;
    }

    private static @Nullable Entry step(Entry entry, Bounds bounds) {
        bounds.addUndecided(entry.amount);
        Entry next = entry.next;
        if (next != null) {
            bounds.addCommitted(next.delta);
        }
        return next;
    }

    private void decideAmount(Entry entry, boolean committed) {
        tailBounds.decide(entry.amount, committed);
        if (cursor != null) {
            changedSinceRescan = true;
            if (entry.sequence < cursor.sequence) {
                cursorBounds.decide(entry.amount, committed);
            }
        }
    }

    /** Every later check is still unsettled, because none is evaluated behind an undecided close. */
    private static void failEntriesAfterClose(Entry close) {
        for (Entry entry = close.next; entry != null; entry = entry.next) {
            if (entry.observer != null) {
                entry.overdraftLimit = close.overdraftLimit;
                entry.state = Operation.STATE_CLOSED;
            } else if (entry.code != Entry.SETTLED && entry.code != Outcome.CONDITION_FAILED) {
                entry.failWith(Outcome.ACCOUNT_CLOSED);
            }
        }
    }

    private void link(Entry entry) {
        if (tail == null) {
            head = entry;
        } else {
            tail.next = entry;
            entry.previous = tail;
        }
        tail = entry;
        entryCount++;
        if (chained && firstUnpublished == null) {
            firstUnpublished = entry;
        }
    }

    private void unlink(Entry entry) {
        if (entry.previous == null) {
            head = entry.next;
        } else {
            entry.previous.next = entry.next;
        }
        if (entry.next == null) {
            tail = entry.previous;
        } else {
            entry.next.previous = entry.previous;
        }
        entry.previous = null;
        entry.next = null;
        entryCount--;
    }
}
