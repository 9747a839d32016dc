package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.input.BalanceReader;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.Diverged;
import com.hexmoor.server.schema.FeedSubscribed;
import com.hexmoor.server.schema.SetPublishing;
import com.hexmoor.server.schema.SubscribeFeed;
import com.hexmoor.server.schema.SubscriptionEnded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica's side of the feed protocol: it takes slices from one relay, and publishes to each relay that asks. */
final class FeedClient {
    private static final long RESUBSCRIBE_INTERVAL_NANOS = 100_000_000;

    private static final class Subscriber {
        final RelayConnection relay;
        /** Whether it lacks the publication that the next one would continue. It then gets none before a restart. */
        boolean awaitsRestart = true;

        Subscriber(RelayConnection relay) {
            this.relay = relay;
        }
    }

    private final int ledger;
    private long maxInboxBytes;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Map<RelayConnection, ResultStream> balanceAnswers = new LinkedHashMap<>();
    private boolean restartsPublication;
    /** Counts the publications, sent or not. A new engine skips a number. */
    private long publicationNumber;

    private @Nullable RelayConnection source;
    private int subscriptionNumber;
    private int subscriptionBranchCount;
    private boolean accepted;
    /** The relay's position when it accepted the subscription. */
    private long acceptedPosition;

    private long nextSubscribeNanos;

    FeedClient(int ledger, long maxInboxBytes) {
        this.ledger = ledger;
        this.maxInboxBytes = maxInboxBytes;
    }

    void setMaxInboxBytes(long newMaxInboxBytes) {
        maxInboxBytes = newMaxInboxBytes;
    }

    boolean isFed() {
        return source != null && accepted;
    }

    /** Returns whether a replica at executedPosition has executed the backlog that its subscription started with. */
    boolean isCaughtUp(long executedPosition) {
        return isFed() && executedPosition >= acceptedPosition;
    }

    /** Forgets the state that belonged to a replica that is being rebuilt. */
    void reset() {
        unsubscribe();
        balanceAnswers.clear();
        publicationNumber++;
        interruptPublication();
    }

    private void interruptPublication() {
        restartsPublication = true;
        subscribers.forEach(subscriber -> subscriber.awaitsRestart = true);
    }

    /** Handles one section of a message from relay. replica is null while it loads, and has no subscription then. */
    void onSection(@Nullable Replica replica, RelayConnection relay, int kind, ByteReader message, long nowNanos) {
        if (kind == FeedProtocol.SET_PUBLISHING) {
            subscribers.removeIf(subscriber -> subscriber.relay == relay);
            if (SchemaMessages.parseBody(SetPublishing.parser(), message).getIsPublishing()) {
                subscribers.add(new Subscriber(relay));
                restartsPublication = true;
            }
        } else if (replica != null) {
            onReplicaSection(replica, relay, kind, message, nowNanos);
        }
    }

    private void onReplicaSection(Replica replica, RelayConnection relay, int kind, ByteReader message, long nowNanos) {
        switch (kind) {
            case FeedProtocol.SLICE -> {
                if (relay == source && accepted) {
                    onSlice(replica, relay, Slice.decode(message), nowNanos);
                }
            }
            case FeedProtocol.RESULTS -> {
                if (relay == source) {
                    replica.inbox.addResults(message);
                } else {
                    replica.engine.applyResults(message);
                }
            }
            case FeedProtocol.READ_BALANCES -> {
                var request = new BalanceReader.Request(
                        message.readVarint(),
                        // A copy, because a read that waits would retain the whole message.
                        new ByteReader(Arrays.copyOfRange(
                                message.getArray(), message.getOffset(), message.getOffset() + message.getRemaining())),
                        balanceAnswers.computeIfAbsent(relay, key -> new ResultStream()),
                        nowNanos);
                if (!replica.isRecovering() && (replica.branchCheck.isConfirmed() || (relay == source && accepted))) {
                    replica.input.addBalanceReads(request);
                }
            }
            case FeedProtocol.SUBSCRIBED -> {
                FeedSubscribed reply = SchemaMessages.parseBody(FeedSubscribed.parser(), message);
                if (reply.getSubscriptionNumber() == subscriptionNumber && relay == source) {
                    accepted = true;
                    replica.branchCheck.confirmInput(subscriptionBranchCount);
                    acceptedPosition = reply.getRelayPosition();
                    replica.catchUp.finish();
                }
            }
            case FeedProtocol.SUBSCRIPTION_ENDED -> {
                SubscriptionEnded notice = SchemaMessages.parseBody(SubscriptionEnded.parser(), message);
                boolean current = notice.getSubscriptionNumber() == subscriptionNumber && relay == source;
                if (notice.getIsContradicted() && current) {
                    replica.catchUp.setContradicted();
                    nextSubscribeNanos = nowNanos + RESUBSCRIBE_INTERVAL_NANOS;
                }
                source = current ? null : source;
            }
            case FeedProtocol.DIVERGED ->
                throw new CorruptDataException("the state hash at position="
                        + SchemaMessages.parseBody(Diverged.parser(), message).getPosition()
                        + " differs from two other replicas'");
            default -> throw new IllegalStateException("unknown feed section kind=" + kind);
        }
    }

