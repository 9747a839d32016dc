package com.hexmoor.server.graph;

import static com.hexmoor.server.graph.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The undecided entries of one account, in position order. Appending and resolving are O(1): a decided entry is folded
 * into its successor's delta, and bounds are kept only at the tail and at a {@link QueueTracker}'s cursor. The queue
 * inherits its tail's bounds, which keeps them in the same cache lines. They include the account's unordered legs in
 * {@link PendingSums}, which precede the head.
 */
public final class AccountQueue extends Bounds {
    final int id;
    final QueuePool pool;
    long account;
    int headId;
    private int tailId;

    /** The committed amounts after the last entry; in an empty queue, the exact balance. */
    long tailDelta;

    // The account's record in PendingSums, and its number of unordered legs.
    int tag;
    int unorderedCount;

    int entryCount;
    private int observerCount;
    boolean dirty;

    @Nullable
    QueueTracker tracker;

    AccountQueue(QueuePool pool, int id) {
        this.pool = pool;
        this.id = id;
    }

    void reset(long newAccount, long balance) {
        account = newAccount;
        unorderedCount = 0;
        tailDelta = balance;
        reset(balance);
        if (tracker != null) {
            tracker.stalledRescanCount = 0;
        }
    }

    public int getId() {
        return id;
    }

    public long getAccount() {
        return account;
    }

    public boolean isEmpty() {
        return headId == NONE;
    }

    /** Returns the balance of an empty queue, without its undecided unordered legs. */
    public long getBalance() {
        return tailDelta;
    }

    public int getObserverCount() {
        return observerCount;
    }

    public boolean hasUndecidedClose() {
        return tracker != null && tracker.closeCount > 0;
    }

    /** Evaluates a check as of the end of the queue. */
    public long evaluate(long minimum, long maximum, int code) {
        return hasUndecidedClose() ? LegRead.UNSETTLED : evaluate(minimum, maximum, code, pool.exactOnly);
    }

    /** Applies an amount that is already committed, after every entry. */
    @Override
    public void addCommitted(long amount) {
        tailDelta += amount;
        super.addCommitted(amount);
    }

    /** Appends an entry and returns its handle; code is {@link Entry#SETTLED} unless the check is left to the queue. */
    public int append(long position, long amount, int rank, int code, long minimum, long maximum) {
        return linkEntry(createEntry(position, amount, rank, code, minimum, maximum));
    }

    /** Like {@link #append}, for an update that closes the account and leaves it with overdraftLimit. */
    public int appendClose(long position, int code, long minimum, long maximum, long overdraftLimit) {
        Entry entry = createEntry(position, 0, Rank.ACCOUNT, code, minimum, maximum);
        entry.closes = true;
        entry.getDetail().overdraftLimit = overdraftLimit;
        return linkEntry(entry);
    }

    /** Reports the account to observer once every present entry is decided; overdraftLimit and state are current. */
    public void observe(BalanceObserver observer, long token, long overdraftLimit, int state) {
        Entry tail = pool.getEntry(tailId);
        long position = isEmpty() ? 0 : tail.position + (tail.isBalanceRead ? 0 : 1);
        Entry entry = createEntry(position, 0, Rank.ACCOUNT, Entry.SETTLED, 0, 0);
        entry.isBalanceRead = true;
        Entry.Detail detail = entry.getDetail();
        detail.observer = observer;
        detail.token = token;
        detail.overdraftLimit = overdraftLimit;
        detail.state = state;
        linkEntry(entry);
        observerCount++;
        pool.markDirty(this);
    }

    /** Returns whether a new leg may count as preceding every entry, because none of them reads the balance. */
    boolean acceptsUnorderedLegs() {
        return observerCount == 0 && (tracker == null || (tracker.cursorId == NONE && !tracker.chained));
    }

    void addUnordered(long amount) {
        unorderedCount++;
        addUndecided(amount);
    }

    void resolveUnordered(long amount, boolean committed) {
        unorderedCount--;
        decide(amount, committed);
        long applied = committed ? amount : 0;
        if (isEmpty()) {
            tailDelta += applied;
        } else {
            pool.getEntry(headId).delta += applied;
        }
        if (tracker != null) {
            tracker.onAmountDecided(0, amount, committed);
        }
        if (needsAdvance()) {
            pool.markDirty(this);
        }
    }

