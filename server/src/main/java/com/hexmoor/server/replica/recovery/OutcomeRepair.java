package com.hexmoor.server.replica.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.engine.LedgerEngine;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ResultStream;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * The exchange of reads and outcomes directly between replicas. It finishes every operation whose reads a relay did
 * not deliver, after a restart or a lost link, so relays may forget anything.
 */
public final class OutcomeRepair {
    /** How long an operation from a relay's feed waits for the relay before siblings, and then participants, are asked. */
    public static final long DELAY_NANOS = 300_000_000;

    private static final long MIN_INTERVAL_NANOS = 10_000_000;
    private static final long MAX_INTERVAL_NANOS = 500_000_000;
    private static final int MAX_LOOKUPS = 64;
    private static final long MAX_QUEUED_BYTES = 4 << 20;

    // Slow replies show that this node or its peers are congested, which is also when most operations are overdue. More
    // rounds would then starve the feeds that finish them; see journal/admission-control.md.
    private static final int BACKOFF_LATENCY_FACTOR = 3;
    private static final long MAX_BACKOFF_NANOS = 3_000_000_000L;
    /** A small round adds little load, so one slow peer does not delay it. */
    private static final long MAX_BACKOFF_NANOS_PER_OPERATION = 500_000;

    // While a ledger is down, the same operations wait for minutes. A round then asks only about the oldest ones, the
    // recent ones and a rotating part of the others; see journal/stalled-ledgers.md.
    private static final int OLDEST_COUNT = 128;
    private static final long RECENT_NANOS = 5_000_000_000L;
    /** Coprime to every count of replicas, so that the two rotations reach each replica for each operation. */
    private static final int ROTATION_ROUNDS = 11;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private final PeerLinks peers;
    private final List<NodeConfig> siblings;
    private long oldestPosition;
    private long oldestSinceNanos;
    private long stalledPosition;
    private boolean repairedOldest;
    private long intervalNanos;
    private long nextRoundNanos;
    private long lastRoundNanos;
    private long backoffEndNanos;
    private int roundCount;
    private long repeatedRoundCount;
    private int lookupCount;

    public OutcomeRepair(
            NodeRuntime runtime,
            int ledger,
            LedgerEngine engine,
            History history,
            PeerLinks peers,
            List<NodeConfig> siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
        this.peers = peers;
        this.siblings = siblings;
    }

    public long getRoundCount() {
        return roundCount;
    }

    /**
     * Returns the number of rounds that followed one which left the oldest operation undecided. A whole rotation of
     * partial rounds counts as one.
     */
    public long getRepeatedRoundCount() {
        return repeatedRoundCount;
    }

    /** Returns the position of the oldest undecided operation if a round has asked about it, and otherwise 0. */
    public long getStalledPosition() {
        return stalledPosition;
    }

