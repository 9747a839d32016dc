package com.hexmoor.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A simulated cluster with two gateways, whose relays and ledgers are either real or scripted. */
final class GatewayFixture {
    static final String ADMIN_SECRET = "admin-secret";
    static final long OPENING_BALANCE = 1000;

    final SimulatedCluster cluster;
    final Scheduler scheduler;
    final List<ScriptedRelay> relays = new ArrayList<>();
    final FrameClient admin;

    private GatewayFixture(
            Map<String, String> settings, boolean hasScriptedRelays, Function<NodeRuntime, Node> gatewayFactory) {
        ClusterConfig config = new Topology(Operations.LEDGERS, Operations.LEDGERS.size(), 2, 1)
                .createCluster(new UUID(0, 1), TokenSecrets.hashSecret(ADMIN_SECRET), new Settings(settings));
        cluster = new SimulatedCluster(1, config);
        scheduler = cluster.getScheduler();
        cluster.getNetwork().setMeanLatencyNanos(100 * Scheduler.MICROSECOND);
        for (SimulatedMachine machine : cluster.getMachines()) {
            Role role = machine.getConfig().role();
            machine.setMemoryBytes(64 << 20);
            if (role == Role.GATEWAY) {
                machine.start(gatewayFactory);
            } else if (!hasScriptedRelays || role == Role.SEQUENCER) {
                machine.start(NodeFactory::createNode);
            } else if (role == Role.RELAY) {
                machine.start(runtime -> {
                    // In place of the ledger nodes: a leader admits nothing before the first report.
                    var report = SchemaMessages.encodeMessage(DurablePositions.getDefaultInstance());
                    config.findNodes(Role.SEQUENCER)
                            .forEach(node -> runtime.connect(node.index()).send(report));
                    relays.add(new ScriptedRelay(runtime));
                    return relays.getLast();
                });
            }
        }
        BooleanSupplier isReady = () -> findMachines(Role.GATEWAY).stream()
                .map(machine -> machine.getRunningProcess().getNode().getStatus())
                .allMatch(status -> status.ready() && status.problems().isEmpty());
        assertThat(scheduler.runUntil(isReady, 30 * Scheduler.SECOND)).isTrue();
        admin = connectClient(0, ADMIN_SECRET);
    }

    /** Starts every node, and opens the accounts 1 to 9 on each ledger. */
    static GatewayFixture startCluster(Map<String, String> settings) {
        return startCluster(settings, GatewayNode::new);
    }

    static GatewayFixture startCluster(Map<String, String> settings, Function<NodeRuntime, Node> gatewayFactory) {
        var fixture = new GatewayFixture(settings, false, gatewayFactory);
        Operation[] openings = IntStream.range(0, 9 * Operations.LEDGERS.size())
                .mapToObj(index -> Operations.createOpening(index / 9, 1 + index % 9, OPENING_BALANCE))
                .toArray(Operation[]::new);
        assertThat(fixture.admin.submitOperations(openings)).allMatch(result -> result.outcome() == Outcome.COMMITTED);
        return fixture;
    }

    /** Starts the sequencers and the gateways, with a {@link ScriptedRelay} in each zone and no ledger nodes. */
    static GatewayFixture startWithScriptedRelays(Map<String, String> settings) {
        return startWithScriptedRelays(settings, GatewayNode::new);
    }

    static GatewayFixture startWithScriptedRelays(
            Map<String, String> settings, Function<NodeRuntime, Node> gatewayFactory) {
        return new GatewayFixture(settings, true, gatewayFactory);
    }

    /** Reports to the sequencers that a node of the first ledger has room for accountQuota accounts. It needs scripted relays. */
    void reportAccountQuota(long accountQuota) {
        var report = SchemaMessages.encodeMessage(
                DurablePositions.newBuilder().setAccountQuota(accountQuota).build());
        findMachines(Role.LEDGER).stream()
                .filter(machine -> machine.getConfig().ledgers().contains(0))
                .findFirst()
                .orElseThrow()
                .start(runtime -> {
                    runtime.getCluster()
                            .findNodes(Role.SEQUENCER)
                            .forEach(node -> runtime.connect(node.index()).send(report));
                    return new IdleNode();
                });
    }

    private static final class IdleNode implements Node {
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

    /** Opens a link that has sent nothing. */
    FrameClient openLink(int gatewayNumber) {
        return new FrameClient(cluster, getGateway(gatewayNumber).getSelf().index());
    }

    /** Opens a link and sends HELLO, without waiting for the answer. */
    FrameClient connectClient(int gatewayNumber, String secret) {
        FrameClient client = openLink(gatewayNumber);
        client.sendFrame(new Hello(secret)::encode);
        return client;
    }

    Reply.CreatedToken createToken(String principal, TokenRole role, ScopeRange... scope) {
        return admin.callGateway(new Request.CreateToken(principal, role, List.of(scope)), Reply.CreatedToken.class);
    }

    FrameClient connectWithNewToken(String principal, TokenRole role, ScopeRange... scope) {
        return connectClient(0, createToken(principal, role, scope).secret());
    }

    SimulatedProcess getGateway(int gatewayNumber) {
        return findMachines(Role.GATEWAY).get(gatewayNumber).getRunningProcess();
    }

    List<SimulatedMachine> findMachines(Role role) {
        return cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().role() == role)
                .toList();
    }

    SimulatedMachine findLeader() {
        return findMachines(Role.SEQUENCER).stream()
                .filter(machine -> machine.isActive()
                        && machine.getRunningProcess().getNode().getStatus().leader())
                .findFirst()
                .orElseThrow();
    }

    void runForMillis(long durationMillis) {
        scheduler.runFor(durationMillis * Scheduler.MILLISECOND);
    }
}
