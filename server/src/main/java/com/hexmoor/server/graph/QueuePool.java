package com.hexmoor.server.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/**
 * The queues and entries of one worker's accounts, recycled. One thread uses it at a time. Outside the pool, an entry
 * is named by a positive handle: its id above the pool's index in the graph.
 */
public final class QueuePool {
    /** What the owner of the accounts does when their queues change. A worker may call it. */
    public interface Owner {
        /** The last entry is gone; the owner may release queue. */
        void onEmpty(AccountQueue queue);

        /** A close of queue's account has committed. */
        void onClosed(AccountQueue queue, long overdraftLimit);

        /** The queues of the first count accounts may be about to become empty. The owner may overwrite accounts. */
        default void prefetchAccounts(long[] accounts, int count) {}
    }

    private static final int PREFETCH_RUN = 128;

    final boolean exactOnly;
    final Owner owner;
    final IntArrayList dirtyIds = new IntArrayList();
    final List<QueueTracker> trackers = new ArrayList<>();

    /** The entries that {@link #resolveDecidedEntries} will resolve: the id if committed, or else its complement. */
    final IntArrayList decidedIds = new IntArrayList();

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    // Set by the graph.
    int index;
    int indexBits;

    private final IdAllocator queueIds = new IdAllocator();
    private final IdAllocator entryIds = new IdAllocator();
    private final long[] prefetchAccounts = new long[PREFETCH_RUN];
    private AccountQueue[] queues = {};
    private Entry[] entries = {new Entry(IdAllocator.NONE)};

    public QueuePool(Scheduling scheduling, Owner owner) {
        this.exactOnly = scheduling == Scheduling.LOCKS;
        this.owner = owner;
    }

    public AccountQueue getQueue(int id) {
        return queues[id];
    }

    /** Returns an empty queue. Its id is never 0, so that an account's tag can mean "no queue". */
    public AccountQueue takeQueue(long account, long balance) {
        int id = queueIds.allocateId();
        if (id >= queues.length) {
            queues = RecordArrays.growToInclude(queues, id, added -> new AccountQueue(this, added));
        }
        AccountQueue queue = queues[id];
        queue.reset(account, balance);
        return queue;
    }

    /** Recycles an empty queue. */
    public void releaseQueue(AccountQueue queue) {
        queueIds.releaseId(queue.id);
    }

    /**
     * Evaluates a check as if undecided debits and credits of the given total magnitudes followed the account's queue,
     * or followed balance if queueId is 0. A magnitude of Long.MAX_VALUE stands for any larger one.
     */
    public long evaluateWidened(
            int queueId, long balance, long debits, long credits, long minimum, long maximum, int code) {
        var widenedBounds = new Bounds();
        if (queueId == IdAllocator.NONE) {
            widenedBounds.reset(balance);
        } else if (queues[queueId].hasUndecidedClose()) {
            return LegRead.UNSETTLED;
        } else {
            widenedBounds.copyFrom(queues[queueId]);
        }
        widenedBounds.addUndecided(-debits);
        widenedBounds.addUndecided(credits);
        return widenedBounds.evaluate(minimum, maximum, code, exactOnly);
    }

    public void visitQueues(Consumer<AccountQueue> visitor) {
        for (AccountQueue queue : queues) {
            if (!queue.isEmpty()) {
                visitor.accept(queue);
            }
        }
    }

    Entry getEntry(int id) {
        return entries[id];
    }

    int getHandle(Entry entry) {
        return entry.id << indexBits | index;
    }

    Entry takeEntry() {
        int id = entryIds.allocateId();
        if (id >= entries.length) {
            entries = RecordArrays.growToInclude(entries, id, Entry::new);
        }
        return entries[id];
    }

    void releaseEntry(Entry entry) {
        entryIds.releaseId(entry.id);
    }

    /** Touches only this pool and its owner, so pools may run it concurrently. */
    void resolveDecidedEntries() {
        for (int start = 0; start < decidedIds.size(); start += PREFETCH_RUN) {
            int count = Math.min(decidedIds.size() - start, PREFETCH_RUN);
            long sum = 0;
            // This short loop overlaps the cache misses of entries and queues, and the owner's those of accounts.
            for (int item = 0; item < count; item++) {
                Entry entry = getDecidedEntry(start + item);
                AccountQueue queue = queues[entry.queueId];
                prefetchAccounts[item] = queue.account;
                sum += entries[entry.nextId].delta + queue.entryCount;
            }
            prefetchSum += sum;
            owner.prefetchAccounts(prefetchAccounts, count);
            for (int item = start; item < start + count; item++) {
                resolveEntry(getDecidedEntry(item), decidedIds.getInt(item) > 0);
            }
        }
        decidedIds.clear();
    }

    void markDirty(AccountQueue queue) {
        if (!queue.dirty) {
            queue.dirty = true;
            dirtyIds.addInt(queue.id);
        }
    }

    private Entry getDecidedEntry(int item) {
        int decidedId = decidedIds.getInt(item);
        return entries[decidedId < 0 ? ~decidedId : decidedId];
    }

    private void resolveEntry(Entry entry, boolean committed) {
        AccountQueue queue = queues[entry.queueId];
        queue.resolve(entry, committed);
        if (queue.needsAdvance()) {
            markDirty(queue);
        } else if (queue.isEmpty() && !queue.dirty) {
            owner.onEmpty(queue);
        }
    }
}
