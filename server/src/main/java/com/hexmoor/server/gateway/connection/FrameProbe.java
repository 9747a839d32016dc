package com.hexmoor.server.gateway.connection;

import java.util.BitSet;

/** The replicas' answers to the probe of one queued frame, by item index. */
public final class FrameProbe {
    public final BitSet probedItems = new BitSet();
    public final BitSet waitingItems = new BitSet();

    /** The ledgers that have yet to answer. */
    public final byte[] pendingCounts;

    public long expiryNanos;

    public FrameProbe(int itemCount) {
        pendingCounts = new byte[itemCount];
    }

    public boolean mayWait(int itemIndex) {
        return waitingItems.get(itemIndex);
    }
}
