package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.rpc.handshake.Membership;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Passes a few layout changes between two scratch nodes. The first real change reaches every node in turn, on the path
 * of every transfer, and would otherwise load and link this code there.
 */
final class LayoutWarmUp implements Node {
    private LayoutWarmUp() {}

    /** Returns the layout at which the receiving node ends. */
    static Layout runChanges() {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 0), "", new Settings(Map.of()));
        var group = new ScratchRuntime.Group(cluster);
        NodeConfig replica = cluster.findReplicas(0).getFirst();
        Membership sender = startNode(group, cluster.nodes().getFirst());
        Membership receiver = startNode(group, replica);
        sender.openLink(replica.index(), false, group.createRuntime(0)::connect);
        List<UnaryOperator<Layout>> changes = List.of(
                layout -> LayoutChanges.addNode(layout, "target", Role.LEDGER, replica.zone(), "host", 1),
                layout -> LayoutChanges.moveReplica(layout, "USD", replica.id(), "target"),
                layout -> LayoutChanges.finishMove(layout, layout.moves().getFirst()));
        for (UnaryOperator<Layout> change : changes) {
            sender.adoptLayout(change.apply(sender.getCluster().layout()));
            group.runStep();
        }
        return receiver.getCluster().layout();
    }

    private static Membership startNode(ScratchRuntime.Group group, NodeConfig node) {
        NodeRuntime runtime = group.createRuntime(node.index());
        var membership = new Membership(runtime, runtime.getDisk(), runtime.getCluster(), node.id(), _ -> {});
        membership.setNode(new LayoutWarmUp());
        group.getNodes().put(node.index(), membership);
        return membership;
    }

    @Override
    public void onMessage(Link link, ByteReader message) {}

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
