package com.hexmoor.server.rpc;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait to start, in the order of arrival for each owner and round-robin between owners. One owner's backlog therefore
 * delays another's task by at most one task. An owner starts no task while the cost of its running ones is at the limit.
 */
public final class FairQueue<K, T> {
    /** A task from {@link #addTask} until {@link #removeEntry}. */
    public static final class Entry<K, T> {
        private final Owner<K, T> owner;
        private final T task;
        private final long cost;
        private boolean isRunning;

        private Entry(Owner<K, T> owner, T task, long cost) {
            this.owner = owner;
            this.task = task;
            this.cost = cost;
        }

        public T getTask() {
            return task;
        }
    }

    /** It exists only while it has an entry. */
    private static final class Owner<K, T> {
        final K key;
        final LinkedHashSet<Entry<K, T>> waitingEntries = new LinkedHashSet<>();
        long runningCost;

        Owner(K key) {
            this.key = key;
        }
    }

    private final long maxRunningCostPerOwner;
    private final Map<K, Owner<K, T>> ownersByKey = new HashMap<>();

    /** The owners that can start a task, least recently served first. */
    private final LinkedHashSet<Owner<K, T>> readyOwners = new LinkedHashSet<>();

    public FairQueue(long maxRunningCostPerOwner) {
        this.maxRunningCostPerOwner = maxRunningCostPerOwner;
    }

    public Entry<K, T> addTask(K ownerKey, T task, long cost) {
        if (cost <= 0) {
            throw new IllegalArgumentException("cost=" + cost + " is not positive");
        }
        Owner<K, T> owner = ownersByKey.computeIfAbsent(ownerKey, Owner::new);
        var entry = new Entry<>(owner, task, cost);
        owner.waitingEntries.add(entry);
        updateOwner(owner);
        return entry;
    }

    /** Marks the next task as running and returns its entry, or returns null if none can start. */
    public @Nullable Entry<K, T> startNextTask() {
        if (readyOwners.isEmpty()) {
            return null;
        }
        Owner<K, T> owner = readyOwners.removeFirst();
        Entry<K, T> entry = owner.waitingEntries.removeFirst();
        entry.isRunning = true;
        owner.runningCost += entry.cost;
        updateOwner(owner);
        return entry;
    }

    /** Finishes a running entry, or cancels a waiting one. A second call has no effect. */
    public void removeEntry(Entry<K, T> entry) {
        Owner<K, T> owner = entry.owner;
        if (entry.isRunning) {
            entry.isRunning = false;
            owner.runningCost -= entry.cost;
            // The owner has been served until now, so it follows those that have arrived meanwhile.
            readyOwners.remove(owner);
            updateOwner(owner);
        } else if (owner.waitingEntries.remove(entry)) {
            updateOwner(owner);
        }
    }

    private void updateOwner(Owner<K, T> owner) {
        if (!owner.waitingEntries.isEmpty() && owner.runningCost < maxRunningCostPerOwner) {
            readyOwners.add(owner);
        } else {
            readyOwners.remove(owner);
        }
        if (owner.waitingEntries.isEmpty() && owner.runningCost == 0) {
            ownersByKey.remove(owner.key);
        }
    }
}
