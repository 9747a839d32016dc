package com.hexmoor.server.process;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.ClusterFiles;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.NodeStatus;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Asks every node for its status over control links. */
public final class StatusCollector {
    /** Nodes that have not answered count as down once no other node has answered for this long. */
    private static final long SILENCE_TIMEOUT_MILLIS = 1500;

    private StatusCollector() {}

    /** Connects to every node with the key of the node named self, for use when no gateway answers. */
    public static ClusterStatus collectDirectly(ClusterFiles files, ClusterConfig cluster, NodeConfig self)
            throws IOException, InterruptedException {
        var log = new EventLog(self.id(), Level.ERROR, System.err);
        var transport = new Transport(
                files, cluster, self, 0, log, failure -> log.log(Level.ERROR, "fatal_error", "cause", failure));
        transport.getLoop().startWork(() -> _ -> Long.MAX_VALUE);
        try {
            return collect(cluster, new ControlClient(transport));
        } finally {
            transport.close();
        }
    }

    static ClusterStatus collect(ClusterConfig cluster, ControlClient control) throws InterruptedException {
        ByteWriter request = new ByteWriter().writeByte(ControlProtocol.GET_STATUS);
        List<CompletableFuture<NodeStatus>> replies = new ArrayList<>();
        var finished = new Semaphore(0);
        for (NodeConfig node : cluster.nodes()) {
            CompletableFuture<NodeStatus> reply =
                    control.sendRequest(node.index(), request).thenApply(ControlProtocol::decodeStatus);
            reply.whenComplete((_, _) -> finished.release());
            replies.add(reply);
        }
        int remainingCount = replies.size();
        while (remainingCount > 0 && finished.tryAcquire(SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
            remainingCount--;
        }
        return new ClusterStatus(cluster.nodes().stream()
                .map(node -> createReport(cluster, node, replies.get(node.index())))
                .toList());
    }

    private static ClusterStatus.NodeReport createReport(
            ClusterConfig cluster, NodeConfig node, Future<NodeStatus> reply) {
        Future.State state = reply.state();
        String problem = state == Future.State.RUNNING
                ? "does not answer: it is paused, overloaded or cut off"
                : "accepts no connection";
        boolean isUp = state == Future.State.SUCCESS;
        NodeStatus status = isUp ? reply.resultNow() : new NodeStatus(false, false, 0, List.of(), List.of(problem));
        List<ClusterStatus.ReplicaReport> replicas = status.replicas().stream()
                .map(replica -> new ClusterStatus.ReplicaReport(
                        replica.ledger(),
                        replica.position(),
                        HexFormat.of().toHexDigits(replica.stateHash()),
                        replica.waitingCount()))
                .toList();
        return new ClusterStatus.NodeReport(
                node.id(),
                node.role().getName(),
                node.zone(),
                isUp,
                status.ready(),
                status.leader(),
                status.position(),
                node.ledgers().stream().map(cluster.ledgers()::get).toList(),
                replicas,
                status.problems());
    }
}
