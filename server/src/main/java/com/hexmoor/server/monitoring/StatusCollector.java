package com.hexmoor.server.monitoring;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.GetStatus;
import com.hexmoor.server.schema.StatusReply;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Asks every node for its status over control links. */
public final class StatusCollector {
    private static final long FIRST_ANSWER_TIMEOUT_NANOS = 10_000_000_000L;
    private static final long MIN_SILENCE_NANOS = 1_500_000_000;
    private static final long MAX_SILENCE_NANOS = 5_000_000_000L;

    private StatusCollector() {}

    /** Connects to every node with the key of the node named self, for use when no gateway answers. */
    public static ClusterStatus collectDirectly(ClusterFiles files, ClusterConfig cluster, NodeConfig self)
            throws IOException, InterruptedException {
        var log = new EventLog(self.id(), Level.ERROR, System.err);
        var transport = new Transport(
                files, cluster, self, 0, log, failure -> log.log(Level.ERROR, "fatal_error", "cause", failure));
        transport.getLoop().startWork(() -> _ -> Long.MAX_VALUE);
        try {
            var control = new ControlClient(transport);
            Queue<Layout> newerLayouts = new ConcurrentLinkedQueue<>();
            ClusterStatus status = collect(cluster, control, newerLayouts::add);
            // The file lacks the changes that another directory's command made, or that finished without a command.
            Optional<Layout> newest = newerLayouts.stream()
                    .filter(layout -> layout.isExtensionOf(cluster.layout()))
                    .max(Comparator.comparingLong(Layout::version));
            if (newest.isEmpty()) {
                return status;
            }
            transport.setCluster(cluster.withLayout(newest.get().withAddressesOf(cluster.layout())));
            return collect(transport.getCluster(), control);
        } finally {
            transport.close();
        }
    }

    static ClusterStatus collect(ClusterConfig cluster, ControlClient control) throws InterruptedException {
        return collect(cluster, control, _ -> {});
    }

    private static ClusterStatus collect(ClusterConfig cluster, ControlClient control, Consumer<Layout> onNewerLayout)
            throws InterruptedException {
        GetStatus request = GetStatus.newBuilder()
                .setLayoutVersion(cluster.layout().version())
                .build();
        List<CompletableFuture<StatusReply>> replies = new ArrayList<>();
        BlockingQueue<Boolean> successes = new LinkedBlockingQueue<>();
        List<NodeConfig> nodes = cluster.findActiveNodes();
        for (NodeConfig node : nodes) {
            CompletableFuture<StatusReply> reply = control.requestStatus(node.index(), request)
                    .thenApply(body -> {
                        if (body.hasLayout()) {
                            onNewerLayout.accept(Layout.decode(SchemaMessages.readField(body.getLayout())));
                        }
                        return body;
                    });
            reply.whenComplete((_, failure) -> successes.add(failure == null));
            replies.add(reply);
        }
        waitForAnswers(successes, replies.size());
        return new ClusterStatus(
                        IntStream.range(0, nodes.size())
                                .mapToObj(index -> createReport(cluster, nodes.get(index), replies.get(index)))
                                .toList(),
                        RepairReport.listRepairs(cluster.layout()))
                .addHashProblems();
    }

    /** Returns once all requests have ended, or after a silence that is long compared with the answers so far. */
    private static void waitForAnswers(BlockingQueue<Boolean> successes, int requestCount) throws InterruptedException {
        long startNanos = NodeLoop.getNanoTime();
        long timeoutNanos = FIRST_ANSWER_TIMEOUT_NANOS;
        for (int count = 0; count < requestCount; count++) {
            Boolean isSuccess = successes.poll(timeoutNanos, TimeUnit.NANOSECONDS);
            if (isSuccess == null) {
                return;
            }
            if (isSuccess) {
                timeoutNanos = Math.clamp(NodeLoop.getNanoTime() - startNanos, MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
            }
        }
    }

    private static ClusterStatus.NodeReport createReport(
            ClusterConfig cluster, NodeConfig node, Future<StatusReply> reply) {
        Future.State state = reply.state();
        String problem = state == Future.State.RUNNING
                ? "does not answer: it is paused, overloaded or cut off"
                : "does not answer: the connection failed";
        boolean isUp = state == Future.State.SUCCESS;
        // Nothing depends on a replaced node, so it may stay down.
        boolean isReplaced = cluster.layout().repair().isReplaced(node.index())
                && cluster.layout().isIdle(node.index());
        NodeStatus status = isUp
                ? StatusReplies.toStatus(reply.resultNow())
                : new NodeStatus(false, false, 0, List.of(), List.of(problem));
        List<ClusterStatus.ReplicaReport> replicas = status.replicas().stream()
                .map(replica -> new ClusterStatus.ReplicaReport(
                        replica.ledger(),
                        replica.position(),
                        HexFormat.of().toHexDigits(replica.stateHash()),
                        replica.waitingCount()))
                .toList();
        return new ClusterStatus.NodeReport(
                node.id(),
                isReplaced ? ClusterStatus.REPLACED_ROLE : node.role().getName(),
                node.zone(),
                isUp,
                status.ready(),
                status.leader(),
                status.position(),
                node.ledgers().stream()
                        .filter(ledger -> !cluster.layout().isMoveTarget(node.index(), ledger))
                        .map(cluster.ledgers()::get)
                        .toList(),
                replicas,
                isReplaced ? List.of() : status.problems(),
                status.warnings(),
                status.diskDaysLeft(),
                isUp ? reply.resultNow().getVersion() : null,
                isUp ? reply.resultNow().getKeyFingerprint() : null,
                isUp ? reply.resultNow().getClusterVersion() : null,
                isUp ? reply.resultNow().getMaxClusterVersion() : null);
    }
}
