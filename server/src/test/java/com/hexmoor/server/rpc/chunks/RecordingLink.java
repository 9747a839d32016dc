package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.Arrays;

/** A link that keeps the sent messages until the test takes them. */
public final class RecordingLink implements Link {
    final ArrayDeque<byte[]> messages = new ArrayDeque<>();
    int maxMessageBytes = MAX_MESSAGE_BYTES;

    private final int peer;
    private boolean isOpen = true;

    public RecordingLink(int peer) {
        this.peer = peer;
    }

    public ByteReader takeMessage() {
        return new ByteReader(messages.removeFirst());
    }

    @Override
    public int getPeer() {
        return peer;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (isOpen) {
            messages.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    @Override
    public int getMaxMessageBytes() {
        return maxMessageBytes;
    }

    @Override
    public long getQueuedBytes() {
        return 0;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public void close() {
        isOpen = false;
    }
}
