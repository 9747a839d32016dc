package com.hexmoor.server.relay;

import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.peers.Gateways;
import com.hexmoor.server.runtime.Link;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the replicas' answers to the balance reads in flight, and passes on a balance once two have sent it. An answer
 * suffices alone if only one replica was asked, or if no other has come within {@link FeedProtocol#SECOND_ANSWER_TIMEOUT_NANOS}.
 */
public final class BalanceVotes {
    /** Two equal answers are a majority of this many. */
    public static final int MAX_READER_COUNT = 3;

    private static final long SWEEP_INTERVAL_NANOS = 50_000_000;

    private record Answer(long position, int state, long balance, long overdraftLimit) {}

    private static final class Vote {
        final Link gateway;
        final long gatewayItemId;
        final int ledger;
        final boolean isCompared;
        int pendingCount;
        long deadlineNanos = Long.MAX_VALUE;

        @Nullable
        Answer first;

        /** Differs from first. */
        @Nullable
        Answer second;

        Vote(Link gateway, long gatewayItemId, int ledger, int readerCount) {
            this.gateway = gateway;
            this.gatewayItemId = gatewayItemId;
            this.ledger = ledger;
            isCompared = readerCount > 1;
            pendingCount = readerCount;
        }
    }

    private static final Answer REFUSAL = new Answer(0, ResultStream.STATE_RETRY, 0, 0);

    private final Gateways gateways;
    private final IntConsumer onTie;

    /** A ring by the item id that the replicas see. An overwritten read is never answered. */
    private final @Nullable Vote[] votes;

    private long nextItemId;
    private long nextSweepNanos = Long.MAX_VALUE;

    /** onTie receives the ledger of each read whose answers differ and have no majority. */
    BalanceVotes(Gateways gateways, int capacity, IntConsumer onTie) {
        this.gateways = gateways;
        this.onTie = onTie;
        votes = new Vote[capacity];
    }

    /** Returns the item id to send to each of readerCount replicas. A read with no reader is refused at once. */
    long startVote(Link gateway, long gatewayItemId, int ledger, int readerCount) {
        var vote = new Vote(gateway, gatewayItemId, ledger, readerCount);
        int index = getIndex(nextItemId);
        votes[index] = vote;
        if (readerCount == 0) {
            finishVote(index, vote, REFUSAL);
        }
        return nextItemId++;
    }

    /** Returns the handler of the answers in one replica's message. */
    ResultStream.Handler createHandler(long nowNanos) {
        return new ResultStream.Handler() {
            @Override
            public void onBalance(long itemId, long position, int state, long balance, long overdraftLimit) {
                addAnswer(itemId, new Answer(position, state, balance, overdraftLimit), nowNanos);
            }
        };
    }

    /** Ends the votes whose deadline has passed, and returns when to call again. */
    long expireVotes(long nowNanos) {
        if (nowNanos >= nextSweepNanos) {
            long deadlineNanos = Long.MAX_VALUE;
            for (int index = 0; index < votes.length; index++) {
                Vote vote = votes[index];
                if (vote != null && nowNanos >= vote.deadlineNanos) {
                    finishWithoutMajority(index, vote);
                } else if (vote != null) {
                    deadlineNanos = Math.min(deadlineNanos, vote.deadlineNanos);
                }
            }
            nextSweepNanos = Math.max(deadlineNanos, nowNanos + SWEEP_INTERVAL_NANOS);
        }
        return nextSweepNanos;
    }

    private void addAnswer(long itemId, Answer answer, long nowNanos) {
        int index = getIndex(itemId);
        Vote vote = votes[index];
        if (vote == null || nextItemId - itemId > votes.length) {
            return;
        }
        vote.pendingCount--;
        if (answer.state != ResultStream.STATE_RETRY) {
            if (!vote.isCompared || answer.equals(vote.first) || answer.equals(vote.second)) {
                finishVote(index, vote, answer);
                return;
            }
            if (vote.first == null) {
                vote.first = answer;
                vote.deadlineNanos = nowNanos + FeedProtocol.SECOND_ANSWER_TIMEOUT_NANOS;
                nextSweepNanos = Math.min(nextSweepNanos, vote.deadlineNanos);
            } else {
                vote.second = answer;
            }
        }
        // An answer that the other replicas have only refused waits for its deadline. The gateway repeats the read in
        // another zone meanwhile.
        if (vote.pendingCount == 0 && (vote.first == null || vote.second != null)) {
            finishWithoutMajority(index, vote);
        }
    }

    private void finishWithoutMajority(int index, Vote vote) {
        if (vote.second != null) {
            onTie.accept(vote.ledger);
        }
        finishVote(index, vote, vote.first != null && vote.second == null ? vote.first : REFUSAL);
    }

    private void finishVote(int index, Vote vote, Answer answer) {
        votes[index] = null;
        ResultStream results = gateways.findResults(vote.gateway);
        if (results != null) {
            results.addBalance(
                    vote.gatewayItemId, answer.position, answer.state, answer.balance, answer.overdraftLimit);
        }
    }

    private int getIndex(long itemId) {
        return (int) (itemId % votes.length);
    }
}
