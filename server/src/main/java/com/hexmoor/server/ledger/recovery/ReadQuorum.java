package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.ReadSet;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Withholds fetched reads from the engine until two replicas of their ledger have sent them, and a sibling has this replica's own
 * reads. Otherwise one diverged replica would decide an outcome that others then fetch. After a timeout, reads that no replica
 * contradicts suffice.
 */
final class ReadQuorum {
    /** Bounds the heap. The reads of further operations are dropped until their timeout, and a later round repeats them. */
    private static final int MAX_OPERATION_COUNT = 256;

    private static final class Vote {
        final int node;
        final int ledger;
        final byte[] bytes;
        final ReadSet reads = new ReadSet();

        Vote(int node, int ledger, byte[] bytes) {
            this.node = node;
            this.ledger = ledger;
            this.bytes = bytes;
            reads.addReads(new ByteReader(bytes));
        }
    }

    private record Timeout(long position, long deadlineNanos) {}

    private final NodeRuntime runtime;
    private final int ownLedger;
    private final LedgerEngine engine;
    private final TreeMap<Long, List<Vote>> votesByPosition = new TreeMap<>();
    private final ArrayDeque<Timeout> timeouts = new ArrayDeque<>();
    private long timedOutPosition;
    private long loggedPosition;

    ReadQuorum(NodeRuntime runtime, int ownLedger, LedgerEngine engine) {
        this.runtime = runtime;
        this.ownLedger = ownLedger;
        this.engine = engine;
    }

    boolean awaitsVotes(long position) {
        return position > timedOutPosition || votesByPosition.containsKey(position);
    }

    /** Starts the timeout of the operations through position. */
    void onParticipantsAsked(long position, long nowNanos) {
        if (position > (timeouts.isEmpty() ? timedOutPosition : timeouts.getLast().position)) {
            timeouts.add(new Timeout(position, nowNanos + FeedProtocol.SECOND_ANSWER_TIMEOUT_NANOS));
        }
    }

    /** Applies the outcomes in the reply of node, and the reads that now have a quorum. */
    void applyReply(int node, ByteReader results) {
        var accepted = new ResultStream();
        ResultStream.decode(results, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                accepted.addOutcome(position, outcome, originalPosition, originalTimeMillis);
            }

            @Override
            public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
                if (!awaitsVotes(position)) {
                    accepted.addReads(position, ledger, bytes, offset, length);
                } else if (votesByPosition.size() < MAX_OPERATION_COUNT || votesByPosition.containsKey(position)) {
                    List<Vote> votes = votesByPosition.computeIfAbsent(position, _ -> new ArrayList<>());
                    replaceVote(votes, new Vote(node, ledger, Arrays.copyOfRange(bytes, offset, offset + length)));
                    if (collectReads(position, votes, accepted)) {
                        votesByPosition.remove(position);
                    }
                }
            }
        });
        applyResults(accepted);
    }

    /** Returns the time of the next timeout. */
    long expireVotes(long nowNanos) {
        while (!votesByPosition.isEmpty() && votesByPosition.firstKey() <= engine.getDecidedPosition()) {
            votesByPosition.pollFirstEntry();
        }
        boolean hasApplied = false;
        while (!timeouts.isEmpty() && timeouts.element().deadlineNanos <= nowNanos) {
            timedOutPosition = timeouts.remove().position;
            var accepted = new ResultStream();
            votesByPosition
                    .headMap(timedOutPosition, true)
                    .entrySet()
                    .removeIf(entry -> collectReads(entry.getKey(), entry.getValue(), accepted));
            hasApplied |= !accepted.isEmpty();
            applyResults(accepted);
        }
        if (hasApplied) {
            return nowNanos;
        }
        return timeouts.isEmpty() ? Long.MAX_VALUE : timeouts.element().deadlineNanos;
    }

    /** Adds the acceptable reads of votes to accepted, and returns whether votes is no longer needed. */
    private boolean collectReads(long position, List<Vote> votes, ResultStream accepted) {
        Decision decision = engine.findUndecided(position);
        if (decision == null) {
            return true;
        }
        var ownVote = new Vote(
                runtime.getSelf().index(),
                ownLedger,
                decision.writeOwnReads(new ByteWriter()).toByteArray());
        replaceVote(votes, ownVote);
        if (!isAccepted(position, ownVote, votes)) {
            return false;
        }
        boolean isFinished = position <= timedOutPosition;
        for (Vote vote : votes) {
            if (isAccepted(position, vote, votes)) {
                accepted.addReads(position, vote.ledger, vote.bytes, 0, vote.bytes.length);
            } else {
                isFinished = false;
            }
        }
        return isFinished;
    }

    private boolean isAccepted(long position, Vote vote, List<Vote> votes) {
        boolean isContradicted = false;
        for (Vote other : votes) {
            if (other.ledger != vote.ledger || other.node == vote.node) {
                continue;
            }
            if (other.reads.contradictsReads(vote.reads)) {
                isContradicted = true;
            } else if (other.reads.containsRanks(vote.reads)) {
                return true;
            }
        }
        if (isContradicted && position > loggedPosition) {
            loggedPosition = position;
            String code = runtime.getCluster().ledgers().get(vote.ledger);
            runtime.log(Level.ERROR, "fetched_reads_differ", "ledger", code, "position", position);
        }
        return !isContradicted && position <= timedOutPosition;
    }

    private static void replaceVote(List<Vote> votes, Vote vote) {
        votes.removeIf(other -> other.node == vote.node && other.ledger == vote.ledger);
        votes.add(vote);
    }

    private void applyResults(ResultStream results) {
        if (!results.isEmpty()) {
            var encoded = new ByteWriter();
            results.drainTo(encoded);
            engine.applyResults(new ByteReader(encoded.toByteArray()));
        }
    }
}
