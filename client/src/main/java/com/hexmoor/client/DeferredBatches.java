package com.hexmoor.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps submissions in call order while one waits for the current ledger codes. Only the I/O thread calls it. */
final class DeferredBatches {
    private final Queue<Entry> entries = new ArrayDeque<>();
    private final Consumer<PendingBatch> onReleased;

    private record Entry(Future<?> prerequisite, RetrySchedule schedule, Supplier<List<PendingBatch>> batches) {}

    DeferredBatches(Consumer<PendingBatch> onReleased) {
        this.onReleased = onReleased;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void addBatches(Future<?> prerequisite, RetrySchedule schedule, Supplier<List<PendingBatch>> batches) {
        entries.add(new Entry(prerequisite, schedule, batches));
    }

    /** Releases the entries before the first one whose prerequisite is incomplete. */
    void releaseReady() {
        while (!entries.isEmpty() && entries.element().prerequisite().isDone()) {
            releaseEntry(entries.remove());
        }
    }

    void releaseExpired(long nowNanos) {
        entries.removeIf(entry -> {
            boolean isExpired =
                    entry.prerequisite().isDone() && entry.schedule().isExpired(nowNanos, false);
            if (isExpired) {
                releaseEntry(entry);
            }
            return isExpired;
        });
    }

    private void releaseEntry(Entry entry) {
        entry.batches().get().forEach(onReleased);
    }
}
