package com.hexmoor.server;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.List;

/**
 * The logic of a spare, and of a replaced relay or gateway. The sequencers' probes bring it each layout, and its process restarts
 * when one gives it work. Until then it discards the messages of peers, whose links close with that restart.
 */
final class IdleNode implements Node {
    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.getPeer() == Link.CLIENT) {
            link.close();
        }
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        return Long.MAX_VALUE;
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(true, false, 0, List.of(), List.of());
    }
}
