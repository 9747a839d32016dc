package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.wire.MessageType;

/**
 * One end of the link between a root relay and a leaf relay, which multiplexes the links of the leaf's ledger nodes.
 *
 * <pre>
 * MULTIPLEXED: type, items
 * item:        varint channel, varint ledger node index, varint byte count, message; an empty message closes the channel
 * </pre>
 *
 * The leaf numbers its channels from 1, in the order of their first messages.
 */
final class Trunk {
    /** A peer that has not read this much is paused; closing the link bounds the memory. */
    static final long MAX_QUEUED_BYTES = 32 << 20;

    @FunctionalInterface
    interface ItemHandler {
        void onItem(long channel, int peer, ByteReader message);
    }

    final Link link;
    private final ByteWriter output = new ByteWriter().writeByte(MessageType.MULTIPLEXED);

    Trunk(Link link) {
        this.link = link;
    }

    static void decodeItems(ByteReader in, ItemHandler handler) {
        while (in.hasRemaining()) {
            handler.onItem(in.readVarint(), in.readVarintAsInt(), in.readSection());
        }
    }

    void addMessage(long channel, int peer, byte[] bytes, int offset, int length) {
        if (output.getLength() + length > Link.MAX_MESSAGE_BYTES / 4) {
            flush();
        }
        output.writeVarint(channel).writeVarint(peer).writeVarint(length).writeBytes(bytes, offset, length);
    }

    void addClose(long channel, int peer) {
        output.writeVarint(channel).writeVarint(peer).writeVarint(0);
    }

    boolean hasOutput() {
        return output.getLength() > 1;
    }

    void flush() {
        if (hasOutput()) {
            link.send(output);
            output.truncate(1);
            if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
                link.close();
            }
        }
    }
}
