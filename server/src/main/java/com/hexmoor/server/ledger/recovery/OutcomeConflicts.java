package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.OutcomeConflictException;
import com.hexmoor.server.schema.FetchOutcomes;
import com.hexmoor.server.schema.OutcomeConflict;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds which copy of a ledger has diverged when a replica's checks exclude an outcome that it has received. That replica
 * cannot pass the position, so a relay never gets its hash. It asks its siblings for their outcomes instead, and notifies
 * those that have the excluded one. As with hashes, only a copy that conflicts with two others is outvoted.
 */
public final class OutcomeConflicts {

    private static final long POLL_INTERVAL_NANOS = 200_000_000;
    private static final long VOTE_LIFETIME_NANOS = 10_000_000_000L;

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaClient siblings;

    /** When each sibling that conflicts with this copy was last known to. Any two such votes agree. */
    private final Quorum<Long> votes = new Quorum<>((_, _) -> true);

    /** For each sibling that has answered the current poll with an outcome, whether that is the excluded one. */
    private final Map<Integer, Boolean> hasExcludedOutcomeByNode = new TreeMap<>();

    private @Nullable OutcomeConflictException conflict;
    private boolean hasRecurred;

    /** The {@link NodeRuntime#getBranchCount} at the last conflict of a replica that followed the log. */
    private int followedBranchCount = -1;

    private long conflictNanos;
    private long nextPollNanos;

    public OutcomeConflicts(NodeRuntime runtime, int ledger, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.siblings = siblings;
    }

    /** Returns the conflict whose position this replica has not yet decided, or null. */
    public @Nullable OutcomeConflictException getUnresolved() {
        return conflict;
    }

    /** For followsLog, see {@link BranchCheck#followsLog}. */
    public void onConflict(OutcomeConflictException found, boolean followsLog) {
        followedBranchCount = followsLog ? runtime.getBranchCount() : followedBranchCount;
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

        votes.removeVotesIf(_ -> true);
    }

    public boolean isOutvoted(long nowNanos) {
        if (votes.getVoteCount() == 0) {
            return false;
        }
        votes.removeVotesIf(voteNanos -> nowNanos - voteNanos > VOTE_LIFETIME_NANOS);
        return votes.findAgreedValue() != null;
    }

    /** Sends the messages that are due while the replica is closed, and returns a deadline. */
    public long pollSiblings(long nowNanos) {
        if (conflict == null) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            ByteWriter request = SchemaMessages.encodeMessage(
                    ledger,
                    FetchOutcomes.newBuilder()
                            .setReplyLedger(ledger)
                            .setSendNanos(nowNanos)
                            .addPositionDeltas(conflict.position)
                            .build());
            sendVotes();
            siblings.sendToAll(siblings.listSiblings(ledger), request);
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
                    votes.addVote(node, nowNanos);
                }
            }

            @Override
            public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
                onOutcome(position, Outcome.REPEAT, originalPosition, originalTimeMillis);
            }
        });
    }

    /** Handles OUTCOME_CONFLICT. */
    public void onVotes(ByteReader message, long nowNanos) {
        SchemaMessages.parseBody(OutcomeConflict.parser(), message)
                .getNodesList()
                .forEach(node -> votes.addVote(node, nowNanos));
    }

    /** A first conflict may come from an error in this replica's memory, so only a reloaded state votes. A copy of an abandoned log conflicts with correct ones, so it must not. */
    private void sendVotes() {
        if (hasRecurred && followedBranchCount == runtime.getBranchCount()) {
            Map<Boolean, List<Integer>> nodes = hasExcludedOutcomeByNode.keySet().stream()
                    .collect(Collectors.partitioningBy(hasExcludedOutcomeByNode::get));
            OutcomeConflict message = OutcomeConflict.newBuilder()
                    .addNodes(runtime.getSelf().index())
                    .addAllNodes(nodes.getOrDefault(false, List.of()))
                    .build();
            siblings.sendToAll(nodes.getOrDefault(true, List.of()), SchemaMessages.encodeMessage(ledger, message));
        }
    }
}
