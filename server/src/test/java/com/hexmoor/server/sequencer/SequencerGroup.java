package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.FetchSlice;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three production sequencers (indexes 0 to 2) among scripted gateways, relays and ledger nodes. */
final class SequencerGroup {
    static final int USD = 0;
    static final int EUR = 1;
    static final int NO_LEADER = -1;
    static final String ADMIN_HASH = "ad".repeat(32);

    final SimulatedCluster cluster;
    final Scheduler scheduler;
    final PublishedLog publishedLog = new PublishedLog();
    final List<TestGateway> gateways = new ArrayList<>();

    private final List<SimulatedProcess> ledgerProcesses = new ArrayList<>();
    private final List<SimulatedProcess> gatewayProcesses = new ArrayList<>();
    private final ArrayDeque<ByteReader> sliceReplies = new ArrayDeque<>();

    /** Starts every node. Segments and the cache are tiny unless settings says otherwise. */
    SequencerGroup(long seed, Map<String, String> settings) {
        this(seed, createConfig(new UUID(1, 1), settings));
    }

    private SequencerGroup(long seed, ClusterConfig config) {
        cluster = new SimulatedCluster(seed, config);
        scheduler = cluster.getScheduler();
        startNodes(cluster.getMachines());
        waitUntilReady();
    }

    /** Returns a group whose log has no layout, for tests that count the bytes of tiny segments. */
    static SequencerGroup createWithoutLoggedLayout(Map<String, String> settings) {
        ClusterConfig config = createConfig(new UUID(1, 1), settings);
        return new SequencerGroup(1, config.withLayout(config.layout().withClusterVersion(ClusterVersion.INITIAL)));
    }

    /** machines must be stopped, and include every gateway and ledger node. */
    void startNodes(List<SimulatedMachine> machines) {
        gateways.clear();
        gatewayProcesses.clear();
        ledgerProcesses.clear();
        for (SimulatedMachine machine : machines) {
            NodeConfig node = machine.getConfig();
            switch (node.role()) {
                case SEQUENCER -> machine.start(SequencerNode::new);
                case RELAY -> machine.start(runtime -> publishedLog.createRelay(runtime, node.zone()));
                case GATEWAY -> machine.start(TestGateway::new);
                case LEDGER, STANDBY -> machine.start(this::createLedgerNode);
                case SPARE -> {}
            }
        }
        scheduler.runFor(SECOND / 10);
        for (SimulatedMachine machine : cluster.getMachines()) {
            if (machine.getConfig().role() == Role.GATEWAY) {
                gatewayProcesses.add(machine.getRunningProcess());
                gateways.add((TestGateway) machine.getRunningProcess().getNode());
            } else if (machine.getConfig().role() == Role.LEDGER) {
                ledgerProcesses.add(machine.getRunningProcess());
            }
        }
    }

    static ClusterConfig createConfig(UUID clusterId, Map<String, String> settings) {
        var values = new HashMap<>(Map.of("log_segment_bytes", "2000", "log_cache_bytes", "1500"));
        values.putAll(settings);
        return new Topology(List.of("USD", "EUR"), 1, 2, 0).createCluster(clusterId, ADMIN_HASH, new Settings(values));
    }

    SimulatedMachine getMachine(int sequencer) {
        return cluster.getMachine(sequencer);
    }

    void start(int sequencer) {
        getMachine(sequencer).start(SequencerNode::new);
    }

    NodeStatus getStatus(int sequencer) {
        return getMachine(sequencer).getRunningProcess().getNode().getStatus();
    }

    double readMetric(int sequencer, String name) {
        return getMachine(sequencer).getRunningProcess().sumMetric(name);
    }

    boolean isReady(int sequencer) {
        return getMachine(sequencer).isActive() && getStatus(sequencer).ready();
    }

    int findLeader() {
        return IntStream.range(0, 3)
                .filter(sequencer -> isReady(sequencer) && getStatus(sequencer).leader())
                .findFirst()
                .orElse(NO_LEADER);
    }

    List<String> listSegments(int sequencer) {
        return getMachine(sequencer).getDisk().listPaths().stream()
                .filter(path -> path.startsWith("log/segment-"))
                .toList();
    }

