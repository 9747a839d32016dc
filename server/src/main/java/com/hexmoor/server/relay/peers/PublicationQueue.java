package com.hexmoor.server.relay.peers;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.Publication;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;

/** Holds one sender's publications, in order, until the relay has sliced their positions. */
public final class PublicationQueue {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Deferred(Publication publication, int byteCount, long receivedNanos) {}

    private final ArrayDeque<Deferred> entries = new ArrayDeque<>(2);
    private long byteCount;
    /** The number of entries added since the last {@link #copyNewEntries}, which still refer to their whole messages. */
    private int uncopiedCount;

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public long getByteCount() {
        return byteCount;
    }

    public void add(Publication publication, long nowNanos) {
        entries.add(new Deferred(publication, publication.results().getRemaining() + ENTRY_OVERHEAD_BYTES, nowNanos));
        byteCount += entries.getLast().byteCount;
        uncopiedCount++;
    }

    /** Also copies the publications that remain, so that they retain no more than their byte counts. */
    public void applyThrough(long position, Consumer<Publication> consumer) {
        while (!entries.isEmpty() && entries.element().publication.position() <= position) {
            consumer.accept(removeOldest());
        }
        copyNewEntries();
    }

    private void copyNewEntries() {
        for (Iterator<Deferred> newest = entries.descendingIterator();
                uncopiedCount > 0 && newest.hasNext();
                uncopiedCount--) {
            ByteReader results = newest.next().publication.results();
            byte[] copy = Arrays.copyOfRange(
                    results.getArray(), results.getOffset(), results.getOffset() + results.getRemaining());
            results.wrap(copy, 0, copy.length);
        }
        uncopiedCount = 0;
    }

    /** Drops the oldest publications until at most maxBytes remain. */
    public void trimTo(long maxBytes) {
        while (byteCount > maxBytes) {
            removeOldest();
        }
    }

    /** Returns for how long the sender has been known to be past position. */
    public long getLeadNanos(long position, long nowNanos) {
        Deferred oldest = entries.peek();
        return oldest != null && oldest.publication.position() > position ? nowNanos - oldest.receivedNanos : 0;
    }

    private Publication removeOldest() {
        byteCount -= entries.element().byteCount;
        return entries.remove().publication;
    }
}
