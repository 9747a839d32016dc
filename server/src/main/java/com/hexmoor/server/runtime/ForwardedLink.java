package com.hexmoor.server.runtime;

import com.hexmoor.protocol.codec.ByteWriter;

/**
 * Reaches getPeer through the node at the other end of carrier. Unlike a direct link it can lose any message, so it suits only
 * requests that have a timeout.
 */
public record ForwardedLink(Link carrier, int getPeer) implements Link {

    /** To the forwarding node: varint index of the target, then a message. */
    public static final int FORWARD = 118;

    /** From the forwarding node: varint index of the source, then a message. */
    public static final int FORWARDED = 119;

    @Override
    public void send(byte[] bytes, int offset, int length) {
        ByteWriter envelope = new ByteWriter(length + 8).writeByte(FORWARD).writeVarint(getPeer);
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
}