    /** Stops a gateway for good, so that its unplaced chunks are never resent. */
    void crashGateway(int gateway) {
        gateways.remove(gateway);
        cluster.getMachine(gatewayProcesses.remove(gateway).getSelf().index()).crash();
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, 60 * SECOND)).as(description).isTrue();
    }

    void waitUntilReady() {
        waitUntil("all sequencers are ready", () -> IntStream.range(0, 3).allMatch(this::isReady));
    }

    void waitUntilPlaced() {
        waitUntil("every chunk is placed", () -> gateways.stream().allMatch(TestGateway::hasPlacedAll));
    }

    void runOnGateway(int gateway, Consumer<TestGateway> action) {
        gatewayProcesses.get(gateway).execute(() -> action.accept(gateways.get(gateway)));
    }

    /** Commits chunkCount chunks of five transfers on ledger, each in its own batch. */
    void commitChunks(int ledger, int chunkCount) {
        for (int index = 0; index < chunkCount; index++) {
            runOnGateway(0, gateway -> gateway.appendTransfers(ledger, 5));
            waitUntilPlaced();
        }
    }

    /** Reports to every sequencer that the replicas in the first zoneCount zones have ledger durable at position. */
    void reportDurable(int ledger, long position, int zoneCount) {
        var message = SchemaMessages.encodeMessage(DurablePositions.newBuilder()
                .addReplicas(
                        DurablePositions.Replica.newBuilder().setLedger(ledger).setPosition(position))
                .build());
        for (SimulatedProcess process : ledgerProcesses.subList(0, zoneCount)) {
            for (int sequencer = 0; sequencer < 3; sequencer++) {
                send(process, sequencer, message);
            }
        }
    }

    /** Returns the reply to one FETCH_SLICE, from its status on. */
    ByteReader fetchSlice(int sequencer, int ledger, LogCursor cursor) {
        return fetchSlice(sequencer, ledger, cursor, Integer.MAX_VALUE);
    }

    ByteReader fetchSlice(int sequencer, int ledger, LogCursor cursor, int maxBytes) {
        return fetchSlice(sequencer, ledger, encodeSliceRequest(ledger, cursor, maxBytes));
    }

    /** Like {@link #fetchSlice}, for a replica whose last record has no input hash. */
    ByteReader fetchAfterUnhashedRecord(int sequencer, int ledger, LogCursor cursor, long recordPosition) {
        FetchSlice request = createSliceRequest(ledger, cursor, Integer.MAX_VALUE)
                .setLastUnhashedPosition(recordPosition)
                .build();
        return fetchSlice(sequencer, ledger, SchemaMessages.encodeMessage(ledger, 0, request));
    }

    private ByteReader fetchSlice(int sequencer, int ledger, ByteWriter request) {
        sliceReplies.clear();
        send(ledgerProcesses.getFirst(), sequencer, request);
        waitUntil("the slice arrives", () -> !sliceReplies.isEmpty());
        ByteReader reply = sliceReplies.removeFirst();
        assertThat(MessageType.read(reply)).isEqualTo(MessageType.SLICE);
        assertThat(reply.readVarint()).isEqualTo(ledger);
        assertThat(reply.readVarint()).as("request id").isZero();
        return reply;
    }

    /** Sends a FETCH_SLICE, and does not wait for its reply. */
    void requestSlice(int sequencer, int ledger, LogCursor cursor, int maxBytes) {
        send(ledgerProcesses.getFirst(), sequencer, encodeSliceRequest(ledger, cursor, maxBytes));
    }

    private ByteWriter encodeSliceRequest(int ledger, LogCursor cursor, int maxBytes) {
        return SchemaMessages.encodeMessage(
                ledger, 0, createSliceRequest(ledger, cursor, maxBytes).build());
    }

    /** A cursor without an input hash gets that of the published log. */
    private FetchSlice.Builder createSliceRequest(int ledger, LogCursor cursor, int maxBytes) {
        long inputHash =
                cursor.inputHash() == 0 ? publishedLog.computeInputHash(ledger, cursor.position()) : cursor.inputHash();
        return FetchSlice.newBuilder()
                .setPosition(cursor.position())
                .setChecksum(cursor.checksum())
                .setInputHash(inputHash)
                .setMaxBytes(maxBytes);
    }

    /** Checks that sequencer serves exactly the published records of ledger from start to the end of the log. */
    void checkSlices(int sequencer, int ledger, LogCursor start) {
        LogCursor logEnd = publishedLog.getEnd();
        for (LogCursor cursor = start; !cursor.equals(logEnd); ) {
            ByteReader reply = fetchSlice(sequencer, ledger, cursor);
            assertThat(reply.readByte())
                    .as("status of sequencer %d for ledger %d at %s", sequencer, ledger, cursor)
                    .isEqualTo(Slice.STATUS_OK);
            byte[] actual =
                    Arrays.copyOfRange(reply.getArray(), reply.getOffset(), reply.getOffset() + reply.getRemaining());
            LogCursor.decode(reply);
            LogCursor end = LogCursor.decode(reply);
            assertThat(actual).isEqualTo(publishedLog.encodeSlice(ledger, cursor, end));
            cursor = end;
        }
    }

    /** Waits for a quiet group, and checks every acknowledgement against the published log. */
    void checkAcknowledgements() {
        waitUntilPlaced();
        scheduler.runFor(SECOND);
        gateways.forEach(publishedLog::checkSession);
        assertThat(getStatus(findLeader()).position())
                .isEqualTo(publishedLog.getEnd().position());
    }

    /** Sends an empty report once a second, since a leader admits nothing before its first one. */
    private Node createLedgerNode(NodeRuntime runtime) {
        var links = new PeerLinks(runtime);
        var report = SchemaMessages.encodeMessage(DurablePositions.getDefaultInstance());
        return new ScriptedNode((_, reply) -> sliceReplies.add(reply), nowNanos -> {
            IntStream.range(0, 3).forEach(sequencer -> links.getLink(sequencer).send(report));
            return nowNanos + SECOND;
        });
    }

    private void send(SimulatedProcess process, int sequencer, ByteWriter message) {
        process.execute(() -> process.connect(sequencer).send(message));
    }
}