    private void onSlice(Replica replica, RelayConnection relay, Slice.Received slice, long nowNanos) {
        Inbox.Admission admission = replica.inbox.addSlice(slice, true);
        if (admission == Inbox.Admission.HASH_MISMATCH) {
            replica.catchUp.reportMismatch(relay.link.getPeer());
            // The next subscription is delayed, because meanwhile the replica fetches those records from a sibling or
            // the log.
            nextSubscribeNanos = nowNanos + RESUBSCRIBE_INTERVAL_NANOS;
        }
        if (admission != Inbox.Admission.ADDED || replica.inbox.getByteCount() > maxInboxBytes) {
            unsubscribe();
        }
    }

    /** Follows preferred, after fetching whatever precedes its window; returns a deadline. */
    long maintainSubscription(Replica replica, @Nullable RelayConnection preferred, long nowNanos) {
        if (replica.isRecovering()) {
            return Long.MAX_VALUE;
        }
        LogCursor cursor = replica.inbox.getCursor();
        boolean canSubscribe = preferred != null
                && cursor.position() >= preferred.windowStart
                && replica.inbox.getByteCount() <= maxInboxBytes / 2
                && nowNanos >= nextSubscribeNanos;
        if (source != null && source != preferred && shouldLeave(source, preferred, canSubscribe, nowNanos)) {
            unsubscribe();
        }
        if (source == null && preferred != null && canSubscribe) {
            source = preferred;
            accepted = false;
            subscriptionBranchCount = replica.branchCheck.getBranchCount();
            SubscribeFeed request = SubscribeFeed.newBuilder()
                    .setSubscriptionNumber(++subscriptionNumber)
                    .setPosition(cursor.position())
                    .setChecksum(cursor.checksum())
                    .build();
            SchemaMessages.appendBody(request, preferred.addSection(FeedProtocol.SUBSCRIBE, ledger));
        }
        if (source == null || !source.isLive(nowNanos)) {
            // If this advances the cursor, the source's next slice ends the subscription.
            return replica.catchUp.doWork(nowNanos);
        }
        if (accepted) {
            replica.catchUp.finish();
        }
        return Long.MAX_VALUE;
    }

    /**
     * A node that was paused or overloaded finds every relay silent, while its slices wait in a socket. It must keep that
     * subscription: by the time of a new one, the relays have dropped those batches.
     */
    private boolean shouldLeave(
            RelayConnection current, @Nullable RelayConnection preferred, boolean canSubscribe, long nowNanos) {
        if (!current.isAttached(ledger)) {
            return true;
        }
        return preferred != null && preferred.isStable(nowNanos) && (canSubscribe || !current.isLive(nowNanos));
    }

    void publish(Replica replica) {
        LedgerEngine engine = replica.engine;
        if (!replica.branchCheck.isConfirmed()) {
            engine.collectPublication(false).clear();
            interruptPublication();
            return;
        }
        for (Subscriber subscriber : subscribers) {
            RelayConnection relay = subscriber.relay;
            // A relay that is merely overloaded still has the reads, and a republication would add to its load.
            restartsPublication |= replica.repair.needsRepublication(relay.evictedPosition)
                    && engine.getDecidedPosition() < relay.evictedPosition;
        }
        subscribers.removeIf(subscriber -> !subscriber.relay.isAttached(ledger));

        // A restart repeats the whole backlog, so it waits until the last one has left the queue of some relay.
        boolean restarts =
                restartsPublication && !subscribers.stream().allMatch(subscriber -> subscriber.relay.isCongested());
        if (restarts) {
            restartsPublication = false;
            engine.restartPublication();
            replica.repair.onRepublished();
        }
        ResultStream results = engine.collectPublication(!subscribers.isEmpty());
        if (restarts || !results.isEmpty()) {
            sendPublication(engine.getCursor().position(), restarts, results);
        }
        results.clear();
        balanceAnswers.keySet().removeIf(relay -> !relay.isAttached(ledger));
        balanceAnswers.forEach((relay, answers) -> {
            if (!answers.isEmpty()) {
                answers.splitIntoParts(
                        relay.output.getMaxPayloadBytes(),
                        part -> relay.output
                                .addSection(FeedProtocol.BALANCES, ledger, part.getLength())
                                .writeBytes(part));
                answers.clear();
            }
        });
    }

    private void sendPublication(long position, boolean restarts, ResultStream results) {
        publicationNumber++;
        Publication.ChainMode mode = restarts ? Publication.ChainMode.RESTART : Publication.ChainMode.CONTINUE;
        for (Subscriber subscriber : subscribers) {
            subscriber.awaitsRestart &= !restarts;
            if (subscriber.awaitsRestart) {
                continue;
            }
            subscriber.relay.addSection(FeedProtocol.PUBLICATION_NUMBER, ledger).writeVarint(publicationNumber);
            Publication.encode(subscriber.relay.output, ledger, position, mode, results);
        }
    }

    private void unsubscribe() {
        if (source != null && source.isAttached(ledger)) {
            source.addSection(FeedProtocol.UNSUBSCRIBE, ledger);
        }
        source = null;
    }
}
