package com.hexmoor.server.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/** The queues and entries of one worker's accounts, recycled. One thread uses it at a time. */
public final class QueuePool {
    /** What the owner of the accounts does when their queues change. */
    public interface Owner {
        /** The last entry is gone; the owner may release queue. */
        void onEmpty(AccountQueue queue);

        /** The close that entry stands for has committed. */
        void onClosed(AccountQueue queue, Entry entry);
    }

    final boolean exactOnly;
    final Owner owner;
    final IntArrayList dirtyIds = new IntArrayList();

    /** The queues that have, or recently had, unsettled checks. */
    final List<AccountQueue> trackedQueues = new ArrayList<>();

    private final IntArrayList freeIds = new IntArrayList();
    private final ArrayList<Entry> freeEntries = new ArrayList<>();
    private AccountQueue[] queues = new AccountQueue[16];

    /** Id 0 is never used, so that an account's tag can mean "no queue". */
    private int idLimit = 1;

    public QueuePool(Scheduling scheduling, Owner owner) {
        this.exactOnly = scheduling == Scheduling.LOCKS;
        this.owner = owner;
    }

    public AccountQueue getQueue(int id) {
        return queues[id];
    }

    public AccountQueue takeQueue(long account, long balance) {
        if (freeIds.isEmpty()) {
            if (idLimit == queues.length) {
                queues = Arrays.copyOf(queues, idLimit * 2);
            }
            queues[idLimit] = new AccountQueue(this, idLimit);
            freeIds.addInt(idLimit++);
        }
        AccountQueue queue = queues[freeIds.popInt()];
        queue.reset(account, balance);
        return queue;
    }

    /** Recycles an empty queue. */
    public void releaseQueue(AccountQueue queue) {
        freeIds.addInt(queue.id);
    }

    /** Commits an entry that has no decision yet, on the owning worker's thread. */
    public void commit(Entry entry) {
        AccountQueue queue = entry.getQueue();
        queue.resolve(entry, true);
        if (queue.isEmpty() && !queue.chained && !queue.dirty) {
            owner.onEmpty(queue);
        } else if (queue.needsAdvance()) {
            markDirty(queue);
        }
    }

    public void visitQueues(Consumer<AccountQueue> visitor) {
        for (int id = 1; id < idLimit; id++) {
            if (!queues[id].isEmpty()) {
                visitor.accept(queues[id]);
            }
        }
    }

    Entry takeEntry() {
        return freeEntries.isEmpty() ? new Entry(this) : freeEntries.removeLast();
    }

    void releaseEntry(Entry entry) {
        entry.decision = null;
        entry.nextOfDecision = null;
        freeEntries.add(entry);
    }

    void markDirty(AccountQueue queue) {
        if (!queue.dirty) {
            queue.dirty = true;
            dirtyIds.addInt(queue.id);
        }
    }

    void track(AccountQueue queue) {
        if (!queue.tracked) {
            queue.tracked = true;
            trackedQueues.add(queue);
        }
    }
}
