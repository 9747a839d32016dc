package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.OutcomeConflictException;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds which copy of a ledger has diverged when a replica's checks exclude an outcome that it has received. That replica
 * cannot pass the position, so a relay never gets its hash. It asks its siblings for their outcomes instead, and notifies
 * those that have the excluded one. As with hashes, only a copy that conflicts with two others is outvoted.
 */
public final class OutcomeConflicts {
    private static final int OUTVOTING_COUNT = 2;
    private static final long POLL_INTERVAL_NANOS = 200_000_000;
    private static final long VOTE_LIFETIME_NANOS = 10_000_000_000L;

    private final NodeRuntime runtime;
    private final int ledger;
    private final PeerLinks peers;

    /** When each sibling that conflicts with this copy was last known to, by node index. */
    private final Map<Integer, Long> voteNanosByNode = new TreeMap<>();

    /** For each sibling that has answered the current poll with an outcome, whether that is the excluded one. */
    private final Map<Integer, Boolean> hasExcludedOutcomeByNode = new TreeMap<>();

    private @Nullable OutcomeConflictException conflict;
    private boolean hasRecurred;

    private long conflictNanos;
    private long nextPollNanos;

    public OutcomeConflicts(NodeRuntime runtime, int ledger, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.peers = peers;
    }

    /** Returns the conflict whose position this replica has not yet decided, or null. */
    public @Nullable OutcomeConflictException getUnresolved() {
        return conflict;
    }

    public void onConflict(OutcomeConflictException found) {
        hasRecurred = conflict != null;
        conflict = found;

        hasExcludedOutcomeByNode.clear();
        conflictNanos = runtime.getNanoTime();
        nextPollNanos = conflictNanos + 1;
    }

    public void onDecided(long decidedPosition) {
        if (conflict != null && decidedPosition >= conflict.position) {
            clearConflicts();
        }
    }

    /** Forgets the conflict and the votes, which concerned a state that the replica no longer has. */
    public void clearConflicts() {
        conflict = null;

        voteNanosByNode.clear();
    }

    public boolean isOutvoted(long nowNanos) {
        if (voteNanosByNode.size() >= OUTVOTING_COUNT) {
            voteNanosByNode.values().removeIf(voteNanos -> nowNanos - voteNanos > VOTE_LIFETIME_NANOS);
        }
        return voteNanosByNode.size() >= OUTVOTING_COUNT;
    }

    /** Sends the messages that are due while the replica is closed, and returns a deadline. */
    public long pollSiblings(long nowNanos) {
        if (conflict == null) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            var request = MessageType.FETCH_OUTCOMES.startMessage().writeVarint(ledger);
            request.writeVarint(ledger).writeVarint(nowNanos).writeVarint(conflict.position);
            for (NodeConfig sibling : SiblingPositions.findSiblings(runtime, ledger)) {
                Link link = peers.getLink(sibling.index());
                if (link.getQueuedBytes() < OutcomeServer.getMaxQueuedBytes(runtime)) {
                    sendVotes(link);

                    link.send(request);
                }
            }
            hasExcludedOutcomeByNode.clear();
        }
        return nextPollNanos;
    }

    /** Handles OUTCOMES while the replica is closed. It ignores replies to the requests before the conflict. */
    public void onOutcomes(int node, ByteReader message, long nowNanos) {
        OutcomeConflictException current = conflict;
        if (current == null || message.readVarint() <= conflictNanos) {
            return;
        }
        ResultStream.decode(message, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                boolean isExcluded = outcome == current.receivedOutcome
                        || (!Outcome.isFirstUse(outcome) && Outcome.isDuplicate(current.receivedOutcome));
                hasExcludedOutcomeByNode.put(node, isExcluded);

                if (isExcluded) {
                    voteNanosByNode.put(node, nowNanos);
                }
            }

            @Override
            public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
                onOutcome(position, Outcome.REPEAT, originalPosition, originalTimeMillis);
            }
        });
    }

    /** Handles OUTCOME_CONFLICT. */
    public void onVotes(ByteReader nodes, long nowNanos) {

        while (nodes.hasRemaining()) {
            voteNanosByNode.put(nodes.readVarintAsInt(), nowNanos);
        }
    }

    /** A first conflict may come from an error in this replica's memory, so only a reloaded state votes. */
    private void sendVotes(Link link) {
        if (hasRecurred && hasExcludedOutcomeByNode.getOrDefault(link.getPeer(), false)) {
            var message = MessageType.OUTCOME_CONFLICT.startMessage().writeVarint(ledger);
            message.writeVarint(runtime.getSelf().index());
            hasExcludedOutcomeByNode.forEach((node, isExcluded) -> {
                if (!isExcluded) {
                    message.writeVarint(node);
                }
            });
            link.send(message);
        }
    }
}
