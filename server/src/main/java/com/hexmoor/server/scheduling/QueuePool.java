package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's queues and entries, recycled. Outside the pool, an entry is named by a positive handle, which is its id. An
 * unordered leg's handle is the complement of its account's tag.
 */
public final class QueuePool extends Padded {
    /** What the owner of the accounts does when their queues change.  */
    public interface Owner {
        /** The last entry is gone; the owner may release queue. */
        void onEmpty(AccountQueue queue);
    }

    public static final int ENTRY_BYTES = 168;

    /** Includes an entry for each of four captures: a query, the account hash, a common checkpoint and its confirmation. */
    public static final int QUEUE_BYTES = 448 + 4 * ENTRY_BYTES;

    /** The most that one waiting check or balance read adds to the heap. */
    public static final int WAITING_ENTRY_BYTES = QUEUE_BYTES + ENTRY_BYTES;

    final boolean exactOnly;
    final Owner owner;
    final IntArrayList dirtyIds = new IntArrayList();
    final List<QueueTracker> trackers = new ArrayList<>();

    /** The entries that {@link #resolveDecidedEntries} will resolve: the id if committed, or else its complement. */
    private final IntArrayList decidedIds = new IntArrayList();

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    /** The sum of {@link AccountQueue#unstoredAmount} over the queues in use, and of their undecided changes to held. */
    long unstoredSum;

    /** The entries that have a {@link HoldChange}. */
    int holdChangeCount;

    /** Null if every leg gets an entry. */
    @Nullable
    PendingSums sums;

    /** Needed only for queues that get updates. */
    @Nullable
    TermsStore terms;

    /** The operations that precede those of this pool's graph; nearly always null. */
    public @Nullable EvictedOperations evicted;

    /** The waiting reads of captures, whose entries QUEUE_BYTES has reserved. */
    int captureReadCount;

    /** The queues that hold only clients' balance reads. */
    int readQueueCount;

    private final IdAllocator queueIds = new IdAllocator();
    private final IdAllocator entryIds = new IdAllocator();
    private final long[] prefetchAccounts = new long[PendingSums.PREFETCH_RUN];
    private AccountQueue[] queues = {};
    private Entry[] entries = {};

    public QueuePool(Scheduling scheduling, Owner owner) {
        this.exactOnly = scheduling == Scheduling.LOCKS;
        this.owner = owner;
    }

    public void setTermsStore(TermsStore store) {
        terms = store;
    }

    public boolean hasHoldChanges() {
        return holdChangeCount > 0 || evicted != null;
    }

    public int getReadQueueCount() {
        return readQueueCount;
    }

    /** Returns the heap of the queues and entries in use, with the spare records that their arrays may hold. */
    long estimateBytes() {
        return (long) QUEUE_BYTES * queueIds.getUsedCount()
                + (long) ENTRY_BYTES * (entryIds.getUsedCount() - captureReadCount + holdChangeCount);
    }

    void trimSpare(long maxSpareBytes) {
        queues = RecordArrays.trimSpare(queues, queueIds, maxSpareBytes / QUEUE_BYTES);
        entries = RecordArrays.trimSpare(entries, entryIds, maxSpareBytes / ENTRY_BYTES);
        if (sums != null) {
            sums.trimSpare(maxSpareBytes);
        }
    }

    AccountQueue getQueue(int id) {
        return queues[id];
    }

    /** Returns an empty queue. */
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
        queue.addUnstoredAmount(-queue.unstoredAmount);
        queueIds.releaseId(queue.id);
    }

    /** Returns what the queues would add to the owner's balances if all undecided amounts committed, modulo 2^64. */
    public long getUnstoredSum() {
        return unstoredSum;
    }

    /** Removes the balance read with handle if it still waits for observer, and reports it with STATE_RETRY. */
    public void cancelRead(int handle, BalanceObserver observer) {
        Entry entry = handle < entries.length ? entries[handle] : null;
        if (entry != null && entry.isBalanceRead && observer.equals(entry.getDetail().observer)) {
            observer.onBalance(
                    entry.getDetail().itemId, new AccountRecord(entry.queue.account, 0, 0, ResultStream.STATE_RETRY));
            markDirty(entry.queue);
            entry.queue.removeRead(entry);
        }
    }

    Entry getEntry(int id) {
        return entries[id];
    }

    Entry takeEntry(AccountQueue queue) {
        int id = entryIds.allocateId();
        if (id >= entries.length) {
            entries = RecordArrays.growToInclude(entries, id, added -> new Entry(added, queue));
        }
        if (entryIds.hasNewWord()) {
            long sum = 0;
            for (long bits = entryIds.getReservedBits(id, entries.length); bits != 0; bits &= bits - 1) {
                Entry upcoming = entries[IdAllocator.getLowestId(id, bits)];
                sum += upcoming.id + upcoming.next.id;
            }
            prefetchSum += sum;
        }
        return entries[id];
    }

    void releaseEntry(Entry entry) {
        // A stale link would keep trimmed records reachable.
        entry.previous = entry;
        entry.next = entry;
        entryIds.releaseId(entry.id);
    }

    void resolveDecidedEntries() {
        if (sums != null) {
            sums.resolveDecidedLegs();
        }
        for (int start = 0; start < decidedIds.size(); start += PendingSums.PREFETCH_RUN) {
            int count = Math.min(decidedIds.size() - start, PendingSums.PREFETCH_RUN);
            long sum = 0;
            // This short loop overlaps the cache misses of entries and queues.
            for (int item = 0; item < count; item++) {
                Entry entry = getDecidedEntry(start + item);
                prefetchAccounts[item] = entry.queue.account;
                sum += entry.next.delta + entry.queue.entryCount;
            }
            prefetchSum += sum;
            if (sums != null) {
                sums.findSlots(prefetchAccounts, count);
            }
            for (int item = start; item < start + count; item++) {
                resolveEntry(getDecidedEntry(item), decidedIds.getInt(item) > 0);
            }
        }
        decidedIds.clear();
    }

    /** Has {@link #resolveDecidedEntries} resolve entry. */
    void decideEntry(Entry entry, boolean committed) {
        decidedIds.addInt(committed ? entry.id : ~entry.id);
    }

    void markDirty(AccountQueue queue) {
        if (!queue.dirty) {
            queue.dirty = true;
            dirtyIds.addInt(queue.id);
        }
    }

    private Entry getDecidedEntry(int item) {
        int decidedId = decidedIds.getInt(item);
        return entries[decidedId ^ decidedId >> 31];
    }

    private void resolveEntry(Entry entry, boolean committed) {
        AccountQueue queue = entry.queue;
        queue.resolve(entry, committed);
        if (queue.needsAdvance()) {
            markDirty(queue);
        } else if (queue.isEmpty() && !queue.dirty) {
            owner.onEmpty(queue);
        }
    }
}
