package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.AccountQueue;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.ResultStream;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Follows each operation from its batch to its outcome: forwards its reads, evaluates the chains that name it, and
 * routes the first outcome. It remembers a fixed window of positions; whatever it misses, replicas and gateways fetch
 * from the replicas directly.
 */
final class Evaluator implements DependencyGraph.Listener, ResultStream.Handler, QueuePool.Owner {
    /** In the state ring: undecided, with a decision in the graph. Lower values name an entry of merges. */
    private static final int IN_GRAPH = -1;

    /** Above this many undecided operations, those outside the window are forgotten even while some are decided. */
    private static final int MAX_RETAINED_DECISIONS = 65_536;

    /** A batch gets layouts if the graph holds at least one decision for this many of its operations. */
    private static final int OPERATIONS_PER_DECISION = 8;

    final DependencyGraph graph;

    /** The multi-ledger outcomes that this zone found, for the other relays. */
    final ResultStream sharedOutcomes = new ResultStream();

    long linkCount;

    private final Feeds feeds;
    private final Gateways gateways;
    private final boolean evaluates;
    private final QueuePool queues = new QueuePool(Scheduling.DEFERRED, this);
    private final BatchWindow window;
    private final ReadMerges merges;

    /** By ledger: the replica that published last. */
    private final Int2ObjectHashMap<ReplicaPeer> publishers = new Int2ObjectHashMap<>();

    /** By position: an outcome, UNDECIDED, IN_GRAPH, or a merge. */
    private final int[] states;

    private final short[] gatewaySlots;
    private final int mask;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ByteReader reader = new ByteReader();
    private final Operation operation = new Operation();
    private final ByteWriter expandedReads = new ByteWriter();

    /** The window is the positions above this one. */
    private long floorPosition;

    /** Whether an operation outside the window has been decided since the last {@link #forgetExpired}. */
    private boolean hasDecidedExpired;

    /** The chains of the publication being applied; null while another relay's outcomes are. */
    private @Nullable Long2ObjectHashMap<AccountQueue> chains;

    Evaluator(Feeds feeds, Gateways gateways, BatchWindow window, int windowPositions, boolean evaluates) {
        this.window = window;
        merges = new ReadMerges(windowPositions / 4);
        this.feeds = feeds;
        this.gateways = gateways;
        this.evaluates = evaluates;
        graph = new DependencyGraph(List.of(queues), false, this);
        states = new int[windowPositions];
        gatewaySlots = new short[windowPositions];
        mask = windowPositions - 1;
        floorPosition = window.getHead().position();
    }

    /** Returns whether enough operations enter the graph to repay the slicer's work on a {@link CheckLayout} of each. */
    boolean needsLayouts(Batch batch) {
        return (long) graph.getUndecidedCount() * OPERATIONS_PER_DECISION
                >= batch.end().position() - batch.start().position();
    }

    /** Adding ringBase to an offset in the batch's array gives its ring offset in the window. */
    void addBatch(Batch batch, SlicedBatch sliced, long ringBase) {
        floorPosition = Math.max(floorPosition, batch.end().position() - states.length);
        long position = batch.start().position();
        for (Batch.Chunk chunk : batch.chunks()) {
            short slot = gateways.placeChunk(chunk, position + 1, batch.timeMillis());
            for (long last = position + chunk.operationCount(); position < last; ) {
                int index = (int) ++position & mask;
                states[index] = Outcome.UNDECIDED;
                gatewaySlots[index] = slot;
            }
        }
        feeds.addBatch(sliced, batch.timeMillis());
        LongArrayList operations = sliced.multiLedgerOperations;
        for (int index = 0; index < operations.size(); index += 3) {
            position = operations.getLong(index);
            if (position > floorPosition) {
                long location = operations.getLong(index + 1);
                location += CheckLayout.isLayout(location) ? 0 : ringBase;
                int merge = merges.start(position, location, operations.getLong(index + 2));
                states[(int) position & mask] = IN_GRAPH - 1 - merge;
            }
        }
    }

    /** Returns the outcome at a position that the relay has sliced, or UNDECIDED if it is not known. */
    int findOutcome(long position) {
        return position > floorPosition ? Math.max(states[(int) position & mask], 0) : Outcome.UNDECIDED;
    }

