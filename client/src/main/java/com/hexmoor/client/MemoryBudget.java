package com.hexmoor.client;

import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.concurrent.TimeUnit;

/** Bounds the memory of unanswered calls by blocking new ones. */
final class MemoryBudget {
    private long maxBytes;
    private long usedBytes;

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Takes byteCount, or throws {@link HexmoorException} at deadlineNanos. With canWait false it may exceed the budget,
     * since only the I/O thread can release bytes.
     */
    synchronized void acquireBytes(long byteCount, boolean canWait, long deadlineNanos) {
        try {
            while (canWait && usedBytes > 0 && usedBytes + byteCount > maxBytes) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
                if (deadlineNanos - System.nanoTime() <= 0) {
                    throw new HexmoorException(
                            ResultCode.OVERLOADED, "the deadline passed while waiting for maxPendingBytes=" + maxBytes);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new HexmoorException(
                    ResultCode.OVERLOADED, "interrupted while waiting for maxPendingBytes=" + maxBytes);
        }
        usedBytes += byteCount;
    }

    /** Ends every wait, once the client is closed. */
    synchronized void removeLimit() {
        maxBytes = Long.MAX_VALUE;
        notifyAll();
    }

    synchronized void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
        notifyAll();
    }
}
