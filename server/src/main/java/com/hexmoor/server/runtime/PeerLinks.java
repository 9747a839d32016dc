package com.hexmoor.server.runtime;

import java.util.HashMap;
import java.util.Map;

/** One outgoing link for each peer, opened on demand and reopened after it closes. */
public final class PeerLinks {
    private static final long RECONNECT_INTERVAL_NANOS = 100_000_000;

    private record Attempt(Link link, long startNanos) {}

    private final NodeRuntime runtime;
    private final Map<Integer, Attempt> attempts = new HashMap<>();

    public PeerLinks(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns the link to peer. Shortly after a failed attempt this is the closed link, which drops messages. */
    public Link getLink(int peer) {
        Attempt attempt = attempts.get(peer);
        if (attempt == null
                || (!attempt.link.isOpen() && runtime.getNanoTime() - attempt.startNanos >= RECONNECT_INTERVAL_NANOS)) {
            attempt = new Attempt(runtime.connect(peer), runtime.getNanoTime());
            attempts.put(peer, attempt);
        }
        return attempt.link;
    }
}
