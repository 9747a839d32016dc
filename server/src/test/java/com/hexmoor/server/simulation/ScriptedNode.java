package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.rpc.chunks.ChunkCache;
import com.hexmoor.server.rpc.chunks.MessageAssembler;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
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

    /** Creates a node whose messageHandler receives compact messages restored, as a root relay does. */
    public static ScriptedNode createAssembling(
            NodeRuntime runtime, BiConsumer<Link, ByteReader> messageHandler, LongUnaryOperator work) {
        var assembler = new MessageAssembler(runtime, new ChunkCache(runtime), messageHandler);
        return new ScriptedNode(
                assembler::onMessage, nowNanos -> Math.min(assembler.doWork(nowNanos), work.applyAsLong(nowNanos)));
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
