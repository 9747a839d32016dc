package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.AccountQueue;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.Entry;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.ResultStream;
import com.hexmoor.server.wire.Slice;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows each operation from its batch to its outcome: forwards its reads, evaluates the chains that name it, and
 * routes the first outcome. It remembers a fixed window of positions; whatever it misses, replicas and gateways fetch
 * from the replicas directly.
 */
final class Evaluator implements DependencyGraph.Listener, ResultStream.Handler, QueuePool.Owner {
    /** In the outcome ring: undecided, with a decision in the graph. */
    private static final short IN_GRAPH = -1;

    final DependencyGraph graph;

    /** The multi-ledger outcomes that this zone found, for the other relays. */
    final ResultStream sharedOutcomes = new ResultStream();

    long linkCount;

    private final Feeds feeds;
    private final Gateways gateways;
    private final boolean evaluates;
    private final QueuePool queues = new QueuePool(Scheduling.DEFERRED, this);
    private final short[] outcomes;
    private final short[] gatewaySlots;
    private final int mask;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ByteReader reader = new ByteReader();

    /** The window is the positions above this one. */
    private long floorPosition;

    /** The chains of the publication being applied; null while another relay's outcomes are. */
    private @Nullable Long2ObjectHashMap<AccountQueue> chains;

    Evaluator(Feeds feeds, Gateways gateways, int windowPositions, long startPosition, boolean evaluates) {
        this.feeds = feeds;
        this.gateways = gateways;
        this.evaluates = evaluates;
        graph = new DependencyGraph(List.of(queues), false, this);
        outcomes = new short[windowPositions];
        gatewaySlots = new short[windowPositions];
        mask = windowPositions - 1;
        floorPosition = startPosition;
    }

    void sliceBatch(Batch batch) {
        floorPosition = Math.max(floorPosition, batch.end().position() - outcomes.length);
        long position = batch.start().position();
        for (Batch.Chunk chunk : batch.chunks()) {
            short slot = gateways.placeChunk(chunk, position + 1, batch.timeMillis());
            for (long last = position + chunk.operationCount(); position < last; ) {
                int index = (int) ++position & mask;
                outcomes[index] = Outcome.UNDECIDED;
                gatewaySlots[index] = slot;
            }
        }
        long timeMillis = batch.timeMillis();
        Slice.visitRecords(batch, participants, (recordPosition, bytes, offset, length, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                feeds.addRecord(participants[index], recordPosition, timeMillis, bytes, offset, length);
            }
            if (participantCount > 1) {
                startDecision(recordPosition, reader.wrap(bytes, offset, length));
            }
        });
    }

    /** Returns the outcome at a position that the relay has sliced, or UNDECIDED if it is not known. */
    int findOutcome(long position) {
        return position > floorPosition ? Math.max(outcomes[(int) position & mask], 0) : Outcome.UNDECIDED;
    }

    void applyPublication(ReplicaPeer replica, ByteReader results) {
        chains = replica.chains;
        ResultStream.decode(results, this);
        graph.drain();
    }

    void applySharedOutcomes(ByteReader results) {
        chains = null;
        ResultStream.decode(results, this);
        graph.drain();
    }

    /** Drops a replica's chains, which cannot be continued once any of its results is missed. */
    void discardChains(ReplicaPeer replica) {
        replica.chains.values().forEach(this::discardChain);
        replica.chains.clear();
    }

    /** Forgets the undecided operations that have left the window and that no chain names. */
    void forgetExpired() {
        for (Decision decision = graph.getOldest(), next; decision != null; decision = next) {
            next = decision.getNewer();
            if (decision.position <= floorPosition && !decision.hasEntries()) {
                graph.removeDecision(decision);
            }
        }
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (position > floorPosition) {
            short state = outcomes[(int) position & mask];
            if (state != IN_GRAPH) {
                if (state == Outcome.UNDECIDED) {
                    recordOutcome(position, outcome, originalPosition, originalTimeMillis);
                }
                return;
            }
        }
        Decision decision = graph.findDecision(position);
        if (decision != null) {
            decision.originalPosition = originalPosition;
            decision.originalTimeMillis = originalTimeMillis;
            graph.addOutcome(decision, outcome);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (findOutcome(position) == Outcome.UNDECIDED) {
            Decision decision = getOrCreateDecision(position);
            feeds.forwardReads(decision, ledger, bytes, offset, length);
            if (evaluates) {
                graph.addRemoteReads(decision, bytes, offset, length);
            }
        }
    }

    @Override
    public void onChainLink(
            long position, long account, long delta, long amount, int rank, int code, long minimum, long maximum) {
        if (!evaluates || chains == null) {
            return;
        }
        linkCount++;
        AccountQueue queue = chains.get(account);
        if (queue == null) {
            queue = queues.takeQueue(account, 0);
            chains.put(account, queue);
        }
        int outcome = findOutcome(position);
        queue.addCommitted(outcome == Outcome.COMMITTED ? delta + amount : delta);
        if (outcome == Outcome.UNDECIDED) {
            graph.attach(getOrCreateDecision(position), queue.append(amount, rank, code, minimum, maximum, false));
            graph.scheduleAdvance(queue);
        }
    }

    @Override
    public void onChainEnd(long account) {
        AccountQueue queue = chains == null ? null : chains.remove(account);
        if (queue != null) {
            discardChain(queue);
        }
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        feeds.forwardOutcome(decision, outcome);
        if (chains != null && decision.participantCount > 1) {
            sharedOutcomes.addOutcome(
                    decision.position, outcome, decision.originalPosition, decision.originalTimeMillis);
        }
        if (decision.position > floorPosition) {
            recordOutcome(decision.position, outcome, decision.originalPosition, decision.originalTimeMillis);
        }
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        // The next link continues from this queue's balance, so it stays until its chain ends.
    }

    @Override
    public void onClosed(AccountQueue queue, Entry entry) {
        throw new IllegalStateException("a chain of account=" + queue.getAccount() + " holds a close");
    }

    private void startDecision(long position, ByteReader record) {
        record.readVarint();
        record.readVarint();
        int participantCount = OperationCodec.decodeParticipants(record, participants);
        Decision decision = createDecision(position);
        decision.setParticipants(participants, participantCount);
        decision.setShape(OperationCodec.decodeShape(record, participantCount));
    }

    private Decision getOrCreateDecision(long position) {
        Decision decision = graph.findDecision(position);
        return decision == null ? createDecision(position) : decision;
    }

    private Decision createDecision(long position) {
        if (position > floorPosition) {
            outcomes[(int) position & mask] = IN_GRAPH;
        }
        return graph.createDecision(position);
    }

    private void recordOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        int index = (int) position & mask;
        outcomes[index] = (short) outcome;
        GatewayPeer gateway = gateways.findBySlot(gatewaySlots[index]);
        if (gateway != null) {
            gateway.results().addOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    private void discardChain(AccountQueue queue) {
        graph.discardEntries(queue);
        queues.releaseQueue(queue);
    }
}
