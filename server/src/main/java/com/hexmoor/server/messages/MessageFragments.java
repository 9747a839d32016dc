package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;
import org.jspecify.annotations.Nullable;

/** Carries a message that cannot be split by its content, such as one log entry, over a link of any size limit. */
public final class MessageFragments {
    private static final int MAX_HEADER_BYTES = 6;
    private static final int MAX_FRAGMENT_BYTES = 4 << 20;

    private @Nullable ByteWriter received;

    /** Sends message whole if it fits, and otherwise in fragments, which the receiver's runtime reassembles. */
    public static void sendMessage(Link link, ByteWriter message) {
        int maxBytes = Math.min(link.getMaxMessageBytes(), MAX_FRAGMENT_BYTES);
        // A forwarded link gets the message whole, because a forwarded link fragments the message together with its
        // envelope.
        if (message.getLength() <= maxBytes || link instanceof ForwardedLink) {
            link.send(message);
            return;
        }
        var fragment = new ByteWriter(maxBytes);
        int stepBytes = maxBytes - MAX_HEADER_BYTES;
        for (int offset = 0; offset < message.getLength(); offset += stepBytes) {
            MessageType.FRAGMENT.startMessage(fragment.clear()).writeVarint(message.getLength());
            link.send(
                    fragment.writeBytes(message.getArray(), offset, Math.min(stepBytes, message.getLength() - offset)));
        }
    }

    /** Adds one link's next fragment, after its type, and returns the message that it completes, or null. */
    public @Nullable ByteReader addFragment(ByteReader fragment) {
        int length = fragment.readVarintAsInt();
        ByteWriter message = received == null ? new ByteWriter(length) : received;
        message.writeBytes(fragment.getArray(), fragment.getOffset(), fragment.getRemaining());
        received = message.getLength() < length ? message : null;
        return received == null ? new ByteReader().wrap(message.getArray(), 0, length) : null;
    }
}
