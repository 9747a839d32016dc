package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CoalescedMessage;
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
    @FunctionalInterface
    interface ItemHandler {
        void onItem(long channel, int peer, ByteReader message);
    }

    final Link link;
    private final CoalescedMessage output;

    /** Greets the other end with an empty message, so that a leaf becomes ready even if no ledger node uses it. */
    Trunk(Link link) {
        this.link = link;
        output = new CoalescedMessage(link, MessageType.MULTIPLEXED);
        output.send();
    }

    static void decodeItems(ByteReader in, ItemHandler handler) {
        while (in.hasRemaining()) {
            handler.onItem(in.readVarint(), in.readVarintAsInt(), in.readSection());
        }
    }

    void addMessage(long channel, int peer, byte[] bytes, int offset, int length) {
        if (output.getWriter().getLength() + length > Link.MAX_MESSAGE_BYTES / 4) {
            flush();
        }
        startItem(channel, peer, length).writeBytes(bytes, offset, length);
    }

    void addClose(long channel, int peer) {
        startItem(channel, peer, 0);
    }

    boolean hasOutput() {
        return output.hasOutput();
    }

    void flush() {
        output.flush();
    }

    private ByteWriter startItem(long channel, int peer, int byteCount) {
        return output.getWriter().writeVarint(channel).writeVarint(peer).writeVarint(byteCount);
    }
}
