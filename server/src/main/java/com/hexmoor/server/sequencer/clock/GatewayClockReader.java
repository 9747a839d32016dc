package com.hexmoor.server.sequencer.clock;

import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchClock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** Reads gateways' wall clocks on links of its own, with one request in flight for each gateway. */
public final class GatewayClockReader {
    private record Request(Link link, LongConsumer onEpochMillis) {}

    private final PeerLinks links;

    /** By the gateway's node index. */
    private final Map<Integer, Request> requests = new HashMap<>();

    public GatewayClockReader(NodeRuntime runtime) {
        links = new PeerLinks(runtime);
    }

    /** Sends a request whose reply goes to onEpochMillis, unless the previous request to gateway is unanswered. */
    void requestTime(int gateway, LongConsumer onEpochMillis) {
        Link link = links.getLink(gateway);
        Request previous = requests.get(gateway);
        if (previous == null || !previous.link.equals(link)) {
            requests.put(gateway, new Request(link, onEpochMillis));
            link.send(SchemaMessages.encodeMessage(FetchClock.getDefaultInstance()));
        }
    }

    /** Handles a reply to FETCH_CLOCK from any link. */
    public void onReply(Link link, long epochMillis) {
        Request request = requests.get(link.getPeer());
        if (request != null && request.link.equals(link)) {
            requests.remove(link.getPeer());
            request.onEpochMillis.accept(epochMillis);
        }
    }
}