    public long doWork(long nowNanos) {
        Decision oldest = engine.getOldestUndecided();
        if (oldest == null || oldest.position != stalledPosition) {
            stalledPosition = 0;
        }
        if (oldest == null) {
            return Long.MAX_VALUE;
        }
        if (oldest.position != oldestPosition) {
            oldestPosition = oldest.position;
            oldestSinceNanos = nowNanos;
            // While the relay makes progress, however late, a second exchange would only add to the load.
            boolean followsRelay = oldest.repairNanos > 0 && !repairedOldest;
            nextRoundNanos = Math.max(
                    followsRelay ? nowNanos + DELAY_NANOS / 2 : oldest.repairNanos, lastRoundNanos + getMinInterval());
            intervalNanos = 0;
        }
        repairedOldest = false;
        if (nowNanos >= getDueNanos(oldest)) {
            lastRoundNanos = nowNanos;
            stalledPosition = oldest.position;
            // A sibling that is ahead has every outcome, so the many participants are asked only if that failed.
            boolean isRepeated = intervalNanos != 0;
            intervalNanos = Math.max(getMinInterval(), Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS));
            nextRoundNanos = nowNanos + intervalNanos;
            boolean isPartial = oldestSinceNanos + RECENT_NANOS < nowNanos && engine.getUndecidedCount() > OLDEST_COUNT;
            requestOutcomes(oldest, isRepeated, isPartial, nowNanos);
            repeatedRoundCount += isRepeated && (!isPartial || roundCount % ROTATION_ROUNDS == 0) ? 1 : 0;
        }
        return getDueNanos(oldest);
    }

    public void onOutcomes(ByteReader message, long nowNanos) {
        long latencyNanos = nowNanos - message.readVarint();
        long decidedBefore = engine.getDecidedPosition();
        engine.applyResults(message);
        repairedOldest |= engine.getDecidedPosition() > decidedBefore;
        long maxBackoffNanos =
                Math.min(MAX_BACKOFF_NANOS, engine.getUndecidedCount() * MAX_BACKOFF_NANOS_PER_OPERATION);
        backoffEndNanos =
                Math.max(backoffEndNanos, nowNanos + Math.min(BACKOFF_LATENCY_FACTOR * latencyNanos, maxBackoffNanos));
    }

    /** Answers with each operation's outcome, or else with this replica's reads. */
    public void onFetchOutcomes(Link link, ByteReader positions) {
        if (lookupCount == MAX_LOOKUPS || link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        long replyLedger = positions.readVarint();
        long sendNanos = positions.readVarint();
        var results = new ResultStream();
        var ownReads = new ByteWriter();
        var decidedPositions = new LongArrayList();
        for (long position = 0; positions.hasRemaining(); ) {
            position += positions.readVarint();
            Decision decision = engine.findUndecided(position);
            if (decision != null) {
                decision.writeOwnReads(ownReads.clear());
                results.addReads(position, ledger, ownReads.getArray(), 0, ownReads.getLength());
            } else if (position <= engine.getCursor().position()) {
                decidedPositions.addLong(position);
            }
        }
        lookupCount++;
        history.findOutcomes(decidedPositions.toLongArray(), results, () -> {
            lookupCount--;
            if (!results.isEmpty()) {
                var reply = new ByteWriter().writeByte(MessageType.OUTCOMES).writeVarint(replyLedger);
                results.drainTo(reply.writeVarint(sendNanos));
                link.send(reply);
            }
        });
    }

    private long getDueNanos(Decision oldest) {
        return Math.max(Math.max(nextRoundNanos, backoffEndNanos), oldest.repairNanos);
    }

    /** A round costs time in proportion to its size, here and on every replica asked; this keeps that share small. */
    private long getMinInterval() {
        return Math.max(MIN_INTERVAL_NANOS, engine.getUndecidedCount() * 20_000L);
    }

    private void requestOutcomes(Decision oldest, boolean isRepeated, boolean isPartial, long nowNanos) {
        var requests = new TreeMap<Integer, Request>();
        int rank = 0;
        for (Decision decision = oldest;
                decision != null && decision.repairNanos <= nowNanos;
                decision = engine.getNextUndecided(decision)) {
            if (isPartial
                    && rank++ >= OLDEST_COUNT
                    && decision.repairNanos + RECENT_NANOS < nowNanos
                    && (decision.position + roundCount) % ROTATION_ROUNDS != 0) {
                continue;
            }
            boolean asksParticipants = isRepeated && decision.repairNanos + DELAY_NANOS <= nowNanos;
            for (int index = 0; index < decision.getParticipantCount(); index++) {
                int participant = decision.getParticipant(index);
                if (participant == ledger || asksParticipants) {
                    requests.computeIfAbsent(participant, key -> new Request(key, ledger, nowNanos))
                            .addPosition(decision.position);
                }
            }
        }
        roundCount += requests.isEmpty() ? 0 : 1;
        requests.forEach((target, request) -> {
            List<NodeConfig> replicas =
                    target == ledger ? siblings : runtime.getCluster().findReplicas(target);
            // Two at a time, in rotation, so that one failed replica costs no round.
            for (int offset = 0; offset < Math.min(2, replicas.size()); offset++) {
                Link link = peers.getLink(replicas.get((2 * roundCount + offset) % replicas.size())
                        .index());
                if (link.getQueuedBytes() < MAX_QUEUED_BYTES) {
                    link.send(request.message);
                }
            }
        });
    }

    private static final class Request {
        final ByteWriter message = new ByteWriter();
        private long lastPosition;

        Request(int targetLedger, int replyLedger, long sendNanos) {
            message.writeByte(MessageType.FETCH_OUTCOMES)
                    .writeVarint(targetLedger)
                    .writeVarint(replyLedger);
            message.writeVarint(sendNanos);
        }

        void addPosition(long position) {
            message.writeVarint(position - lastPosition);
            lastPosition = position;
        }
    }
}
