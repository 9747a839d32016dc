package com.hexmoor.server.relay;

import com.hexmoor.server.wire.Publication;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Holds one sender's publications, in order, until the relay has sliced their positions. */
final class PublicationQueue {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Held(Publication publication, int byteCount, long receivedNanos) {}

    private final ArrayDeque<Held> entries = new ArrayDeque<>(2);
    private long byteCount;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    long getByteCount() {
        return byteCount;
    }

    void add(Publication publication, long nowNanos) {
        entries.add(new Held(publication, publication.results().getRemaining() + ENTRY_OVERHEAD_BYTES, nowNanos));
        byteCount += entries.getLast().byteCount;
    }

    void applyThrough(long position, Consumer<Publication> consumer) {
        while (!entries.isEmpty() && entries.element().publication.position() <= position) {
            consumer.accept(removeOldest());
        }
    }

    /** Drops the oldest publications until at most maxBytes remain. */
    void trimTo(long maxBytes) {
        while (byteCount > maxBytes) {
            removeOldest();
        }
    }

    /** Returns for how long the sender has been known to be past position. */
    long getLeadNanos(long position, long nowNanos) {
        Held oldest = entries.peek();
        return oldest != null && oldest.publication.position() > position ? nowNanos - oldest.receivedNanos : 0;
    }

    private Publication removeOldest() {
        byteCount -= entries.element().byteCount;
        return entries.remove().publication;
    }
}
