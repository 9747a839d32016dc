package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.ChunkCache;
import com.hexmoor.server.rpc.chunks.MessageAssembler;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.schema.SubscribeResults;
import com.hexmoor.server.simulation.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Stands in for a relay and its zone's ledgers. It commits every operation, in order and at a limited rate, and
 * reports the queueing delay as the lag of the first ledger.
 */
final class ScriptedRelay implements Node {
    static final ClusterHealth.Ledger HEALTHY = new ClusterHealth.Ledger(true, 0, false, List.of(), List.of(8));

    /** A real replica reports to its relay at this interval. */
    private static final long HEALTH_INTERVAL_NANOS = 50 * Scheduler.MILLISECOND;

    private record QueuedChunk(
            long session, long firstPosition, int operationCount, long timeMillis, long arrivalNanos, long doneNanos) {}

    /** A READ_BALANCES message that the test answers. */
    record BalanceRead(Link gateway, long minPosition, List<Long> tokens, List<Long> accounts) {
        void sendItem(int index, long position, int state, long balance) {
            var results = new ResultStream();
            results.addBalance(tokens.get(index), position, new AccountRecord(accounts.get(index), balance, 0, state));
            sendResults(gateway, results);
        }
    }

    /** Replaces the reported health of a ledger. */
    final Map<Integer, ClusterHealth.Ledger> healthOverrides = new HashMap<>();

    final List<BalanceRead> balanceReads = new ArrayList<>();

    /** If it is the slower one, the second replica determines the lag. */
    long secondReplicaNanosPerOperation;

    int outcome = Outcome.COMMITTED;
    long originalAgeMillis;
    int maxLagMillis;
    long nanosPerOperation;
    long chunkCount;

    private final NodeRuntime runtime;
    private final PeerLinks peerLinks;
    private final MessageAssembler assembler;
    private final Map<Long, Link> gateways = new LinkedHashMap<>();
    private final ArrayDeque<QueuedChunk> queue = new ArrayDeque<>();
    private final ArrayDeque<QueuedChunk> secondReplicaQueue = new ArrayDeque<>();
    private Link sequencerLink;
    private long position;
    private long nextHealthNanos;

    ScriptedRelay(NodeRuntime runtime) {
        this.runtime = runtime;
        peerLinks = new PeerLinks(runtime);
        assembler = new MessageAssembler(runtime, new ChunkCache(runtime), this::routeMessage);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        assembler.onMessage(link, message);
    }

    private void routeMessage(Link link, ByteReader message) {
        switch (MessageType.read(message)) {
            case SUBSCRIBE_RESULTS ->
                gateways.put(
                        SchemaMessages.parseBody(SubscribeResults.parser(), message)
                                .getSession(),
                        link);
            case BATCHES -> {
                message.readVarint();
                while (message.hasRemaining()) {
                    queueBatch(Batch.decode(message));
                }
            }
            case READ_BALANCES -> {
                var read = new BalanceRead(link, message.readVarint(), new ArrayList<>(), new ArrayList<>());
                message.readVarint();
                message.readVarint();
                while (message.hasRemaining()) {
                    read.tokens.add(message.readVarint());
                    message.readVarint();
                    read.accounts.add(message.readVarint());
                }
                balanceReads.add(read);
            }
            default -> link.close();
        }
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        return Math.min(assembler.doWork(nowNanos), runTimers(nowNanos));
    }

    private long runTimers(long nowNanos) {
        Link link = peerLinks.getLink(runtime.getSelf().zone());
        if (!link.equals(sequencerLink)) {
            sequencerLink = link;
            link.send(SchemaMessages.encodeMessage(
                    SubscribeBatches.newBuilder().setAfterPosition(position).build()));
        }
        while (!queue.isEmpty() && queue.getFirst().doneNanos <= nowNanos) {
            QueuedChunk chunk = queue.removeFirst();
            var results = new ResultStream();
            for (int offset = 0; offset < chunk.operationCount; offset++) {
                results.addOutcome(chunk.firstPosition + offset, outcome, 0, chunk.timeMillis - originalAgeMillis);
            }
            sendResults(gateways.get(chunk.session), results);
        }
        if (nowNanos >= nextHealthNanos) {
            nextHealthNanos = nowNanos + HEALTH_INTERVAL_NANOS;
            sendHealth();
        }
        return queue.isEmpty() ? nextHealthNanos : Math.min(nextHealthNanos, queue.getFirst().doneNanos);
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(true, false, position, List.of(), List.of());
    }

    private void queueBatch(Batch batch) {
        for (Batch.Chunk chunk : batch.chunks()) {
            if (gateways.containsKey(chunk.session())) {
                var results = new ResultStream();
                results.addPlacement(chunk.sequenceNumber(), position + 1, batch.timeMillis());
                sendResults(gateways.get(chunk.session()), results);
                addChunk(queue, chunk, batch.timeMillis(), nanosPerOperation);
                addChunk(
                        secondReplicaQueue,
                        chunk,
                        batch.timeMillis(),
                        Math.max(nanosPerOperation, secondReplicaNanosPerOperation));
                chunkCount++;
            }
            position += chunk.operationCount();
        }
    }

    private void addChunk(ArrayDeque<QueuedChunk> target, Batch.Chunk chunk, long timeMillis, long operationNanos) {
        long nowNanos = runtime.getNanoTime();
        long startNanos = target.isEmpty() ? nowNanos : Math.max(nowNanos, target.getLast().doneNanos);
        long doneNanos = startNanos + operationNanos * chunk.operationCount();
        target.add(new QueuedChunk(
                chunk.session(), position + 1, chunk.operationCount(), timeMillis, nowNanos, doneNanos));
    }

    private int measureDelayMillis(ArrayDeque<QueuedChunk> source) {
        return source.isEmpty()
                ? 0
                : (int) ((runtime.getNanoTime() - source.getFirst().arrivalNanos) / Scheduler.MILLISECOND);
    }

    private void sendHealth() {
        secondReplicaQueue.removeIf(chunk -> chunk.doneNanos <= runtime.getNanoTime());
        int lagMillis = measureDelayMillis(secondReplicaQueue);
        maxLagMillis = Math.max(maxLagMillis, lagMillis);
        var first = new ClusterHealth.Ledger(
                true,
                lagMillis,
                false,
                List.of(),
                HEALTHY.liveNodes(),
                new ClusterHealth.Load(measureDelayMillis(queue), position, position));
        List<ClusterHealth.Ledger> ledgers = IntStream.range(0, Operations.LEDGERS.size())
                .mapToObj(ledger -> healthOverrides.getOrDefault(ledger, ledger == 0 ? first : HEALTHY))
                .toList();
        var health = new RelayHealth(position, new BitSet(), new TreeMap<>());
        health.servedLedgers().set(0, ledgers.size());
        ledgers.forEach(ledger -> health.ledgers().put(health.ledgers().size(), ledger));
        health.encodeMessages(
                runtime.getMaxMessageBytes(), out -> gateways.values().forEach(gateway -> gateway.send(out)));
    }

    private static void sendResults(Link gateway, ResultStream results) {
        ByteWriter out = MessageType.RESULTS.startMessage();
        results.drainTo(out);
        gateway.send(out);
    }
}
