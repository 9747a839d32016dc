package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buffer that takes new claims, and the frozen ones that wait to become runs. */
final class IdBuffers {
    private final StorageQueue queue;
    private final IdPartitions partitions;
    private int capacity;
    /** Oldest first. */
    private final List<IdBuffer> frozen = new ArrayList<>();

    private IdBuffer active;
    private @Nullable IdBuffer spare;
    private boolean isFlushing;
    private long frozenPosition;
    /** The claim hashes of the buffers that were frozen since opening. */
    private long frozenClaimHash;

    private @Nullable Runnable onAwaitedFlushed;
    private int awaitedCount;

    IdBuffers(StorageQueue queue, IdPartitions partitions, int capacity) {
        this.queue = queue;
        this.partitions = partitions;
        this.capacity = capacity;
        active = new IdBuffer(Math.min(capacity, IdBuffer.SHARD_ENTRY_COUNT));
    }

    /** Changes the capacity of the buffers after the active one. */
    void setCapacity(int newCapacity) {
        capacity = newCapacity;
    }

    IdBuffer getActive() {
        return active;
    }

    List<IdBuffer> listBuffers() {
        List<IdBuffer> buffers = new ArrayList<>(frozen);
        buffers.add(active);
        return buffers;
    }

    /** Returns the position that claimed the id, or 0.  */
    long findPosition(long hash, long space, long high, long low) {
        long position = active.findPosition(hash, space, high, low);
        for (int index = frozen.size() - 1; position == 0 && index >= 0; index--) {
            position = frozen.get(index).findPosition(hash, space, high, low);
        }
        return position;
    }

    long getEntryCount() {
        long entryCount = active.getEntryCount();
        for (int index = 0; index < frozen.size(); index++) {
            entryCount += frozen.get(index).getEntryCount();
        }
        return entryCount;
    }

    /** Returns the highest position that has claimed an id since opening. */
    long getLatestPosition() {
        return Math.max(frozenPosition, active.getLatestPosition());
    }

    /** Returns a position through which the claims are in runs; 0 if there has been none since opening. */
    long getFlushedPosition() {
        long position = Math.min(getLatestPosition(), active.getFirstPosition() - 1);
        for (IdBuffer buffer : frozen) {
            position = Math.min(position, buffer.getFirstPosition() - 1);
        }
        return position;
    }

    /** Returns the sum of {@link IdKey#hashClaim} over the claims since opening. */
    long getClaimHash() {
        return frozenClaimHash + active.getClaimHash();
    }

    boolean isActiveFull() {
        return active.getEntryCount() >= Math.min(capacity, active.capacity);
    }

    boolean isFlushing() {
        return isFlushing;
    }

    boolean isFlushUrgent() {
        return active.getEntryCount() >= active.capacity / 4;
    }

    boolean isBacklogged() {
        return getEntryCount() >= Math.max(3L * capacity, IdIndex.MIN_BACKLOG_ENTRY_COUNT);
    }

    /** Runs onFlushed when exactly the claims so far are in runs. One call may wait at a time. */
    void flushAll(Runnable onFlushed) {
        if (active.getEntryCount() > 0) {
            freezeActive();
        }
        awaitedCount = frozen.size();
        if (awaitedCount == 0) {
            onFlushed.run();
        } else {
            onAwaitedFlushed = onFlushed;
        }
    }

    /** Returns whether the claims through position are in runs, and no flush is in progress. */
    boolean isFlushedThrough(long position) {
        return !isFlushing
                && active.getFirstPosition() > position
                && frozen.stream().allMatch(buffer -> buffer.getFirstPosition() > position);
    }

    void startFlushIfDue() {
        if (frozen.isEmpty() && isActiveFull()) {
            freezeActive();
        }
        if (!isFlushing && !frozen.isEmpty()) {
            isFlushing = true;
            partitions.startFlush(frozen.getFirst(), this::onFlushed);
        }
    }

    private void freezeActive() {
        frozenPosition = getLatestPosition();
        frozenClaimHash += active.getClaimHash();
        frozen.add(active);
        // Buffers grow only if they fill, so a quiet ledger's claims touch few cache lines.
        int nextCapacity = (int) Math.min(capacity, active.capacity * (isActiveFull() ? 4L : 1));
        active = spare != null && spare.capacity == nextCapacity ? spare : new IdBuffer(nextCapacity);
        spare = null;
    }

    private void onFlushed() {
        // A queued filter rebuild may still need the buffer, so it is removed only after the tasks so far.
        queue.execute(() -> {}, () -> {
            isFlushing = false;
            spare = frozen.removeFirst();
            spare.clear();
            Runnable onFlushed = onAwaitedFlushed;
            if (onFlushed != null && --awaitedCount == 0) {
                onAwaitedFlushed = null;
                onFlushed.run();
            }
        });
    }
}
