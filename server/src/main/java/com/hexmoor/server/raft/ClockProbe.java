package com.hexmoor.server.raft;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.PeerLinks;
import org.jspecify.annotations.Nullable;

/**
 * Reads one peer's clock periodically, since followers exchange no other Raft messages. It sends one TermQuery at a time
 * on a link of its own, so each message on that link answers the last request.
 */
final class ClockProbe {
    static final long INTERVAL_NANOS = 200_000_000;

    private final RaftState state;
    private final int peer;
    private final PeerLinks links;
    private @Nullable Link requestLink;
    private long requestNanos;
    private long answeredRequestNanos = Long.MIN_VALUE;

    ClockProbe(RaftState state, int peer) {
        this.state = state;
        this.peer = peer;
        links = new PeerLinks(state.runtime);
    }

    void sendRequestIfDue(long nowNanos) {
        if (nowNanos - requestNanos >= INTERVAL_NANOS && (requestLink == null || !requestLink.isOpen())) {
            requestNanos = nowNanos;
            requestLink = links.getLink(peer);
            // Term 0 cannot change the peer's term.
            state.send(requestLink, new RaftMessage.TermQuery(0));
        }
    }

    int getPeer() {
        return peer;
    }

    /** Returns whether the peer has answered a request that was sent at or after timeNanos. */
    boolean hasAnsweredSince(long timeNanos) {
        return answeredRequestNanos >= timeNanos;
    }

    /** Handles the sender's time in a Raft message from any link. */
    void onTimestamp(Link link, long epochMillis) {
        if (link.equals(requestLink)) {
            requestLink = null;
            answeredRequestNanos = requestNanos;
            state.clock.addUpperBound(peer, epochMillis, requestNanos);
        }
    }
}
