package com.hexmoor.server.runtime;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;

/**
 * The logic of one role. Its constructor and every method run on the node thread, never reentrantly. An exception
 * stops the process, except that a malformed message from a client only closes that client's link.
 */
public interface Node {
    /** Handles a message. The node owns the reader and its array, and may retain both. */
    void onMessage(Link link, ByteReader message);

    /** Reports, once and never from inside {@link Link#close()}, that link failed to connect or has closed. */
    void onClosed(Link link);

    /**
     * Runs timers and sends coalesced output. It is called at start, after each burst of messages and background
     * completions, and at the returned deadline.
     *
     * @return the value of {@link NodeRuntime#getNanoTime()} at which to call again at the latest
     */
    long doWork(long nowNanos);

    /**
     * Reports a new layout in {@link NodeRuntime#getCluster()}; versions may be skipped. A message is delivered only
     * once this node's layout is at least as new as its sender's was, but the sender's may be older.
     */
    default void onClusterChanged(ClusterConfig previous) {}

    NodeStatus getStatus();

    /** Returns whether this node's log has a committed revocation of the token whose secret has hash. */
    default boolean isTokenRevoked(String hash) {
        return false;
    }

    /** Returns whether this is a gateway whose token table no sequencer has confirmed within the lease. */
    default boolean isTokenLeaseExpired() {
        return false;
    }

    /** Starts a graceful stop; the node runs onStopped when the process may exit. */
    default void shutDown(Runnable onStopped) {
        onStopped.run();
    }
}
