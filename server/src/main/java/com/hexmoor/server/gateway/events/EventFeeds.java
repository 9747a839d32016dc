package com.hexmoor.server.gateway.events;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The feeds of the ledgers that have subscriptions. Their rings share one limit, at which the oldest chunk is removed. */
final class EventFeeds {
    private final EventContext context;
    private final long maxRingBytes;

    /** By ledger. */
    private final List<@Nullable LedgerFeed> feeds = new ArrayList<>();

    private long ringBytes;

    EventFeeds(EventContext context, long maxRingBytes) {
        this.context = context;
        this.maxRingBytes = maxRingBytes;
    }

    /** Returns the feed of a ledger that a subscription has. */
    LedgerFeed getFeed(int ledger) {
        return Objects.requireNonNull(feeds.get(ledger), "the ledger has no subscription");
    }

    long getRingBytes() {
        return ringBytes;
    }

    void addSubscription(Subscription subscription) {
        for (int ledger : subscription.ledgers) {
            while (feeds.size() <= ledger) {
                feeds.add(null);
            }
            if (feeds.get(ledger) == null) {
                feeds.set(ledger, new LedgerFeed(context, this, ledger));
            }
            LedgerFeed feed = getFeed(ledger);
            feed.subscriptions.addRanges(subscription.accountsByLedger[ledger], subscription);
            subscription.lastMatchPositions[ledger] = feed.getEndPosition();
        }
    }

    /** Also closes each feed that has no other subscription. */
    void removeSubscriptions(Predicate<Subscription> isRemoved) {
        for (int ledger = 0; ledger < feeds.size(); ledger++) {
            LedgerFeed feed = feeds.get(ledger);
            if (feed != null) {
                feed.subscriptions.removeOwners(isRemoved);
                if (feed.subscriptions.isEmpty()) {
                    feed.close();
                    feeds.set(ledger, null);
                }
            }
        }
    }

    void addRingBytes(long byteCount) {
        ringBytes += byteCount;
    }

    void evictChunks() {
        while (ringBytes > maxRingBytes) {
            feeds.stream()
                    .filter(Objects::nonNull)
                    .min(Comparator.comparingLong(LedgerFeed::getOldestChunkPosition))
                    .orElseThrow()
                    .removeOldestChunk();
        }
    }
}
