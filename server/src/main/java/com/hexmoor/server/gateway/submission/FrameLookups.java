package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.gateway.retry.RetryLookup;
import org.jspecify.annotations.Nullable;

/** The lookups of a queued frame's items, by item index. A scanned item without one needs none. */
final class FrameLookups {
    final ByteReader unscannedItems;
    int scannedCount;
    boolean hasMandatoryLookup;

    /** The items before this index are known to delay one that could be admitted. */
    int admissibleIndex = -1;

    private final @Nullable RetryLookup[] lookups;

    /** The scan starts at the frame's next item. */
    FrameLookups(QueuedFrame frame) {
        unscannedItems = frame.createItemReader();
        scannedCount = frame.nextItemIndex;
        lookups = new RetryLookup[frame.itemCount];
    }

    void addLookup(@Nullable RetryLookup lookup) {
        lookups[scannedCount++] = lookup;
    }

    void removeLookup(int itemIndex) {
        lookups[itemIndex] = null;
    }

    @Nullable
    RetryLookup getLookup(int itemIndex) {
        return itemIndex < scannedCount ? lookups[itemIndex] : null;
    }

    /** Returns the first scanned item from fromIndex on that can be admitted or answered as a duplicate, or -1. */
    int findAdmissible(int fromIndex) {
        for (int index = fromIndex; index < scannedCount; index++) {
            RetryLookup lookup = lookups[index];
            if (lookup == null
                    || lookup.getState() == RetryLookup.State.ADMIT
                    || lookup.getState() == RetryLookup.State.DUPLICATE) {
                return index;
            }
        }
        return -1;
    }
}
