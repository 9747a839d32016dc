package com.hexmoor.server.relay.limits;

import com.hexmoor.server.runtime.Link;
import java.util.Collection;
import java.util.function.Function;

/** Bounds the output that a group of peers has not read. */
public final class LinkQueues {
    private LinkQueues() {}

    /** Closes the links with the longest queues until those of the open ones total at most maxBytes. */
    public static <T> void enforceLimit(Collection<T> peers, Function<T, Link> getLink, long maxBytes) {
        while (true) {
            long totalBytes = 0;
            Link longest = null;
            for (T peer : peers) {
                Link link = getLink.apply(peer);
                if (link.isOpen()) {
                    totalBytes += link.getQueuedBytes();
                    longest = longest == null || link.getQueuedBytes() > longest.getQueuedBytes() ? link : longest;
                }
            }
            if (longest == null || totalBytes <= maxBytes) {
                return;
            }
            longest.close();
        }
    }
}
