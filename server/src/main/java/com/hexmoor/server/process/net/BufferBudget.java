package com.hexmoor.server.process.net;

import com.hexmoor.server.rpc.FairBudget;

/**
 * Shares the memory for clients' requests and responses among their owners. Thread-safe.
 */
public final class BufferBudget {
    /** What each connection may use without a reservation; the limit on connections bounds the sum. */
    public static final int UNRESERVED_BYTES = 16 << 10;

    private final FairBudget<String> budget;
    private final long maxBytes;

    public BufferBudget(long maxBytes) {
        this.maxBytes = maxBytes;
        budget = new FairBudget<>(maxBytes);
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public Reservation createReservation(String owner) {
        return new Reservation(owner);
    }

    private synchronized boolean replaceBytes(String owner, long oldBytes, long newBytes) {
        long addedBytes = newBytes - oldBytes;
        long usedBytes = budget.getUsedAmount(owner) + addedBytes;
        // An owner's only reservation may exceed its share, or a small heap could never take the largest request.
        long countedBytes = usedBytes == newBytes ? 0 : usedBytes;
        if (addedBytes > 0
                && FairBudget.computeAvailableAmount(countedBytes, budget.getFreeAmount() - addedBytes) < 0) {
            return false;
        }
        budget.acquire(owner, addedBytes);
        return true;
    }

    /** A part of the budget, initially empty. One thread at a time uses it. */
    public final class Reservation {
        private final String owner;
        private long byteCount;

        private Reservation(String owner) {
            this.owner = owner;
        }

        /** Returns false, and keeps the present size, if newByteCount exceeds the owner's share. */
        public boolean tryResize(long newByteCount) {
            if (newByteCount != byteCount && !replaceBytes(owner, byteCount, newByteCount)) {
                return false;
            }
            byteCount = newByteCount;
            return true;
        }

        public void release() {
            tryResize(0);
        }
    }
}
