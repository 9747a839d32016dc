package com.hexmoor.server.relay.gateways;

import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Link;

/** A gateway's subscription to the results of its session. */
final class GatewayPeer {
    final Link link;
    final long session;
    final ResultStream results = new ResultStream();

    /** The outcomes that two computations have produced. */
    final ResultStream confirmedResults = new ResultStream();

    /** False while results has only placements. The leader sends those too, so they wait for the next message. */
    boolean hasUrgentResults;

    GatewayPeer(Link link, long session) {
        this.link = link;
        this.session = session;
    }
}
