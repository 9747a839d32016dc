package com.hexmoor.server.replica.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.wire.MessageType;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries a reply that exceeds the message limit in several messages, and reassembles it. */
public final class Fragments {
    private static final int HEADER_BYTES = 2;

    private final Map<Link, ByteWriter> partialMessages = new HashMap<>();

    static void sendMessage(Link link, ByteWriter message) {
        if (message.getLength() <= link.getMaxMessageBytes()) {
            link.send(message);
            return;
        }
        var fragment = new ByteWriter();
        for (int offset = 0; offset < message.getLength(); ) {
            int length = Math.min(message.getLength() - offset, link.getMaxMessageBytes() - HEADER_BYTES);
            fragment.clear().writeByte(MessageType.FRAGMENT).writeBoolean(offset + length == message.getLength());
            link.send(fragment.writeBytes(message.getArray(), offset, length));
            offset += length;
        }
    }

    /** Returns the whole message if fragment is its last, and otherwise null. */
    public @Nullable ByteReader addFragment(Link link, ByteReader fragment) {
        boolean isLast = fragment.readBoolean();
        ByteWriter message = partialMessages.computeIfAbsent(link, _ -> new ByteWriter());
        message.writeBytes(fragment.getArray(), fragment.getOffset(), fragment.getRemaining());
        if (!isLast) {
            return null;
        }
        partialMessages.remove(link);
        return new ByteReader().wrap(message.getArray(), 0, message.getLength());
    }

    public void onClosed(Link link) {
        partialMessages.remove(link);
    }
}
