package com.hexmoor.server.runtime;

import com.hexmoor.protocol.codec.ByteWriter;

/** Collects the output for one link, and sends it as one message of a fixed type. */
public final class CoalescedMessage {
    /** A peer that has not read this much is paused; closing its link bounds the memory. */
    public static final long MAX_QUEUED_BYTES = 32 << 20;

    private final Link link;
    private final ByteWriter writer = new ByteWriter();

    public CoalescedMessage(Link link, int messageType) {
        this.link = link;
        writer.writeByte(messageType);
    }

    public ByteWriter getWriter() {
        return writer;
    }

    public boolean hasOutput() {
        return writer.getLength() > 1;
    }

    /** Sends the message if it has output. */
    public void flush() {
        if (hasOutput()) {
            send();
        }
    }

    /** Sends the message even if it has only its type, and starts the next one. */
    public void send() {
        link.send(writer);
        writer.truncate(1);
        if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            link.close();
        }
    }
}
