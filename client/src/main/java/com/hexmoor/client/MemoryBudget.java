package com.hexmoor.client;

import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;

/** Bounds the memory of unanswered calls by blocking new ones. Every call has a deadline, so a wait is bounded too. */
final class MemoryBudget {
    private final long maxBytes;
    private long usedBytes;

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Takes byteCount. With canWait false it may exceed the budget, since only the I/O thread can release bytes. */
    synchronized void acquireBytes(long byteCount, boolean canWait) {
        try {
            while (canWait && usedBytes > 0 && usedBytes + byteCount > maxBytes) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new HexmoorException(
                    ResultCode.OVERLOADED, "interrupted while waiting for maxPendingBytes=" + maxBytes);
        }
        usedBytes += byteCount;
    }

    synchronized void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
        notifyAll();
    }
}
