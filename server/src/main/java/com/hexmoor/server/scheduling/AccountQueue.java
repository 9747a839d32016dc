package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.AccountRecord;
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

    /**
     * Follows the tail and precedes the head. Its delta is the committed amounts after the last entry; in an empty queue,
     * the exact balance.
     */
    final Entry sentinel = new Entry(NONE, this);

    // The account's record in PendingSums, and its number of unordered legs.
    int tag;
    int unorderedCount;

    /** By how much the balance with all undecided amounts exceeds the one that the pool's owner has stored. */
    long unstoredAmount;

    int entryCount;
    private int observerCount;
    /** The observers that are not captures. */
    private int clientReadCount;

    private boolean hasOnlyClientReads;
    boolean dirty;

    @Nullable
    QueueTracker tracker;

    /** Null until an entry changes or depends on a hold. */
    @Nullable
    QueuedHolds holds;

    /** The evicted entries, which precede all others. The bounds include them. */
    @Nullable
    EvictedSums evicted;

    AccountQueue(QueuePool pool, int id) {
        this.pool = pool;
        this.id = id;
    }

    void reset(long newAccount, long balance) {
        account = newAccount;
        if (holds != null) {
            holds = null;
        }
        if (evicted != null) {
            evicted = null;
        }
        unorderedCount = 0;
        sentinel.delta = balance;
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
        return entryCount == 0;
    }

    /** Returns the balance of an empty queue, without its undecided unordered legs. */
    public long getBalance() {
        return sentinel.delta;
    }

    /** Returns the balance without the undecided entries and unordered legs. It visits every entry. */
    public long sumCommittedAmounts() {
        long sum = sentinel.delta;
        for (Entry entry = sentinel.next; !entry.isSentinel(); entry = entry.next) {
            sum += entry.delta;
        }
        return sum;
    }

    public int getObserverCount() {
        return observerCount;
    }

    /** Returns whether cancelling the clients' balance reads would free the queue. */
    boolean hasOnlyClientReads() {
        return hasOnlyClientReads;
    }

    public boolean hasUndecidedUpdate() {
        return (tracker != null && tracker.updateCount > 0) || hasEvictedBarrier();
    }

    /** Returns whether every check here follows an evicted update, or a check that has yet to read the terms. */
    boolean hasEvictedBarrier() {
        return evicted != null && evicted.barrierCount > 0;
    }

    long getEvictedGain() {
        return evicted == null ? 0 : evicted.lowerBoundGain;
    }

    /** Sets the evicted entries to sums, after some of the previous ones have committed with these totals. */
    public void replaceEvicted(EvictedSums sums, long committedAmount, long committedReservedChange) {
        EvictedSums previous = evicted == null ? new EvictedSums() : evicted;
        evicted = sums.entryCount == 0 ? null : sums;
        replaceAmounts(previous.available, sums.available, committedAmount);
        sentinel.next.delta += committedAmount;
        addUnstoredAmount(committedAmount);
        if (tracker != null) {
            tracker.onEvictedReplaced(previous.available, sums.available, committedAmount);
        }
        getOrCreateHolds().replaceEvicted(previous.reserved, sums.reserved, committedReservedChange);
        if (previous.barrierCount > 0) {
            bindFirstEntries();
        }
        pool.markDirty(this);
    }

    /** Binds the entries through the first update, unless an evicted one precedes them. */
    void bindFirstEntries() {
        if (!hasEvictedBarrier()) {
            bindEntriesAfter(sentinel);
        }
    }

    /** Like {@link #evaluate(long, long, int)}, with the lower bound that a rescan would find. That may be outdated, so it settles no check. */
    public long estimateRead(long minimum, long maximum, int code) {
        boolean hasRescanGain = tracker != null && tracker.hasCursor() && tracker.hasLowerBoundGain;
        if ((!hasRescanGain && (getEvictedGain() == 0 || !isInterval())) || hasUndecidedUpdate() || pool.exactOnly) {
            return evaluate(minimum, maximum, code);
        }
        long gain = hasRescanGain ? requireNonNull(tracker).lowerBoundGain : getEvictedGain();
        return LegRead.evaluate(getLow() + gain, isInterval() ? getHigh() : Long.MAX_VALUE, minimum, maximum, code);
    }

    /** Evaluates a check as of the end of the queue. */
    public long evaluate(long minimum, long maximum, int code) {
        return hasUndecidedUpdate() ? LegRead.UNSETTLED : evaluate(minimum, maximum, code, pool.exactOnly);
    }

    /** Applies an amount that is already committed, after every entry. */
    @Override
    public void addCommitted(long amount) {
        sentinel.delta += amount;
        super.addCommitted(amount);
        addUnstoredAmount(amount);
    }

    @Override
    public void addUndecided(long amount) {
        super.addUndecided(amount);
        addUnstoredAmount(amount);
    }

    @Override
    public void decide(long amount, boolean committed) {
        super.decide(amount, committed);
        addUnstoredAmount(committed ? 0 : -amount);
    }

    /** The pool's owner passes the negative of each change that it makes to the stored balance. */
    public void addUnstoredAmount(long amount) {
        unstoredAmount += amount;
        pool.unstoredSum += amount;
    }

    /** Appends an entry and returns its handle; code is {@link Entry#SETTLED} unless the check is left to the queue. */
    public int append(long position, long amount, int rank, int code, long minimum, long maximum) {
        Entry entry = createEntry(position, amount, rank, code, minimum, maximum);
        if (entry.awaitsHold()) {
            getOrCreateHolds().getWaitingResolutions().addEntry(entry);
        }
        return linkEntry(entry);
    }

    /** Evaluates a resolution's leg as of the end of the queue. decidedRead is its read without the queue's entries. */
    public long evaluateResolution(HoldChange resolution, long decidedRead) {
        long partHash = resolution.computePartHash(account);
        for (Entry entry = sentinel.previous;
                holds != null && !entry.isSentinel() && entry.position >= resolution.holdPosition();
                entry = entry.previous) {
            HoldChange change = entry.holdChange;
            if (entry.awaitsHold() && entry.maximum == partHash) {
                return LegRead.HOLD_NOT_OPEN;
            }
            if (change != null
                    && change.holdPosition() == resolution.holdPosition()
                    && change.computePartHash(account) == partHash) {
                return change.opens() ? LegRead.UNSETTLED : LegRead.HOLD_NOT_OPEN;
            }
        }
        return decidedRead;
    }

    /** Has the next drain settle the resolution's leg with partHash, whose hold had no entry here. */
    public void settleResolution(long partHash, boolean isOpen) {
        getOrCreateHolds().getWaitingResolutions().onHoldDecided(partHash, isOpen);
        pool.markDirty(this);
    }

    /** Appends a leg that {@link #evaluateResolution} has left unsettled. */
    public int appendResolution(long position, long amount, int rank, HoldChange resolution) {
        return append(
                position, amount, rank, Outcome.HOLD_NOT_OPEN, Long.MIN_VALUE, resolution.computePartHash(account));
    }

    /** Appends a leg of checkedAmount behind an undecided update. amount is 0 if its operation cannot commit. */
    public int appendUnboundLeg(long position, long amount, int rank, long checkedAmount, boolean overridesState) {
        return append(position, amount, rank, Entry.UNBOUND, checkedAmount, overridesState ? 1 : 0);
    }

    /** Like {@link #append}, for an update to overdraftLimit and state. code is UNBOUND behind an undecided update. */
    public int appendUpdate(long position, int code, long minimum, long maximum, long overdraftLimit, int state) {
        Entry entry = createEntry(position, 0, Rank.ACCOUNT, code, minimum, maximum);
        entry.isUpdate = true;
        entry.getDetail().overdraftLimit = overdraftLimit;
        entry.getDetail().state = state;
        return linkEntry(entry);
    }

    /** Gives the entry that was appended last the change that its commit makes. */
    public void addHoldChange(HoldChange change) {
        getOrCreateHolds().addChange(sentinel.previous, change);
    }

    /** Makes the unsettled check that was appended last depend on bounds, which must precede {@link #addHoldChange}. */
    public void addReservedBounds(ReservedBounds bounds) {
        sentinel.previous.setReservedBounds(bounds);
    }

    QueuedHolds getOrCreateHolds() {
        if (holds == null) {
            holds = new QueuedHolds(this);
        }
        return holds;
    }

    /** Reports the account to observer once every present entry is decided. stored has its current terms and holds. Returns the read's handle. */
    public int observe(BalanceObserver observer, long itemId, AccountRecord stored) {
        Entry tail = sentinel.previous;
        long position = isEmpty() ? 0 : tail.position + (tail.isBalanceRead ? 0 : 1);
        Entry entry = createEntry(position, 0, Rank.ACCOUNT, Entry.SETTLED, 0, 0);
        entry.isBalanceRead = true;
        Entry.Detail detail = entry.getDetail();
        detail.observer = observer;
        detail.itemId = itemId;
        detail.overdraftLimit = stored.overdraftLimit();
        detail.state = stored.state();
        detail.held = stored.held();
        detail.incoming = stored.incoming();
        changeObserverCount(observer, 1);
        linkEntry(entry);
        pool.markDirty(this);
        return entry.id;
    }

    /** Tells no capture. */
    void removeAllReads() {
        for (Entry entry = sentinel.next, next; observerCount > 0; entry = next) {
            next = entry.next;
            BalanceObserver observer = entry.isBalanceRead ? entry.getDetail().observer : null;
            if (observer != null && observer.isCapture()) {
                removeRead(entry);
            } else if (observer != null) {
                pool.cancelRead(entry.id, observer);
            }
        }
        pool.markDirty(this);
    }

    void removeRead(Entry entry) {
        changeObserverCount(requireNonNull(entry.getDetail().observer), -1);
        entry.getDetail().observer = null;
        resolve(entry, false);
    }

    /** Returns whether a new leg may count as preceding every entry, because none of them reads the balance. */
    boolean acceptsUnorderedLegs() {
        return observerCount == 0 && (tracker == null || (!tracker.hasCursor() && !tracker.chained));
    }

    void addUnordered(long amount) {
        unorderedCount++;
        addUndecided(amount);
    }

    void resolveUnordered(long amount, boolean committed) {
        unorderedCount--;
        decide(amount, committed);
        sentinel.next.delta += committed ? amount : 0;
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
        insertBefore(sentinel.next, entry);
        unorderedCount--;
        return entry.id;
    }

    /** Removes entry, whose operation is decided, and returns it to the pool. */
    void resolve(Entry entry, boolean committed) {
        long applied = committed ? entry.amount : 0;
        decide(entry.amount, committed);
        if (holds != null) {
            entry.clearReservedBounds();
            if (entry.awaitsHold()) {
                holds.getWaitingResolutions().removeEntry(entry);
            }
            if (entry.holdChange != null) {
                holds.decideChange(entry, committed);
            }
        }
        if (tracker != null) {
            tracker.onAmountDecided(entry.position, entry.amount, committed);
            tracker.onResolve(entry, applied);
            if (entry.isUpdate && entry.getCode() != Entry.UNBOUND) {
                resolveFirstUpdate(entry, committed);
            }
        }
        Entry next = entry.next;
        next.delta += entry.delta + applied;
        next.previous = entry.previous;
        entry.previous.next = next;
        changeEntryCount(-1);
        pool.releaseEntry(entry);
    }

    /** Resolves entry at once, and returns true, if the queue has checks that may be waiting for it. */
    boolean resolveIfBlocked(Entry entry, boolean committed) {
        if (tracker == null || !tracker.hasCursor()) {
            return false;
        }
        resolve(entry, committed);
        pool.markDirty(this);
        return true;
    }

    /** Keeps only the unsettled check of an entry whose operation is certain to be rejected. */
    void abortAmount(Entry entry) {
        decide(entry.amount, false);
        requireNonNull(tracker).onAmountDecided(entry.position, entry.amount, false);
        entry.amount = 0;
        if (entry.holdChange != null) {
            getOrCreateHolds().decideChange(entry, false);
        }
    }

    /** Returns whether {@link #advance} could do anything. */
    boolean needsAdvance() {
        return (tracker != null && (tracker.hasCursor() || (tracker.chained && isEmpty()))) || canAnswerRead();
    }

    /** Answers the balance reads at the head, and settles checks from the cursor on. */
    void advance(DependencyGraph graph) {
        while (canAnswerRead()) {
            Entry entry = sentinel.next;
            Entry.Detail detail = entry.getDetail();
            requireNonNull(detail.observer)
                    .onBalance(
                            detail.itemId,
                            new AccountRecord(
                                    account,
                                    entry.delta,
                                    detail.overdraftLimit,
                                    detail.state,
                                    detail.held,
                                    detail.incoming));
            removeRead(entry);
        }
        if (tracker != null) {
            if (holds != null && holds.waitingResolutions != null) {
                holds.waitingResolutions.settleEntries(tracker, graph);
            }
            tracker.advanceCursor(graph);
        }
    }

    /** {@link #changeEntryCount} must follow. */
    private void changeObserverCount(BalanceObserver observer, int change) {
        observerCount += change;
        if (observer.isCapture()) {
            pool.captureReadCount += change;
        } else {
            clientReadCount += change;
        }
    }

    private void changeEntryCount(int change) {
        entryCount += change;
        if (hasOnlyClientReads != (clientReadCount > 0 && clientReadCount == entryCount)) {
            hasOnlyClientReads = !hasOnlyClientReads;
            pool.readQueueCount += hasOnlyClientReads ? 1 : -1;
        }
    }

    private boolean canAnswerRead() {
        return observerCount > 0 && unorderedCount == 0 && sentinel.next.isBalanceRead;
    }

    /** Applies update if it committed, and binds the entries through the next update. */
    private void resolveFirstUpdate(Entry update, boolean committed) {
        TermsStore terms = requireNonNull(pool.terms);
        if (committed) {
            terms.applyUpdate(account, update.getDetail().overdraftLimit, update.getDetail().state);
        }
        bindEntriesAfter(update);
    }

    private void bindEntriesAfter(Entry previous) {
        TermsStore terms = requireNonNull(pool.terms);
        for (Entry entry = previous.next; !entry.isSentinel(); entry = entry.next) {
            if (entry.isBalanceRead) {
                entry.getDetail().overdraftLimit = terms.getOverdraftLimit(account);
                entry.getDetail().state = terms.getState(account);
            } else if (entry.isUpdate) {
                if (entry.getCode() == Entry.UNBOUND) {
                    terms.bindUpdate(account, entry.getDetail().state, entry);
                    entry.bindReservedAmount();
                }
                return;
            } else if (entry.getCode() == Entry.UNBOUND) {
                terms.bindLeg(account, entry.minimum, entry.maximum != 0, entry);
                entry.bindReservedAmount();
            }
        }
    }

    private Entry createEntry(long position, long amount, int rank, int code, long minimum, long maximum) {
        Entry entry = pool.takeEntry(this);
        entry.position = position;
        entry.amount = amount;
        entry.rank = (short) rank;
        entry.isUpdate = false;
        entry.isBalanceRead = false;
        entry.setCheck(code, minimum, maximum);
        return entry;
    }

    /** entry takes over the committed amounts before successor. */
    private void insertBefore(Entry successor, Entry entry) {
        Entry predecessor = successor.previous;
        entry.queue = this;
        entry.previous = predecessor;
        entry.next = successor;
        entry.delta = successor.delta;
        predecessor.next = entry;
        successor.previous = entry;
        successor.delta = 0;
        changeEntryCount(1);
    }

    private int linkEntry(Entry entry) {
        insertBefore(sentinel, entry);
        if (tracker == null && (entry.getCode() != Entry.SETTLED || entry.isUpdate)) {
            tracker = new QueueTracker(this);
            pool.trackers.add(tracker);
        }
        if (tracker != null) {
            tracker.onAppend(entry);
        }
        addUndecided(entry.amount);
        return entry.id;
    }
}
