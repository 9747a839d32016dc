package com.hexmoor.server.relay;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.LedgerNode;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.SubscribeResults;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Records a root relay's input for {@link RelayBenchmark}. Production relays and ledger nodes run in the simulator, which
 * charges no CPU time and so holds any rate; the sequencers and the gateway are scripted. Every outcome must equal the
 * serial executor's. It also prints the time in the calls of that relay and of the busiest replica, with cold caches.
 *
 * <p>Arguments: trace file, workload, account count, transfers per second, and seconds.
 *
 * <pre>
 * trace: varint position of the last account opening, events
 * event: varint time, varint peer, varint byte count, message; an empty message is a call of doWork
 * </pre>
 */
public final class RelayRecorder implements ResultStream.Handler {
    static final ClusterConfig CLUSTER = new Topology(
                    IntStream.range(0, 40).mapToObj(ledger -> "L" + ledger).toList(),
                    40,
                    1,
                    0,
                    RelayTree.recommendLeafCount(40))
            .createCluster(new UUID(0, 1), "", new Settings(Map.of("parallel_threshold", "1000000")));
    static final NodeConfig RELAY = CLUSTER.getNode("relay-0");
    static final long RELAY_MEMORY_BYTES = 2L << 30;

    private static final long SESSION = 1;
    private static final int TRANSFERS_PER_READ = 20;

    private final SimulatedCluster cluster = new SimulatedCluster(1, CLUSTER);
    private final SerialExecutor executor = new SerialExecutor();
    private final IntArrayList expectedOutcomes = new IntArrayList();
    private final List<Link> subscribers = new ArrayList<>();
    private final List<Link> relayLinks = new ArrayList<>();
    private final ByteWriter events = new ByteWriter();
    private final ByteWriter records = new ByteWriter();
    private final ByteWriter scratch = new ByteWriter();
    private final Operation operation = new Operation();
    private final long[] busyNanos = new long[CLUSTER.nodes().size()];
    private LogCursor cursor = LogCursor.START;
    private final BitSet answeredPositions = new BitSet();

    /** By position from 1: the operation's ledger, or -1 if it has several. */
    private final ByteWriter ledgers = new ByteWriter();

    public static void main(String[] arguments) throws IOException {
        var population = new Population(
                Workload.parseName(arguments[1]), CLUSTER.ledgers().size(), Long.parseLong(arguments[2]));
        int batchSize = Integer.parseInt(arguments[3]) / 1000;
        int seconds = Integer.parseInt(arguments[4]);
        var recorder = new RelayRecorder();
        recorder.startNodes();
        recorder.openAccounts(population);
        var trace = new ByteWriter().writeVarint(recorder.cursor.position());
        recorder.runTransfers(population, batchSize, seconds);
        Files.write(Path.of(arguments[0]), trace.writeBytes(recorder.events).toByteArray());
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        int expected = expectedOutcomes.getInt((int) position - 1);
        if (outcome != expected) {
            throw new IllegalStateException(
                    "position=%d has outcome=%d, but expected=%d".formatted(position, outcome, expected));
        }
        answeredPositions.set((int) position);
    }

