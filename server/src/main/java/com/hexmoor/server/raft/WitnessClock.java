package com.hexmoor.server.raft;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.runtime.PeerSupport;
import com.hexmoor.server.wire.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of the wall clock of a node that is no sequencer, as offsets from this node's monotonic clock in milliseconds.
 * They widen with age instead of expiring, so that they also hold right after a pause of this node.
 */
final class WitnessClock {
    final int peer;

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private @Nullable Link requestLink;
    private long requestMillis;
    private long sampleMillis;
    private long lowerOffset = GroupClock.UNKNOWN_OFFSET;
    private long upperOffset = GroupClock.NO_UPPER_OFFSET;
    private boolean isUnsupported;

    WitnessClock(NodeRuntime runtime, PeerLinks links, int peer) {
        this.runtime = runtime;
        this.links = links;
        this.peer = peer;
    }

    /** Returns whether the node last ran a release that does not report its clock. */
    boolean isUnsupported() {
        return isUnsupported;
    }

    long getLowerOffset(long nowMillis) {
        return lowerOffset - GroupClock.computeSlewMillis(sampleMillis, nowMillis);
    }

    long getUpperOffset(long nowMillis) {
        return upperOffset + GroupClock.computeSlewMillis(sampleMillis, nowMillis);
    }

    void reduceLowerOffset(long millis) {
        lowerOffset -= millis;
    }

    /** Sends a request, unless the previous one is unanswered. */
    void sendRequest(long nowMillis) {
        Link link = links.getLink(peer);
        PeerSupport support = runtime.getClockSupport(link);
        if (support != PeerSupport.UNKNOWN) {
            isUnsupported = support == PeerSupport.UNSUPPORTED;
        }
        if (support == PeerSupport.SUPPORTED && !link.equals(requestLink)) {
            requestLink = link;
            requestMillis = nowMillis;
            link.send(new ByteWriter(1).writeByte(MessageType.FETCH_CLOCK));
        }
    }

    /** Intersects the reply's bounds with the previous ones, unless they are disjoint because the clock has jumped. */
    void onReply(Link link, long epochMillis, long nowMillis) {
        if (!link.equals(requestLink)) {
            return;
        }
        requestLink = null;
        long lower = Math.max(epochMillis - nowMillis, getLowerOffset(nowMillis));
        long upper = Math.min(epochMillis - requestMillis, getUpperOffset(nowMillis));
        lowerOffset = lower <= upper ? lower : epochMillis - nowMillis;
        upperOffset = lower <= upper ? upper : epochMillis - requestMillis;
        sampleMillis = nowMillis;
    }
}
