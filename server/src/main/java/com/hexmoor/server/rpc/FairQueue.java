package com.hexmoor.server.rpc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait to start, in the order of arrival for each owner. The owner with the least usage is served first, and owners
 * with equal usage round-robin, so one's backlog delays another's task by at most one task. An owner starts no task while the
 * cost of its running ones is at the limit.
 *
 * <p>A caller that reuses its entries causes no allocation, except at a new maximum of owners.
 */
public final class FairQueue<K, T> {
    /** A task, which is in the queue from {@link #addEntry} until {@link #removeEntry}. */
    public static final class Entry<K, T> {
        private final K ownerKey;
        private final T task;
        private final long cost;
        private @Nullable Owner<K, T> owner;
        private @Nullable Entry<K, T> previous;
        private @Nullable Entry<K, T> next;
        private boolean isRunning;

        public Entry(K ownerKey, T task, long cost) {
            if (cost <= 0) {
                throw new IllegalArgumentException("cost=" + cost + " is not positive");
            }
            this.ownerKey = ownerKey;
            this.task = task;
            this.cost = cost;
        }

        public T getTask() {
            return task;
        }
    }

    /** The waiting entries of one key, as a linked list, and the cost of its running ones. */
    private static final class Owner<K, T> {
        @Nullable
        Entry<K, T> first;

        @Nullable
        Entry<K, T> last;

        long runningCost;
        boolean isReady;

        // The order of the ready owners.
        long usage;
        long sequenceNumber;

        void appendEntry(Entry<K, T> entry) {
            entry.previous = last;
            if (last == null) {
                first = entry;
            } else {
                last.next = entry;
            }
            last = entry;
        }

        void unlinkEntry(Entry<K, T> entry) {
            if (entry.previous == null) {
                first = entry.next;
            } else {
                entry.previous.next = entry.next;
            }
            if (entry.next == null) {
                last = entry.previous;
            } else {
                entry.next.previous = entry.previous;
            }
            entry.previous = null;
            entry.next = null;
        }

        Entry<K, T> getFirstEntry() {
            return Objects.requireNonNull(first);
        }
    }

    private final long maxRunningCostPerOwner;
    private final ToLongFunction<K> getUsage;

    /** The owners that have an entry. */
    private final Map<K, Owner<K, T>> ownersByKey = new Object2ObjectHashMap<>();

    private final ArrayDeque<Owner<K, T>> spareOwners = new ArrayDeque<>();
    private final List<Owner<K, T>> reorderedOwners = new ArrayList<>();

    /** The owners that can start a task. */
    private final PriorityQueue<Owner<K, T>> readyOwners =
            new PriorityQueue<>(Comparator.<Owner<K, T>>comparingLong(owner -> owner.usage)
                    .thenComparingLong(owner -> owner.sequenceNumber));

    private long lastSequenceNumber;

    /** Creates a round-robin queue. */
    public FairQueue(long maxRunningCostPerOwner) {
        this(maxRunningCostPerOwner, _ -> 0);
    }

    /** An owner's usage is read when it becomes ready, when one of its tasks starts or finishes, and by {@link #reorderOwners}. */
    public FairQueue(long maxRunningCostPerOwner, ToLongFunction<K> getUsage) {
        this.maxRunningCostPerOwner = maxRunningCostPerOwner;
        this.getUsage = getUsage;
    }

    public Entry<K, T> addTask(K ownerKey, T task, long cost) {
        var entry = new Entry<>(ownerKey, task, cost);
        addEntry(entry);
        return entry;
    }

    public void addEntry(Entry<K, T> entry) {
        if (entry.owner != null) {
            throw new IllegalStateException("the entry of task=" + entry.task + " is already in a queue");
        }
        Owner<K, T> owner = ownersByKey.get(entry.ownerKey);
        if (owner == null) {
            owner = spareOwners.isEmpty() ? new Owner<>() : spareOwners.removeLast();
            ownersByKey.put(entry.ownerKey, owner);
        }
        entry.owner = owner;
        owner.appendEntry(entry);
        updateOwner(entry.ownerKey, owner);
    }

    /** Returns the key of the owner whose task would start next, or null if none can start. */
    public @Nullable K peekOwner() {
        return readyOwners.isEmpty() ? null : readyOwners.element().getFirstEntry().ownerKey;
    }

    public long getRunningCost(K ownerKey) {
        Owner<K, T> owner = ownersByKey.get(ownerKey);
        return owner == null ? 0 : owner.runningCost;
    }

    /** Marks the next task as running and returns its entry, or returns null if none can start. */
    public @Nullable Entry<K, T> startNextTask() {
        Owner<K, T> owner = readyOwners.poll();
        if (owner == null) {
            return null;
        }
        Entry<K, T> entry = owner.getFirstEntry();
        owner.unlinkEntry(entry);
        entry.isRunning = true;
        owner.isReady = false;
        owner.runningCost += entry.cost;
        updateOwner(entry.ownerKey, owner);
        return entry;
    }

    /** Finishes a running entry, or cancels a waiting one. A second call has no effect. */
    public void removeEntry(Entry<K, T> entry) {
        Owner<K, T> owner = entry.owner;
        if (owner == null) {
            return;
        }
        entry.owner = null;
        if (entry.isRunning) {
            entry.isRunning = false;
            owner.runningCost -= entry.cost;
            // The owner has been served until now, so it follows those that have arrived meanwhile.
            markNotReady(owner);
        } else {
            owner.unlinkEntry(entry);
        }
        updateOwner(entry.ownerKey, owner);
    }

    /** Reads the usage of every ready owner again. */
    public void reorderOwners() {
        while (!readyOwners.isEmpty()) {
            reorderedOwners.add(readyOwners.remove());
        }
        while (!reorderedOwners.isEmpty()) {
            Owner<K, T> owner = reorderedOwners.removeLast();
            owner.usage = getUsage.applyAsLong(owner.getFirstEntry().ownerKey);
            readyOwners.add(owner);
        }
    }

    private void updateOwner(K key, Owner<K, T> owner) {
        if (owner.first == null || owner.runningCost >= maxRunningCostPerOwner) {
            markNotReady(owner);
        } else if (!owner.isReady) {
            owner.isReady = true;
            owner.usage = getUsage.applyAsLong(key);
            owner.sequenceNumber = ++lastSequenceNumber;
            readyOwners.add(owner);
        }
        if (owner.first == null && owner.runningCost == 0) {
            ownersByKey.remove(key);
            spareOwners.add(owner);
        }
    }

    private void markNotReady(Owner<K, T> owner) {
        if (owner.isReady) {
            owner.isReady = false;
            readyOwners.remove(owner);
        }
    }
}
