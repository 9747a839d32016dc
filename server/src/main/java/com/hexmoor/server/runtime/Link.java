package com.hexmoor.server.runtime;

import com.hexmoor.protocol.codec.ByteWriter;

/**
 * An authenticated two-way connection. Each side receives a prefix of what the other sent, in order. The runtime
 * closes a link between nodes that has been silent for a few seconds. Only the node thread may call these methods.
 */
public interface Link {
    /** The peer index of a client's link. */
    int CLIENT = -1;

    /** The production value of {@link #getMaxMessageBytes}, which senders must use instead. */
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** Returns the size above which {@link #send} throws. A sender splits what does not fit. */
    default int getMaxMessageBytes() {
        return MAX_MESSAGE_BYTES;
    }

    /** Returns the peer's node index, or {@link #CLIENT}. */
    int getPeer();

    /** Queues a copy of the bytes as one message, and never blocks. A closed link drops it. */
    void send(byte[] bytes, int offset, int length);

    default void send(ByteWriter message) {
        send(message.getArray(), 0, message.getLength());
    }

    /** Returns the bytes that the transport has not yet accepted. Senders must keep this bounded. */
    long getQueuedBytes();

    /** Returns true from creation, also while connecting, until the link closes. */
    boolean isOpen();

    /** Closes the link. No further message is delivered from it. */
    void close();
}
