package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;

/** A node made of two functions, which stands in for the peer of the node under test. */
public record ScriptedNode(BiConsumer<Link, ByteReader> messageHandler, LongUnaryOperator work) implements Node {
    /** Creates a node that has no timers. */
    public ScriptedNode(BiConsumer<Link, ByteReader> messageHandler) {
        this(messageHandler, nowNanos -> Long.MAX_VALUE);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        messageHandler.accept(link, message);
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        return work.applyAsLong(nowNanos);
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(true, false, 0, List.of(), List.of());
    }
}
