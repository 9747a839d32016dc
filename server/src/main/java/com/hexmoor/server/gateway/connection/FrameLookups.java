package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.gateway.retry.RetryLookup;
import org.jspecify.annotations.Nullable;

/** The lookups of a queued frame's items, by item index. A scanned item without one needs none. */
public final class FrameLookups {
    public final ByteReader unscannedItems;
    public int scannedCount;
    public boolean hasMandatoryLookup;

    /** The items before this index are known to delay one that could be admitted. */
    public int admissibleIndex = -1;

    private final @Nullable RetryLookup[] lookups;

    /** The scan starts at the frame's next item. */
    FrameLookups(QueuedFrame frame) {
        unscannedItems = frame.createItemReader();
        scannedCount = frame.nextItemIndex;
        lookups = new RetryLookup[frame.itemCount];
    }

    public void addLookup(@Nullable RetryLookup lookup) {
        lookups[scannedCount++] = lookup;
    }

    public void removeLookup(int itemIndex) {
        lookups[itemIndex] = null;
    }

    public @Nullable RetryLookup getLookup(int itemIndex) {
        return itemIndex < scannedCount ? lookups[itemIndex] : null;
    }

    /** Returns the first scanned item from fromIndex on that can be admitted or answered as a duplicate, or -1. */
    public int findAdmissible(int fromIndex) {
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