    /** Makes an unordered leg, which the bounds already include, the head. Returns its handle. */
    int prependUnordered(long position, long amount, int rank) {
        Entry entry = createEntry(position, amount, rank, Entry.SETTLED, 0, 0);
        entry.queueId = id;
        entry.previousId = NONE;
        entry.nextId = headId;
        if (isEmpty()) {
            entry.delta = tailDelta;
            tailDelta = 0;
            tailId = entry.id;
        } else {
            Entry head = pool.getEntry(headId);
            entry.delta = head.delta;
            head.delta = 0;
            head.previousId = entry.id;
        }
        headId = entry.id;
        entryCount++;
        unorderedCount--;
        return pool.getHandle(entry);
    }

    /** Removes entry, whose operation is decided, and returns it to the pool. */
    void resolve(Entry entry, boolean committed) {
        long applied = committed ? entry.amount : 0;
        decide(entry.amount, committed);
        if (tracker != null) {
            tracker.onAmountDecided(entry.position, entry.amount, committed);
            tracker.onResolve(entry, applied);
            if (entry.closes && committed) {
                applyClose(entry);
            }
        }
        if (entry.nextId == NONE) {
            tailDelta += entry.delta + applied;
            tailId = entry.previousId;
        } else {
            Entry next = pool.getEntry(entry.nextId);
            next.delta += entry.delta + applied;
            next.previousId = entry.previousId;
        }
        if (entry.previousId == NONE) {
            headId = entry.nextId;
        } else {
            pool.getEntry(entry.previousId).nextId = entry.nextId;
        }
        entryCount--;
        pool.releaseEntry(entry);
    }

    /** Keeps only the unsettled check of an entry whose operation is certain to be rejected. */
    void abortAmount(Entry entry) {
        decide(entry.amount, false);
        requireNonNull(tracker).onAmountDecided(entry.position, entry.amount, false);
        entry.amount = 0;
    }

    /** Returns whether {@link #advance} could do anything. */
    boolean needsAdvance() {
        return (tracker != null && (tracker.cursorId != NONE || (tracker.chained && isEmpty()))) || canAnswerRead();
    }

    /** Answers the balance reads at the head, and settles checks from the cursor on. */
    void advance(DependencyGraph graph) {
        while (canAnswerRead()) {
            Entry entry = pool.getEntry(headId);
            Entry.Detail detail = entry.getDetail();
            requireNonNull(detail.observer)
                    .onBalance(detail.token, account, entry.delta, detail.overdraftLimit, detail.state);
            detail.observer = null;
            observerCount--;
            resolve(entry, false);
        }
        if (tracker != null) {
            tracker.advanceCursor(graph);
        }
    }

    private boolean canAnswerRead() {
        return observerCount > 0 && unorderedCount == 0 && pool.getEntry(headId).isBalanceRead;
    }

    /** Every later check is still unsettled, because none is evaluated behind an undecided close. */
    private void applyClose(Entry close) {
        long overdraftLimit = close.getDetail().overdraftLimit;
        pool.owner.onClosed(this, overdraftLimit);
        for (int entryId = close.nextId; entryId != NONE; ) {
            Entry entry = pool.getEntry(entryId);
            if (entry.isBalanceRead) {
                entry.getDetail().overdraftLimit = overdraftLimit;
                entry.getDetail().state = Operation.STATE_CLOSED;
            } else if (entry.code != Entry.SETTLED && entry.code != Outcome.CONDITION_FAILED) {
                // No balance lies in the empty interval.
                entry.setCheck(Outcome.ACCOUNT_CLOSED, 1, 0);
            }
            entryId = entry.nextId;
        }
    }

    private Entry createEntry(long position, long amount, int rank, int code, long minimum, long maximum) {
        Entry entry = pool.takeEntry();
        entry.position = position;
        entry.amount = amount;
        entry.rank = (byte) rank;
        entry.code = Entry.SETTLED;
        entry.closes = false;
        entry.isBalanceRead = false;
        if (code != Entry.SETTLED) {
            entry.setCheck(code, minimum, maximum);
        }
        return entry;
    }

    private int linkEntry(Entry entry) {
        entry.queueId = id;
        entry.delta = tailDelta;
        entry.previousId = tailId;
        entry.nextId = NONE;
        if (tailId == NONE) {
            headId = entry.id;
        } else {
            pool.getEntry(tailId).nextId = entry.id;
        }
        tailId = entry.id;
        tailDelta = 0;
        entryCount++;
        if (tracker == null && (entry.code != Entry.SETTLED || entry.closes)) {
            tracker = new QueueTracker(this);
            pool.trackers.add(tracker);
        }
        if (tracker != null) {
            tracker.onAppend(entry);
        }
        addUndecided(entry.amount);
        return pool.getHandle(entry);
    }
}
