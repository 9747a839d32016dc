package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The feeds of all ledgers, while there is a subscription. Their rings share one limit, at which the oldest chunk is removed. */
final class EventFeeds {
    private final EventContext context;
    private final long maxRingBytes;

    /** By ledger. */
    private final List<LedgerFeed> feeds = new ArrayList<>();

    private final Map<Long, List<Subscription>> subscriptionsByResolverKey = new HashMap<>();

    private long ringBytes;

    EventFeeds(EventContext context, long maxRingBytes) {
        this.context = context;
        this.maxRingBytes = maxRingBytes;
    }

    LedgerFeed getFeed(int ledger) {
        return feeds.get(ledger);
    }

    long getDelayNanos(int ledger, long nowNanos) {
        return ledger < feeds.size() ? getFeed(ledger).getDelayNanos(nowNanos) : 0;
    }

    long getRingBytes() {
        return ringBytes;
    }

    @Nullable
    ByteReader findCommittedPayload(int ledger, long position) {
        EventChunk chunk = ledger < feeds.size() ? getFeed(ledger).findChunk(position) : null;
        int index = chunk == null ? 0 : chunk.findIndexAfter(position - 1);
        return chunk != null
                        && index < chunk.getRecordCount()
                        && chunk.getPosition(index) == position
                        && chunk.getOutcome(index) == Outcome.COMMITTED
                ? chunk.wrapPayload(index, new ByteReader())
                : null;
    }

    /** Returns the subscriptions that have resolverKey. */
    List<Subscription> listResolvers(long resolverKey) {
        return subscriptionsByResolverKey.getOrDefault(resolverKey, List.of());
    }

    void addSubscription(Subscription subscription) {
        for (int ledger = 0; ledger < subscription.accountsByLedger.length; ledger++) {
            if (ledger == feeds.size()) {
                feeds.add(new LedgerFeed(context, this, ledger));
            }
            LedgerFeed feed = getFeed(ledger);
            feed.subscriptions.addRanges(subscription.accountsByLedger[ledger], subscription);
            subscription.lastMatchPositions[ledger] = feed.getEndPosition();
        }
        for (long resolverKey : subscription.resolverKeys) {
            subscriptionsByResolverKey
                    .computeIfAbsent(resolverKey, _ -> new ArrayList<>(1))
                    .add(subscription);
        }
    }

    /** Closes the feeds if no subscription remains. */
    void removeSubscriptions(Predicate<Subscription> isRemoved) {
        feeds.forEach(feed -> feed.subscriptions.removeOwners(isRemoved));
        subscriptionsByResolverKey.values().forEach(subscriptions -> subscriptions.removeIf(isRemoved));
        subscriptionsByResolverKey.values().removeIf(List::isEmpty);
        if (subscriptionsByResolverKey.isEmpty()) {
            feeds.forEach(LedgerFeed::close);
            feeds.clear();
        }
    }

    void addRingBytes(long byteCount) {
        ringBytes += byteCount;
    }

    void evictChunks() {
        while (ringBytes > maxRingBytes) {
            feeds.stream()
                    .min(Comparator.comparingLong(LedgerFeed::getOldestChunkPosition))
                    .orElseThrow()
                    .removeOldestChunk();
        }
    }
}
