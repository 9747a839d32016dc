package com.hexmoor.server.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself.
 *
 * @param position the highest position that the node has committed, relayed or seen
 * @param problems one sentence for each fault, and each condition that the node waits for
 * @param warnings one sentence for each trend that will become a problem
 * @param diskDaysLeft the days until a ledger node without an archive fills its disk; otherwise null
 */
public record NodeStatus(
        boolean ready,
        boolean leader,
        long position,
        List<Replica> replicas,
        List<String> problems,
        List<String> warnings,
        @Nullable Double diskDaysLeft) {
    public NodeStatus(boolean ready, boolean leader, long position, List<Replica> replicas, List<String> problems) {
        this(ready, leader, position, replicas, problems, List.of(), null);
    }

    /** A hosted replica; every operation through position is decided, and waitingCount later ones are not. */
    public record Replica(String ledger, long position, long stateHash, long waitingCount) {}
}
