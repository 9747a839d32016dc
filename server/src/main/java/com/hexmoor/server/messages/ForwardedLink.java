package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;

/**
 * Reaches getPeer through the node at the other end of carrier. Unlike a direct link it can lose any message, so it suits only
 * requests that have a timeout.
 */
public record ForwardedLink(Link carrier, int getPeer) implements Link {
    private static final long MAX_FORWARDING_QUEUE_BYTES = 1 << 20;

    @Override
    public void send(byte[] bytes, int offset, int length) {
        ByteWriter envelope =
                MessageType.FORWARD.startMessage(new ByteWriter(length + 8)).writeVarint(getPeer);
        MessageFragments.sendMessage(carrier, envelope.writeBytes(bytes, offset, length));
    }

    @Override
    public long getQueuedBytes() {
        return carrier.getQueuedBytes();
    }

    @Override
    public boolean isOpen() {
        return carrier.isOpen();
    }

    @Override
    public void close() {
        carrier.close();
    }

    /** Sends the rest of message, which is from source, on targetLink. It is dropped if that link has too much unsent. */
    public static void forwardMessage(Link targetLink, int source, ByteReader message) {
        if (targetLink.getQueuedBytes() <= MAX_FORWARDING_QUEUE_BYTES) {
            MessageFragments.sendMessage(
                    targetLink,
                    MessageType.FORWARDED
                            .startMessage(new ByteWriter(message.getRemaining() + 8))
                            .writeVarint(source)
                            .writeBytes(message.getArray(), message.getOffset(), message.getRemaining()));
        }
    }
}
