package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Records the calls into a scratch node. Node logic is deterministic, so a new node can repeat its work without any peer. */
final class InputRecorder implements Node {
    private record Input(long nanos, BiConsumer<Node, ScratchRuntime> call) {}

    private final ScratchRuntime runtime;
    private final Node node;
    private final long startNanos;
    private final List<Input> inputs = new ArrayList<>();

    InputRecorder(ScratchRuntime runtime) {
        this.runtime = runtime;
        startNanos = runtime.getNanoTime();
        runtime.deferBackgroundTasks();
        node = NodeFactory.createNode(runtime);
    }

    /** Repeats the calls on a new node, and throws unless that sends as many bytes as the recorded one. */
    void replayInputs() {
        var group = new ScratchRuntime.Group(runtime.getCluster());
        group.setNanoTime(startNanos);
        ScratchRuntime replayRuntime = group.createRuntime(runtime.getSelf().index());
        replayRuntime.deferBackgroundTasks();
        Node replayed = NodeFactory.createNode(replayRuntime);
        for (Input input : inputs) {
            group.setNanoTime(input.nanos);
            input.call.accept(replayed, replayRuntime);
        }
        if (replayRuntime.getSentBytes() != runtime.getSentBytes()) {
            throw new IllegalStateException("a replay has sentBytes=%d, expected=%d"
                    .formatted(replayRuntime.getSentBytes(), runtime.getSentBytes()));
        }
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        int linkIndex = runtime.findLinkIndex(link);
        int peer = link.getPeer();
        byte[] bytes = message.getArray();
        applyInput((target, owner) ->
                target.onMessage(owner.getOrAcceptLink(linkIndex, peer), new ByteReader(bytes.clone())));
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        applyInput((target, owner) -> {
            owner.runDeferredTasks();
            target.doWork(nowNanos);
        });
        return nowNanos;
    }

    @Override
    public NodeStatus getStatus() {
        return node.getStatus();
    }

    @Override
    public void shutDown(Runnable onStopped) {
        applyInput((target, _) -> target.shutDown(onStopped));
    }

    private void applyInput(BiConsumer<Node, ScratchRuntime> call) {
        inputs.add(new Input(runtime.getNanoTime(), call));
        call.accept(node, runtime);
    }
}
