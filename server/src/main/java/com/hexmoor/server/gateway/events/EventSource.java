package com.hexmoor.server.gateway.events;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Iterates over the records of one ledger that match a subscription, in position order. */
final class EventSource {
    final int ledger;

    private final List<EventChunk> chunks;
    private final Subscription subscription;
    private final long afterPosition;
    private final BitSet matchingIndexes = new BitSet();
    private @Nullable EventChunk chunk;
    private int nextChunkIndex;
    private int index;
    private long position;

    EventSource(int ledger, List<EventChunk> chunks, Subscription subscription, long afterPosition) {
        this.ledger = ledger;
        this.chunks = chunks;
        this.subscription = subscription;
        this.afterPosition = afterPosition;
    }

    /** Moves to the next record, or returns false at the end. */
    boolean readNext() {
        index = matchingIndexes.nextSetBit(index + 1);
        while (index < 0 && nextChunkIndex < chunks.size()) {
            chunk = chunks.get(nextChunkIndex++);
            matchingIndexes.clear();
            chunk.collectRecords(subscription.accountsByLedger[ledger], matchingIndexes);
            for (long resolverKey : subscription.resolverKeys) {
                chunk.collectHolds(resolverKey, matchingIndexes);
            }
            index = matchingIndexes.nextSetBit(chunk.findIndexAfter(afterPosition));
        }
        if (index >= 0) {
            position = getChunk().getPosition(index);
        }
        return index >= 0;
    }

    long getPosition() {
        return position;
    }

    EventChunk getChunk() {
        return Objects.requireNonNull(chunk, "the source has no current record");
    }

    int getIndex() {
        return index;
    }
}
