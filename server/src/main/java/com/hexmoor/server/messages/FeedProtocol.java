package com.hexmoor.server.messages;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.SettingKeys;

/**
 * The kinds of {@link SectionWriter} sections in FEED and PUBLICATION messages, whose subject is a ledger. EXCHANGE
 * messages between relays use some of them, as noted.
 */
public final class FeedProtocol {
    /** The subject of a section that concerns no replica. */
    public static final int NO_SUBJECT = 0;

    /**
     * Feed: whether the relay is live, the varint start of its window, its varint evicted position, and the varint ledgers
     * that must attach to the root too. Root to leaf: the first, the third, whether the
     * root is isolated, and a varint with a bit for each zone whose root is silent. Between roots: the first.
     */
    public static final int STATUS = 0;

    /** Feed: a {@link Slice}. */
    public static final int SLICE = 1;

    /** Feed: a {@link ResultStream} of confirmed outcomes. */
    public static final int RESULTS = 2;

    /** Feed: varint position, then pairs of varint item id and varint account. */
    public static final int READ_BALANCES = 3;

    /** Feed: a FeedSubscribed. Slices follow from the subscribed cursor. */
    public static final int SUBSCRIBED = 4;
    /** Feed: a SubscriptionEnded. */
    public static final int SUBSCRIPTION_ENDED = 5;
    /** Feed: a SetPublishing. */
    public static final int SET_PUBLISHING = 6;
    /** Feed: a Diverged. */
    public static final int DIVERGED = 7;

    /** Feed: no body. The ledger's replicas differ without a majority, so each executes again from its checkpoint. */
    public static final int RECOMPUTE = 8;

    /** Root to leaf: no body. Every replica of the leaf restarts its publication. */
    public static final int RESTART_PUBLICATIONS = 9;

    /** Feed: a LastCopyNotice. */
    public static final int LAST_COPY = 10;

    /** Publication: a SubscribeFeed. */
    public static final int SUBSCRIBE = 11;
    /** Publication: no body. */
    public static final int UNSUBSCRIBE = 12;
    /** Publication, and between relays: a {@link Publication}. */
    public static final int PUBLISH = 13;
    /** Publication: a {@link ResultStream} of balances. */
    public static final int BALANCES = 14;
    /** Publication: a FeedReport. */
    public static final int REPORT = 15;

    /** Publication: no body. The relay forgets the replica, which any other section attaches. */
    public static final int DETACH = 16;
    /** Publication: the varint number of the next publication, which can continue only the one numbered 1 lower. */
    public static final int PUBLICATION_NUMBER = 17;

    /** Leaf to root, as its first section: no body. */
    public static final int ATTACH_LEAF = 18;

    /** Leaf to root: the varint peer index and ledger of a copy whose results need a second computation, and its {@link Publication}. */
    public static final int PUBLISH_COPY = 19;

    /** Between roots: a {@link ResultStream} of the multi-ledger outcomes that the zone has computed. */
    public static final int VOTES = 20;

    private static final long IDLE_INTERVAL_NANOS = 200_000_000;

    private FeedProtocol() {}

    /** Returns the time that a relay allows for each message that it sends. */
    public static long getMessageIntervalNanos(ClusterConfig cluster) {
        return cluster.settings().get(SettingKeys.RELAY_MESSAGE_INTERVAL_MICROS) * 1000;
    }

    /** Returns the time between a busy node's reports. It grows with the cluster, to cap a relay's message rate. */
    public static long getReportIntervalNanos(ClusterConfig cluster) {
        return Math.max(50_000_000, cluster.nodes().size() * 250_000L);
    }

    /** Returns the longest time for which either side of an idle link sends nothing. */
    public static long getHeartbeatIntervalNanos(ClusterConfig cluster) {
        return Math.max(IDLE_INTERVAL_NANOS, getReportIntervalNanos(cluster));
    }

    /** Returns the silence after which one side considers the other failed. */
    public static long getSilenceTimeoutNanos(ClusterConfig cluster) {
        return 3 * getHeartbeatIntervalNanos(cluster);
    }
}
