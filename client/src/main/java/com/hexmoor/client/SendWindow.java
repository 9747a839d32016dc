package com.hexmoor.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the bytes that a connection has sent and its gateway has not handled. A call in a socket's buffer can no longer
 * be refused, and a gateway cannot see its age. A PONG confirms everything before its PING, in both directions, so an
 * operation that waits for its outcome takes no part of the window.
 */
final class SendWindow {
    /** About 50,000 transfers: 500,000 a second at a round trip of 100 ms. */
    static final int DEFAULT_BYTES = 2 << 20;

    private static final int PINGS_PER_WINDOW = 8;

    private final int windowBytes;

    /** The value of sentBytes at each unanswered PING. */
    private final Queue<Long> pingOffsets = new ArrayDeque<>();

    private long sentBytes;
    private long lastPingOffset;
    private long confirmedBytes;

    SendWindow(int windowBytes) {
        this.windowBytes = windowBytes;
    }

    boolean isFull() {
        return sentBytes - confirmedBytes >= windowBytes;
    }

    /** Counts a sent frame, and returns true if a PING must follow it. */
    boolean addFrame(int byteCount) {
        sentBytes += byteCount;
        return sentBytes - lastPingOffset >= windowBytes / PINGS_PER_WINDOW;
    }

    void addPing() {
        lastPingOffset = sentBytes;
        pingOffsets.add(sentBytes);
    }

    void onPong() {
        Long offset = pingOffsets.poll();
        confirmedBytes = offset == null ? confirmedBytes : offset;
    }
}
