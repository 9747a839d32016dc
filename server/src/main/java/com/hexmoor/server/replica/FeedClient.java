package com.hexmoor.server.replica;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.engine.LedgerEngine;
import com.hexmoor.server.replica.input.BalanceReader;
import com.hexmoor.server.replica.input.Inbox;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica's side of the feed protocol: it takes slices from one relay, and publishes to each relay that asks. */
final class FeedClient {
    private static final long RESUBSCRIBE_INTERVAL_NANOS = 100_000_000;

    private final int ledger;
    private final long maxInboxBytes;
    private final List<RelayConnection> subscribers = new ArrayList<>();
    private final Map<RelayConnection, ResultStream> balanceAnswers = new LinkedHashMap<>();
    private boolean restartsPublication;

    private @Nullable RelayConnection source;
    private int subscriptionNumber;
    private boolean accepted;
    private long nextSubscribeNanos;

    FeedClient(int ledger, long maxInboxBytes) {
        this.ledger = ledger;
        this.maxInboxBytes = maxInboxBytes;
    }

    boolean isFed() {
        return source != null && accepted;
    }

    /** Forgets the state that belonged to a replica that is being rebuilt. */
    void reset() {
        unsubscribe();
        restartsPublication = true;
    }

    /** Handles one section of a message from relay, and consumes its body. */
    void onSection(Replica replica, RelayConnection relay, int kind, ByteReader message, long nowNanos) {
        switch (kind) {
            case FeedProtocol.SLICE -> {
                LogCursor start = LogCursor.decode(message);
                LogCursor end = LogCursor.decode(message);
                ByteReader items = message.readSection();
                if (relay == source
                        && accepted
                        && (!replica.inbox.addSlice(start, end, items, true)
                                || replica.inbox.getByteCount() > maxInboxBytes)) {
                    unsubscribe();
                }
            }
            case FeedProtocol.RESULTS -> {
                ByteReader results = message.readSection();
                if (relay == source) {
                    replica.inbox.addResults(results);
                } else {
                    replica.engine.applyResults(results);
                }
            }
            case FeedProtocol.READ_BALANCES -> {
                var request = new BalanceReader.Request(
                        message.readVarint(),
                        // A copy, because a read that waits would retain the whole message.
                        new ByteReader(message.readSizedBytes()),
                        balanceAnswers.computeIfAbsent(relay, key -> new ResultStream()));
                if (!replica.isRecovering() && replica.inbox.getByteCount() < maxInboxBytes) {
                    replica.inbox.add(
                            new Inbox.BalancesItem(request, request.items().getRemaining()));
                }
            }
            case FeedProtocol.SUBSCRIBED -> {
                if (message.readVarint() == subscriptionNumber && relay == source) {
                    accepted = true;
                    replica.catchUp.finish();
                }
            }
            case FeedProtocol.SUBSCRIPTION_ENDED -> {
                boolean current = message.readVarint() == subscriptionNumber && relay == source;
                if (message.readBoolean() && current) {
                    replica.catchUp.setContradicted();
                    nextSubscribeNanos = nowNanos + RESUBSCRIBE_INTERVAL_NANOS;
                }
                source = current ? null : source;
            }
            case FeedProtocol.SET_PUBLISHING -> {
                subscribers.remove(relay);
                if (message.readBoolean()) {
                    subscribers.add(relay);
                    restartsPublication = true;
                }
            }
            case FeedProtocol.DIVERGED ->
                throw new CorruptDataException(
                        "the state hash at position=" + message.readVarint() + " differs from two other replicas'");
            default -> throw new IllegalStateException("unknown feed section kind=" + kind);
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
        if (source != null && source != preferred && (canSubscribe || !source.isLive(nowNanos))) {
            unsubscribe();
        }
        if (source == null && preferred != null && canSubscribe) {
            source = preferred;
            accepted = false;
            cursor.encode(preferred.addSection(FeedProtocol.SUBSCRIBE, ledger).writeVarint(++subscriptionNumber));
        }
        return source == null ? replica.catchUp.doWork(nowNanos) : Long.MAX_VALUE;
    }

    void publish(Replica replica) {
        LedgerEngine engine = replica.engine;
        for (RelayConnection relay : subscribers) {
            restartsPublication |= replica.repair.needsRepublication(relay.windowStart);
        }
        subscribers.removeIf(relay -> !relay.link.isOpen());

        if (restartsPublication) {
            engine.restartPublication();
            replica.repair.onRepublished();
        }
        ResultStream results = engine.collectPublication(!subscribers.isEmpty());
        if (restartsPublication || !results.isEmpty()) {
            for (RelayConnection relay : subscribers) {
                ByteWriter out = relay.addSection(FeedProtocol.PUBLISH, ledger);
                out.writeVarint(engine.getCursor().position()).writeBoolean(restartsPublication);
                results.copyTo(out.writeVarint(results.getByteCount()));
            }
        }
        results.clear();
        restartsPublication = false;
        balanceAnswers.keySet().removeIf(relay -> !relay.link.isOpen());
        balanceAnswers.forEach((relay, answers) -> {
            if (!answers.isEmpty()) {
                answers.drainTo(relay.addSection(FeedProtocol.BALANCES, ledger).writeVarint(answers.getByteCount()));
            }
        });
    }

    private void unsubscribe() {
        if (source != null) {
            source.addSection(FeedProtocol.UNSUBSCRIBE, ledger);
            source = null;
        }
    }
}
