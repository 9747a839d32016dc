package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.relay.evaluation.Exchange;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.Link;

/** What differs between a root and a leaf: the exchange, and the links to other relays. */
sealed interface TreeRole permits RootRole, LeafRole {
    Exchange getExchange();

    void applyPublication(ReplicaPeer replica, Publication publication);

    /** Drops a replica's chains, which cannot be continued once any of its results is missed. */
    void endPublication(ReplicaPeer replica);

    /** Handles a message from another relay, after its type. */
    void onRelayMessage(Link link, ByteReader message, long nowNanos);

    /** Applies the other relays' results for the positions through headPosition. */
    void applyDeferredResults(long headPosition);

    /** Returns true once if every replica must restart its publication. */
    boolean pollRestartRequest();

    /** Returns for how long another relay has been known to be past position. */
    long getLeadNanos(long position, long nowNanos);

    /** Returns whether the zone's root is deciding, as far as this relay knows. */
    boolean hasLiveRoot(long nowNanos);

    /** Returns a position above which this relay and its root have kept every read that they were sent. */
    long getEvictedPosition();

    /** Notes that the relay's own replicas have answered a round of slices. */
    void onRoundAnswered();

    /** Sends what is due, and returns the time at which to call again at the latest. */
    long sendOutput(boolean followsLog, long nowNanos);

    /** Returns whether the zone's root hears no other root, and so needs two copies of every ledger. */
    boolean isIsolated();

    /** Returns a bit for each other zone whose root this zone's root does not hear. */
    int getSilentZones();

    default void onClusterChanged() {}

    void close();
}
