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

    public final long allowanceRenewalCount;
    public final long startNanos;
    public long expiryNanos;
    private final long deferralEndNanos;

    public FrameProbe(int itemCount, long allowanceRenewalCount, long startNanos, long deferralEndNanos) {
        pendingCounts = new byte[itemCount];
        this.allowanceRenewalCount = allowanceRenewalCount;
        this.startNanos = startNanos;
        this.deferralEndNanos = deferralEndNanos;
    }

    /** Returns whether only strictness refuses the item, so that it is probed again while operations in flight are decided. */
    public boolean isDeferred(int itemIndex, long nowNanos) {
        return nowNanos < deferralEndNanos && mayWait(itemIndex) && !waitingItems.get(itemIndex);
    }

    public boolean mayWait(int itemIndex) {
        return waitingItems.get(itemIndex) || (uncertainItems.get(itemIndex) && strictItems.get(itemIndex));
    }
}
