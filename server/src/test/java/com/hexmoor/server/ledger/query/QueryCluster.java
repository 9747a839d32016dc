package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.gateway.read.QueryCaller;
import com.hexmoor.server.gateway.read.QueryService;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A simulated gateway in zone 0, and in each zone one node with a {@link ModelReplica} of every ledger. */
final class QueryCluster {
    static final long TIMEOUT_NANOS = 10 * Scheduler.SECOND;

    final ModelLog log;
    final SimulatedCluster cluster;
    final List<SimulatedMachine> zones = new ArrayList<>();
    /** By zone, then by ledger. */
    final List<List<ModelReplica>> replicas = new ArrayList<>();

    QueryService service;

    /** The zone that discards queries while its links stay open, or -1. */
    int queryDroppingZone = -1;

    private final SimulatedMachine gateway;

    QueryCluster(long seed, int ledgerCount, int itemCount) {
        this(seed, ledgerCount, itemCount, Map.of());
    }

    QueryCluster(long seed, int ledgerCount, int itemCount, Map<String, String> overrides) {
        log = new ModelLog(seed, ledgerCount, itemCount);
        List<String> codes =
                IntStream.range(0, ledgerCount).mapToObj(index -> "L0" + index).toList();
        var settings = new Settings(Map.of("history_segment_bytes", Integer.toString(4096 << seed % 4)))
                .withOverrides(overrides);
        cluster = new SimulatedCluster(seed, new Topology(codes, 1, 1, 0).createCluster(new UUID(0, 1), "", settings));
        for (NodeConfig node : cluster.getConfig().findNodes(Role.LEDGER)) {
            zones.add(cluster.getMachine(node.index()));
            zones.getLast().start(this::createLedgerNode);
        }
        gateway = cluster.getMachine(
                cluster.getConfig().findNodes(Role.GATEWAY).getFirst().index());
        gateway.start(runtime -> {
            service = new QueryService(runtime, () -> null, ReplicaClient.Relays.NONE);
            return new ScriptedNode(
                    (link, message) -> {
                        message.readByte();
                        service.onReply(message);
                    },
                    service::doWork);
        });
    }

    void advanceZone(int zone, long executedPosition, long decidedPosition) {
        replicas.get(zone).forEach(replica -> replica.advance(executedPosition, decidedPosition));
        zones.get(zone).getRunningProcess().execute(() -> {});
    }

    void advanceAll(long executedPosition, long decidedPosition) {
        IntStream.range(0, zones.size()).forEach(zone -> advanceZone(zone, executedPosition, decidedPosition));
    }

    /** Starts a call, which receives a caller and a callback, and returns the list that receives its reply. */
    List<Reply> startCall(BiConsumer<QueryCaller, Consumer<Reply>> call) {
        var replies = new ArrayList<Reply>();
        gateway.getRunningProcess()
                .execute(() -> call.accept(
                        new QueryCaller(
                                ModelLog.PRINCIPAL,
                                gateway.getRunningProcess().getNanoTime() + TIMEOUT_NANOS,
                                () -> false),
                        reply -> {
                            var out = new ByteWriter();
                            reply.encode(out);
                            replies.add(Reply.decode(new ByteReader(out.toByteArray())));
                        }));
        return replies;
    }

    Reply awaitReply(List<Reply> replies) {
        cluster.getScheduler().runUntil(() -> !replies.isEmpty(), 2 * TIMEOUT_NANOS);
        assertThat(replies).hasSize(1);
        return replies.getFirst();
    }

    <T extends Reply> T call(Class<T> expectedType, BiConsumer<QueryCaller, Consumer<Reply>> call) {
        Reply reply = awaitReply(startCall(call));
        assertThat(reply).isInstanceOf(expectedType);
        return expectedType.cast(reply);
    }

    private Node createLedgerNode(NodeRuntime runtime) {
        var queues = new QueryQueues(runtime);
        List<ModelReplica> hosted = IntStream.range(
                        0, runtime.getCluster().ledgers().size())
                .mapToObj(ledger -> new ModelReplica(runtime, log, ledger, queues))
                .toList();
        int zone = replicas.size();
        replicas.add(hosted);
        return new ScriptedNode(
                (link, message) -> {
                    MessageType type = MessageType.read(message);
                    ReplicaQueries queries = hosted.get(message.readVarintAsInt()).queries;
                    if (type == MessageType.CANCEL_QUERY) {
                        queries.onCancellation(link, message);
                    } else if (zone != queryDroppingZone) {
                        queries.onQuery(link, message);
                    }
                },
                nowNanos -> hosted.stream()
                        .mapToLong(replica -> replica.doWork(nowNanos))
                        .min()
                        .orElseThrow());
    }
}
