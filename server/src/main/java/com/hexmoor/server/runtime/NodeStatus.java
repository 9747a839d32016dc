package com.hexmoor.server.runtime;

import java.util.List;

/**
 * What a node reports about itself.
 *
 * @param position the highest position that the node has committed, relayed or seen
 * @param problems one sentence for each fault, and each condition that the node waits for
 */
public record NodeStatus(boolean ready, boolean leader, long position, List<Replica> replicas, List<String> problems) {
    /** A hosted replica; every operation through position is decided, and waitingCount later ones are not. */
    public record Replica(String ledger, long position, long stateHash, long waitingCount) {}
}
