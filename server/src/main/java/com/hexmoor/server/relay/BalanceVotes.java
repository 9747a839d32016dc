package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.relay.gateways.Gateways;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.runtime.Link;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the replicas' answers to the balance reads in flight, and passes on a balance once two have sent it.
 * It refuses a read whose replicas have all replied without agreement. The gateway repeats a read that gets no answer.
 */
public final class BalanceVotes {

    private record Answer(long position, AccountRecord account) {}

    private static final class Vote {
        final Link gateway;
        final long gatewayItemId;
        final int ledger;
        final Quorum<Answer> answers = new Quorum<>();

        int pendingCount;

        Vote(Link gateway, long gatewayItemId, int ledger, int readerCount) {
            this.gateway = gateway;
            this.gatewayItemId = gatewayItemId;
            this.ledger = ledger;

            pendingCount = readerCount;
        }
    }

    private static final Answer REFUSAL = new Answer(0, ResultStream.RETRY);

    private final Gateways gateways;
    private final IntConsumer onTie;

    /** A ring by the item id that the replicas see. An overwritten read is never answered. */
    private final @Nullable Vote[] votes;

    private long nextItemId;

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

    /** Returns the handler of the answers in one message from peer. */
    ResultStream.Handler createHandler(int peer) {
        return new ResultStream.Handler() {
            @Override
            public void onBalance(long itemId, long position, AccountRecord account) {
                addAnswer(itemId, peer, new Answer(position, account));
            }
        };
    }

    private void addAnswer(long itemId, int peer, Answer answer) {
        int index = getIndex(itemId);
        Vote vote = votes[index];
        if (vote == null || nextItemId - itemId > votes.length) {
            return;
        }
        vote.pendingCount--;
        Answer agreedAnswer =
                answer.account.state() == ResultStream.STATE_RETRY ? null : vote.answers.addVote(peer, answer);
        if (agreedAnswer != null) {
            finishVote(index, vote, agreedAnswer);
        } else if (vote.pendingCount == 0) {
            if (vote.answers.isDisputed()) {
                onTie.accept(vote.ledger);
            }
            finishVote(index, vote, REFUSAL);
        }
    }

    private void finishVote(int index, Vote vote, Answer answer) {
        votes[index] = null;
        ResultStream results = gateways.findResults(vote.gateway);
        if (results != null) {
            results.addBalance(vote.gatewayItemId, answer.position, answer.account);
        }
    }

    private int getIndex(long itemId) {
        return (int) (itemId % votes.length);
    }
}
