package com.hexmoor.server.sequencer.health;

import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchClock;

/** Times FETCH_CLOCK requests on one link, one at a time. Every node answers them on its node thread. */
final class NodeProbe {
    private static final long NO_REQUEST = Long.MAX_VALUE;
    private static final long TIMEOUT_NANOS = 500_000_000;

    final Link link;
    final RoundTripSamples samples;
    private long requestNanos = NO_REQUEST;

    NodeProbe(Link link, RoundTripSamples samples) {
        this.link = link;
        this.samples = samples;
    }

    /** Returns a random interval with meanNanos, so that probes do not follow the period of a node that is throttled. */
    static long drawInterval(NodeRuntime runtime, long meanNanos) {
        return meanNanos / 2 + runtime.getRandom().nextLong(meanNanos);
    }

    /** Sends a request, unless the previous one is unanswered. */
    void sendRequest(long nowNanos) {
        if (requestNanos == NO_REQUEST) {
            requestNanos = nowNanos;
            link.send(SchemaMessages.encodeMessage(FetchClock.getDefaultInstance()));
        }
    }

    void onReply(long nowNanos) {
        if (requestNanos != NO_REQUEST) {
            samples.addSample(nowNanos - requestNanos);
            requestNanos = NO_REQUEST;
        }
    }

    boolean isAnswering(long nowNanos) {
        return link.isOpen() && nowNanos - requestNanos < TIMEOUT_NANOS;
    }
}
