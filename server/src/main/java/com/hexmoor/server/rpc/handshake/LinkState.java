package com.hexmoor.server.rpc.handshake;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What a node knows about the peer of one link, and the messages that wait until it has that peer's layout. */
final class LinkState {
    private static final long MAX_DEFERRED_BYTES = 16 << 20;

    final MessageFragments fragments = new MessageFragments();
    boolean peerHasArchive;

    @Nullable
    Handshake peerHandshake;

    /** The time after which the messages of a removed peer are dropped. */
    long expiryNanos = Long.MAX_VALUE;

    /** The node learns of an accepted link only by its first message. */
    boolean isKnownToNode;

    /** The link as the node's logic sees it. */
    Link nodeLink;

    private final Link connection;
    private final ArrayDeque<ByteReader> deferredMessages = new ArrayDeque<>(0);
    private long deferredBytes;

    LinkState(Link connection) {
        this.connection = connection;
        nodeLink = connection;
    }

    long getPeerLayoutVersion() {
        return peerHandshake == null ? 0 : peerHandshake.layoutVersion();
    }

    /** Keeps message, and returns true, if a node at layoutVersion must not get it yet. Too many close the link. */
    boolean deferIfAhead(ByteReader message, long layoutVersion) {
        if (getPeerLayoutVersion() <= layoutVersion && deferredMessages.isEmpty()) {
            return false;
        }
        deferredMessages.add(message);
        deferredBytes += message.getRemaining();
        if (deferredBytes > MAX_DEFERRED_BYTES) {
            connection.close();
        }
        return true;
    }

    /** Removes the oldest deferred message, if a node at layoutVersion may get it. */
    @Nullable
    ByteReader pollDeferredMessage(long layoutVersion) {
        if (getPeerLayoutVersion() > layoutVersion || deferredMessages.isEmpty() || !connection.isOpen()) {
            return null;
        }
        deferredBytes -= deferredMessages.getFirst().getRemaining();
        return deferredMessages.removeFirst();
    }
}
