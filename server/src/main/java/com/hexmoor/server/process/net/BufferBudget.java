package com.hexmoor.server.process.net;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares the memory for clients' requests and responses among their owners. An owner may hold as much as stays free, so
 * n busy owners converge on 1/(n+1) each and leave as much for a new one. Thread-safe.
 */
public final class BufferBudget {
    /** What each connection may use without a reservation; the limit on connections bounds the sum. */
    public static final int UNRESERVED_BYTES = 16 << 10;

    private final Map<String, Long> bytesByOwner = new HashMap<>();
    private long freeBytes;

    public BufferBudget(long maxBytes) {
        freeBytes = maxBytes;
    }

    public Reservation createReservation(String owner) {
        return new Reservation(owner);
    }

    private synchronized boolean replaceBytes(String owner, long oldBytes, long newBytes) {
        long otherBytes = bytesByOwner.getOrDefault(owner, 0L) - oldBytes;
        long remainingBytes = freeBytes + oldBytes - newBytes;
        // An owner's only reservation may exceed its share, or a small heap could never take the largest request.
        if (newBytes > oldBytes && remainingBytes < (otherBytes == 0 ? 0 : otherBytes + newBytes)) {
            return false;
        }
        freeBytes = remainingBytes;
        bytesByOwner.compute(owner, (_, _) -> otherBytes + newBytes == 0 ? null : otherBytes + newBytes);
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
