package com.hexmoor.server.gateway.connection;

import java.util.BitSet;

/** The replicas' answers to the probe of one queued frame, by item index. */
public final class FrameProbe {
    public final BitSet probedItems = new BitSet();
    public final BitSet waitingItems = new BitSet();

    /** The items that would wait on some ledger if an operation in flight stalled. */
    public final BitSet uncertainItems = new BitSet();

    /** The items of which some ledger has no heap for that case. */
    public final BitSet strictItems = new BitSet();

    /** The ledgers that have yet to answer. */
    public final byte[] pendingCounts;

    public final long creditRenewalCount;
    public final long startNanos;
    public long expiryNanos;
    private final long holdEndNanos;

    public FrameProbe(int itemCount, long creditRenewalCount, long startNanos, long holdEndNanos) {
        pendingCounts = new byte[itemCount];
        this.creditRenewalCount = creditRenewalCount;
        this.startNanos = startNanos;
        this.holdEndNanos = holdEndNanos;
    }

    /** Returns whether only strictness refuses the item, so that it is probed again while operations in flight are decided. */
    public boolean isHeld(int itemIndex, long nowNanos) {
        return nowNanos < holdEndNanos && mayWait(itemIndex) && !waitingItems.get(itemIndex);
    }

    public boolean mayWait(int itemIndex) {
        return waitingItems.get(itemIndex) || (uncertainItems.get(itemIndex) && strictItems.get(itemIndex));
    }
}