    @Override
    public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
        for (long position = firstPosition; position <= lastPosition; position++) {
            if (ledgers.getArray()[(int) position - 1] == ledger) {
                onOutcome(position, Outcome.COMMITTED, 0, 0);
            }
        }
    }

    private void startNodes() {
        cluster.getNetwork().setMeanLatencyNanos(1500 * Scheduler.MICROSECOND);
        for (SimulatedMachine machine : cluster.getMachines()) {
            machine.setMemoryBytes(machine.getConfig().ledgers().isEmpty() ? RELAY_MEMORY_BYTES : 128 << 20);
            machine.start(this::createNode);
        }
        runMillis(2000);
    }

    private Node createNode(NodeRuntime runtime) {
        return switch (runtime.getSelf().role()) {
            case SEQUENCER ->
                new ScriptedNode((link, message) -> {
                    if (MessageType.read(message) == MessageType.SUBSCRIBE_BATCHES) {
                        subscribers.add(link);
                    }
                });
            case GATEWAY -> createGateway(runtime);
            case SPARE -> new ScriptedNode((_, _) -> {});
            case RELAY -> measureNode(runtime, new RelayNode(runtime));
            case LEDGER, STANDBY -> measureNode(runtime, new LedgerNode(runtime));
        };
    }

    private Node createGateway(NodeRuntime runtime) {
        for (NodeConfig relay : CLUSTER.findNodes(Role.RELAY)) {
            if (relay.zone() == RELAY.zone()) {
                relayLinks.add(runtime.connect(relay.index()));
                relayLinks
                        .getLast()
                        .send(SchemaMessages.encodeMessage(SubscribeResults.newBuilder()
                                .setSession(SESSION)
                                .build()));
            }
        }
        return new ScriptedNode((link, message) -> {
            if (MessageType.read(message) == MessageType.RESULTS) {
                ResultStream.decode(message, this);
            }
        });
    }

    private Node measureNode(NodeRuntime runtime, Node node) {
        int index = runtime.getSelf().index();
        return new ScriptedNode(
                (link, message) -> {
                    recordEvent(runtime, link.getPeer(), message);
                    busyNanos[index] -= System.nanoTime();
                    node.onMessage(link, message);
                    busyNanos[index] += System.nanoTime();
                },
                nowNanos -> {
                    recordEvent(runtime, 0, new ByteReader());
                    busyNanos[index] -= System.nanoTime();
                    long deadlineNanos = node.doWork(nowNanos);
                    busyNanos[index] += System.nanoTime();
                    return deadlineNanos;
                });
    }

    private void recordEvent(NodeRuntime runtime, int peer, ByteReader message) {
        if (runtime.getSelf().index() == RELAY.index()) {
            events.writeVarint(runtime.getNanoTime()).writeVarint(peer).writeVarint(message.getRemaining());
            events.writeBytes(message.getArray(), message.getOffset(), message.getRemaining());
        }
    }

    private void openAccounts(Population population) {
        for (int ledger = 0; ledger < population.getLedgerCount(); ledger++) {
            for (int index = 0; index < population.getAccountCount(ledger); index++) {
                population.fillOpening(ledger, index, operation);
                addOperation();
                // The replicas subscribe after the first batch.
                if (expectedOutcomes.size() == 1) {
                    runMillis(2000);
                } else if (expectedOutcomes.size() % 2000 == 0) {
                    runMillis(1);
                }
            }
        }
        runMillis(1000);
    }

    private void runTransfers(Population population, int batchSize, int seconds) {
        var generator = new TransferGenerator(population, 1, 1);
        int replicaIndex = CLUSTER.findReplicas(0).getFirst().index();
        long transferNumber = 0;
        var reads = new ByteWriter();
        for (int second = 1; second <= seconds; second++) {
            Arrays.fill(busyNanos, 0);
            for (int batch = 0; batch < 1000; batch++) {
                MessageType.READ_BALANCES
                        .startMessage(reads.clear())
                        .writeVarint(0)
                        .writeVarint(0)
                        .writeVarint(0);
                for (int count = 0; count < batchSize; count++) {
                    generator.fillTransfer(transferNumber++, operation);
                    addOperation();
                    // Each of the three roots gets a third of the reads of its ledgers, most of which are the first's.
                    if (transferNumber % (ClusterConfig.ZONE_COUNT * TRANSFERS_PER_READ) == 0
                            && operation.legLedgers[0] == 0) {
                        int ledger = operation.legLedgers[0];
                        int accountIndex = (int) (transferNumber % population.getAccountCount(ledger));
                        reads.writeVarint(transferNumber).writeVarint(ledger);
                        reads.writeVarint(population.getAccountNumber(accountIndex));
                    }
                }
                relayLinks.getFirst().send(reads);
                runMillis(1);
            }
            System.out.printf(
                    "second %d: relay %d ns, busiest replica %d ns per transfer%n",
                    second, busyNanos[RELAY.index()] / 1000 / batchSize, busyNanos[replicaIndex] / 1000 / batchSize);
        }
        runMillis(200);
        long outcomeCount = answeredPositions.cardinality();
        if (outcomeCount != cursor.position()) {
            throw new IllegalStateException("outcomeCount=" + outcomeCount + " at position=" + cursor.position());
        }
    }

    private void addOperation() {
        OperationCodec.encode(operation, scratch.clear().writeVarint(1));
        records.writeVarint(scratch.getLength()).writeBytes(scratch);
        ledgers.writeByte(operation.participantCount == 1 ? operation.participants[0] : -1);
        expectedOutcomes.addInt(executor.execute(operation, 1, expectedOutcomes.size() + 1, 0));
    }

    /** Sends the added operations as one batch, and then a heartbeat each millisecond. */
    private void runMillis(int millis) {
        for (int milli = 0; milli < millis; milli++) {
            var end = new LogCursor(expectedOutcomes.size(), 0);
            MessageType.BATCHES.startMessage(scratch.clear()).writeVarint(end.position());
            if (!records.isEmpty()) {
                int count = (int) (end.position() - cursor.position());
                var chunk = new Batch.Chunk(SESSION, end.position(), count, records.getArray(), 0, records.getLength());
                long timeMillis = cluster.getScheduler().getNowNanos() / Scheduler.MILLISECOND;
                new Batch(cursor, end, timeMillis, List.of(chunk)).encode(scratch);
            }
            subscribers.forEach(link -> link.send(scratch));
            records.clear();
            cursor = end;
            cluster.getScheduler().runFor(Scheduler.MILLISECOND);
        }
    }
}