    void applyPublication(ReplicaPeer replica, ByteReader results) {
        chains = replica.chains;
        publishers.put(replica.ledger, replica);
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
        // Operations that wait for each other are decided one by one, and each needs the reads that it already has.
        boolean isProgressing = hasDecidedExpired;
        hasDecidedExpired = false;
        if (isProgressing && graph.getUndecidedCount() <= MAX_RETAINED_DECISIONS) {
            return;
        }
        for (Decision decision = graph.getOldest(), next; decision != null; decision = next) {
            next = graph.getNewer(decision);
            if (decision.position <= floorPosition && !decision.hasEntries()) {
                graph.removeDecision(decision);
            }
        }
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        int state = getState(position);
        if (state == Outcome.UNDECIDED) {
            recordOutcome(position, outcome, originalPosition, originalTimeMillis);
        } else if (state == IN_GRAPH) {
            Decision decision = graph.findDecision(position);
            if (decision != null) {
                decision.originalPosition = originalPosition;
                decision.originalTimeMillis = originalTimeMillis;
                graph.addOutcome(decision, outcome);
            }
        } else if (state < 0) {
            int participantCount = findParticipants(position, IN_GRAPH - 1 - state);
            finish(position, participants, participantCount, outcome, originalPosition, originalTimeMillis);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        int state = getState(position);
        int merge = IN_GRAPH - 1 - state;
        if (evaluates && state < IN_GRAPH && merges.isCompact(merge, position)) {
            if (merges.addPassed(merge, participantIndex, tightestRead)) {
                long mergedRead = merges.getTightestRead(merge);
                int outcome = Decision.toOutcome(Decision.encodeFailure(Rank.ACCOUNT, mergedRead));
                feeds.forward(
                        position,
                        participants,
                        merges.copyParticipants(merge, participants),
                        results -> results.addPassed(position, ResultStream.ALL_PARTICIPANTS, mergedRead));
                sharedOutcomes.addOutcome(position, outcome, 0, 0);
                recordOutcome(position, outcome, 0, 0);
            }
        } else if (state < 0) {
            Decision decision = getOrCreateDecision(position);
            if (loadChecks(decision)) {
                addPassedReads(decision, participantIndex);
            }
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (findOutcome(position) == Outcome.UNDECIDED) {
            Decision decision = getOrCreateDecision(position);
            if (decision.location == ReadMerges.FORGOTTEN) {
                addParticipant(decision, ledger);
            }
            addReads(decision, ledger, bytes, offset, length);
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
            graph.attach(getOrCreateDecision(position), queue.append(position, amount, rank, code, minimum, maximum));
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
        hasDecidedExpired |= decision.position <= floorPosition;
        finish(
                decision.position,
                participants,
                decision.copyParticipants(participants),
                outcome,
                decision.originalPosition,
                decision.originalTimeMillis);
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        // The next link continues from this queue's balance, so it stays until its chain ends.
    }

    @Override
    public void onClosed(AccountQueue queue, long overdraftLimit) {
        throw new IllegalStateException("a chain of account=" + queue.getAccount() + " holds a close");
    }

    /** Outside the window, only the graph can know a position. */
    private int getState(long position) {
        return position > floorPosition ? states[(int) position & mask] : IN_GRAPH;
    }

    /** Learns the participants of an operation outside the window, each of which must publish before it is decided. */
    private void addParticipant(Decision decision, int ledger) {
        int count = decision.copyParticipants(participants);
        for (int index = 0; index < count; index++) {
            if (participants[index] == ledger) {
                return;
            }
        }
        participants[count] = ledger;
        decision.setParticipants(participants, count + 1);
    }

    private void addReads(Decision decision, int ledger, byte[] bytes, int offset, int length) {
        boolean hasFailure = false;
        reader.wrap(bytes, offset, length);
        while (evaluates && reader.hasRemaining()) {
            int rank = reader.readByte();
            long read = reader.readSignedVarint();
            hasFailure |= LegRead.isFailure(read);
            // Unlike addRemoteReads, this visits the decision's entries only once it is complete or has failed.
            graph.addOwnRead(decision, rank, read);
        }
        // With evaluation on, the outcome follows, and only a failure is worth knowing sooner: it releases bounds.
        if (!evaluates || hasFailure) {
            feeds.forward(
                    decision.position,
                    participants,
                    decision.copyParticipants(participants),
                    results -> results.addReads(decision.position, ledger, bytes, offset, length));
        }
    }

    /** Expands the short form of a participant's reads, by the checks that the loaded operation has on its ledger. */
    private void addPassedReads(Decision decision, int participantIndex) {
        int ledger = operation.participants[participantIndex];
        expandedReads.clear().writeByte(participantIndex).writeSignedVarint(LegRead.PASSED);
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                expandedReads.writeByte(Rank.FIRST_LEG + leg).writeSignedVarint(LegRead.PASSED);
            }
        }
        for (int condition = 0; condition < operation.conditionCount; condition++) {
            if (operation.conditionLedgers[condition] == ledger) {
                expandedReads.writeByte(Rank.FIRST_CONDITION + condition).writeSignedVarint(LegRead.PASSED);
            }
        }
        addReads(decision, ledger, expandedReads.getArray(), 0, expandedReads.getLength());
    }

    /** Returns position's decision. A multi-ledger operation gets one only when a merge cannot decide it. */
    private Decision getOrCreateDecision(long position) {
        int state = getState(position);
        Decision decision = state == IN_GRAPH ? graph.findDecision(position) : null;
        if (decision != null) {
            return decision;
        }
        if (position > floorPosition) {
            states[(int) position & mask] = IN_GRAPH;
        }
        decision = graph.createDecision(position);
        int merge = IN_GRAPH - 1 - state;
        int participantCount = state < IN_GRAPH ? findParticipants(position, merge) : 0;
        decision.setParticipants(participants, participantCount);
        decision.location = participantCount > 0 ? merges.findLocation(merge, position) : ReadMerges.FORGOTTEN;
        if (loadChecks(decision)) {
            decision.setShape(OperationCodec.getShape(operation));
            for (int passed = merges.getPassedParticipants(merge); passed != 0; passed &= passed - 1) {
                addPassedReads(decision, Integer.numberOfTrailingZeros(passed));
            }
        }
        return decision;
    }

    /** Fills participants and returns their count, which is 0 if the operation is forgotten. */
    private int findParticipants(long position, int merge) {
        if (merges.isCompact(merge, position)) {
            return merges.copyParticipants(merge, participants);
        }
        if (!decodeOperation(merges.findLocation(merge, position))) {
            return 0;
        }
        System.arraycopy(operation.participants, 0, participants, 0, operation.participantCount);
        return operation.participantCount;
    }

    /** Fills operation with at least decision's participants and its checks' ledgers; false if they are forgotten. */
    private boolean loadChecks(Decision decision) {
        if (!CheckLayout.isLayout(decision.location)) {
            return decodeOperation(decision.location);
        }
        operation.participantCount = decision.copyParticipants(operation.participants);
        CheckLayout.unpack(decision.location, operation);
        return true;
    }

    private boolean decodeOperation(long ringOffset) {
        if (!window.findBytes(ringOffset, reader)) {
            return false;
        }
        Batch.decodeRecord(reader, operation);
        return true;
    }

    private void finish(
            long position,
            int[] ledgers,
            int ledgerCount,
            int outcome,
            long originalPosition,
            long originalTimeMillis) {
        // Each participant finds a duplicate's outcome in its own history.
        if (!Outcome.isDuplicate(outcome) && ledgerCount > 1) {
            feeds.forward(position, ledgers, ledgerCount, results -> results.addOutcome(position, outcome, 0, 0));
            for (int index = 0; index < ledgerCount && position <= floorPosition; index++) {
                // A publisher that is still catching up has no feed, and may be unable to reach one without this.
                ReplicaPeer publisher = publishers.get(ledgers[index]);
                if (publisher != null && publisher.publishing && !publisher.accepted) {
                    publisher.results.addOutcome(position, outcome, 0, 0);
                }
            }
        }
        if (chains != null && ledgerCount > 1) {
            sharedOutcomes.addOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
        if (position > floorPosition) {
            recordOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    private void recordOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        int index = (int) position & mask;
        states[index] = outcome;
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
