package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.simulation.ScriptedNode;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures three sequencer processes with TLS and fsync on loopback ports from 21000, under open-loop load from two
 * gateways and with a subscribed relay each. Arguments: a new directory, megabytes a second, and optionally the signal
 * (KILL, STOP or TERM) that the leader gets halfway through the measured 10 seconds.
 */
public final class SequencerBenchmark {
    private static final int FIRST_PORT = 21_000;
    private static final long CHUNK_INTERVAL_NANOS = 1_000_000;
    private static final Duration HALF_DURATION = Duration.ofSeconds(5);

    private record Acknowledgement(long timeNanos, long latencyNanos) {}

    private final ConcurrentLinkedQueue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
    private final AtomicLong relayedPosition = new AtomicLong();
    private final List<Process> sequencers = new ArrayList<>();
    private final ByteWriter records = new ByteWriter();
    private final ClusterFiles files;
    private final ClusterConfig cluster;
    private int recordCount;

    private SequencerBenchmark(Path directory, int megabytesPerSecond) {
        files = new ClusterFiles(directory);
        cluster = ClusterInitializer.initialize(files, (clusterId, tokenHash) -> {
            ClusterConfig plan =
                    new Topology(List.of("USD"), 1, 2, 0).createCluster(clusterId, tokenHash, new Settings(Map.of()));
            return plan.withNodes(plan.nodes().stream()
                    .map(node -> node.withAddress(node.host(), FIRST_PORT + 3 * node.index()))
                    .toList());
        });
        var operation = new Operation();
        for (; records.getLength() < megabytesPerSecond * 1000 / 2; recordCount++) {
            var record = new ByteWriter().writeVarint(TokenTable.ADMIN_PRINCIPAL);
            operation.resetTransfer(1, recordCount).addLeg(0, 1L << 60, -5000).addLeg(0, 1L << 50, 5000);
            OperationCodec.encode(operation, record);
            records.writeVarint(record.getLength()).writeBytes(record);
        }
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        var benchmark = new SequencerBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> benchmark.sequencers.forEach(Process::destroyForcibly)));
        benchmark.run(arguments.length > 2 ? arguments[2] : null);
        System.exit(0);
    }

    private void run(@Nullable String signal) throws IOException, InterruptedException {
        for (NodeConfig node : cluster.nodes()) {
            switch (node.role()) {
                case SEQUENCER -> startSequencer(node);
                case RELAY -> startInProcess(node, this::createRelay);
                case GATEWAY -> startInProcess(node, runtime -> new LoadGenerator(runtime).createNode());
                case LEDGER, STANDBY -> startInProcess(node, this::createReplica);
                case SPARE -> {}
            }
        }
        Thread.sleep(HALF_DURATION.multipliedBy(3));
        acknowledgements.clear();
        List<Duration> startCpu =
                sequencers.stream().map(SequencerBenchmark::getCpuTime).toList();
        Thread.sleep(HALF_DURATION);
        int leader = findLeader();
        double[] cores = IntStream.range(0, sequencers.size())
                .mapToDouble(index -> getCpuTime(sequencers.get(index))
                                .minus(startCpu.get(index))
                                .toMillis()
                        / 5e3)
                .toArray();
        if (signal != null) {
            String pid = Long.toString(sequencers.get(leader).pid());
            new ProcessBuilder("bash", "-c", "kill -s \"$0\" \"$1\"", signal, pid)
                    .start()
                    .waitFor();
        }
        Thread.sleep(HALF_DURATION);
        List<Acknowledgement> measured = List.copyOf(acknowledgements);
        long[] latencies = measured.stream()
                .mapToLong(Acknowledgement::latencyNanos)
                .sorted()
                .toArray();
        long[] times =
                measured.stream().mapToLong(Acknowledgement::timeNanos).sorted().toArray();
        long longestGap = IntStream.range(1, times.length)
                .mapToLong(index -> times[index] - times[index - 1])
                .max()
                .orElseThrow();
        System.out.printf(
                "%.0f MB/s, p50 %.1f ms, p99 %.1f ms, longest gap %.0f ms, leader %.2f cores, follower %.2f cores%n",
                latencies.length * (double) records.getLength() / 1e7,
                latencies[latencies.length / 2] / 1e6,
                latencies[latencies.length * 99 / 100] / 1e6,
                longestGap / 1e6,
                cores[leader],
                cores[(leader + 1) % cores.length]);
    }

    private static Duration getCpuTime(Process process) {
        return process.info().totalCpuDuration().orElseThrow();
    }

    private int findLeader() throws IOException {
        for (NodeConfig node : cluster.findNodes(Role.SEQUENCER)) {
            String events = Files.readString(files.directory().resolve(node.id() + ".log"));
            if (events.lastIndexOf("leader_elected") > events.lastIndexOf("leader_stepped_down")) {
                return node.index();
            }
        }
        throw new IllegalStateException("no sequencer is the leader");
    }

    private void startSequencer(NodeConfig node) throws IOException {
        Path directory = files.directory();
        sequencers.add(new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx2g",
                        "-XX:MaxNewSize=256m",
                        "-XX:MaxGCPauseMillis=10",
                        "-XX:ActiveProcessorCount=4",
                        "-XX:-UsePerfData",
                        "-XX:+UseTransparentHugePages",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        directory.toString(),
                        node.id(),
                        directory.resolve(node.id()).toString())
                .redirectError(directory.resolve(node.id() + ".log").toFile())
                .start());
    }

    private void startInProcess(NodeConfig node, Function<NodeRuntime, Node> nodeFactory) throws IOException {
        var log = new EventLog(node.id(), Level.ERROR, System.err);
        new NodeProcess(files, cluster, node, files.directory().resolve(node.id()), log, Throwable::printStackTrace)
                .start(nodeFactory);
    }

    private Node createRelay(NodeRuntime runtime) {
        var links = new PeerLinks(runtime);
        var subscribedLink = new Link[1];
        return ScriptedNode.createAssembling(
                runtime,
                (_, message) -> {
                    if (MessageType.read(message) == MessageType.BATCHES) {
                        relayedPosition.accumulateAndGet(message.readVarint(), Math::max);
                    }
                },
                nowNanos -> {
                    Link link = links.getLink(runtime.getSelf().zone());
                    if (!link.equals(subscribedLink[0])) {
                        subscribedLink[0] = link;
                        link.send(SchemaMessages.encodeMessage(SubscribeBatches.newBuilder()
                                .setAfterPosition(-1)
                                .build()));
                    }
                    return nowNanos + 100_000_000;
                });
    }

    /** Reports the relayed position as durable once a second, so that the sequencers recycle their segments. */
    private Node createReplica(NodeRuntime runtime) {
        var links = new PeerLinks(runtime);
        return new ScriptedNode((_, _) -> {}, nowNanos -> {
            var report = SchemaMessages.encodeMessage(DurablePositions.newBuilder()
                    .addReplicas(
                            DurablePositions.Replica.newBuilder().setLedger(0).setPosition(relayedPosition.get()))
                    .build());
            cluster.findNodes(Role.SEQUENCER)
                    .forEach(node -> links.getLink(node.index()).send(report));
            return nowNanos + 1_000_000_000;
        });
    }

    /** Appends a chunk each millisecond, except while 64 MiB wait, and times it from its intended start. */
    private final class LoadGenerator implements SequencerClient.Listener {
        private final SequencerClient client;
        private final List<Long> intendedNanos = new ArrayList<>();
        private final NodeRuntime runtime;
        private long nextChunkNanos;

        LoadGenerator(NodeRuntime runtime) {
            this.runtime = runtime;
            client = new SequencerClient(
                    runtime, new PeerLinks(runtime), runtime.getSelf().index(), this);
            nextChunkNanos = runtime.getNanoTime();
        }

        Node createNode() {
            return new ScriptedNode(this::onMessage, this::doWork);
        }

        @Override
        public void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis) {
            long latencyNanos = runtime.getNanoTime() - intendedNanos.get((int) sequenceNumber - 1);
            acknowledgements.add(new Acknowledgement(runtime.getNanoTime(), latencyNanos));
        }

        @Override
        public void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced) {}

        @Override
        public void onTokenTableChanged(TokenTable table) {}

        private void onMessage(Link link, ByteReader message) {
            client.onMessage(link, MessageType.read(message), message);
        }

        private long doWork(long nowNanos) {
            for (; nextChunkNanos <= nowNanos; nextChunkNanos += CHUNK_INTERVAL_NANOS) {
                if (client.getUnplacedBytes() < 64 << 20) {
                    intendedNanos.add(nextChunkNanos);
                    var tokens = new ChunkTokens();
                    for (int index = 0; index < recordCount; index++) {
                        tokens.addOperation(1);
                    }
                    client.appendChunk(tokens, records.getArray(), 0, records.getLength());
                }
            }
            return Math.min(nextChunkNanos, client.doWork(nowNanos));
        }
    }
}
