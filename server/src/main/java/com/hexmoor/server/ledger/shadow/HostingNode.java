package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.runtime.Node;
import java.util.List;
import java.util.Optional;

/** A node that hosts replicas, or its shadow. */
public interface HostingNode extends Node {
    List<ReplicaHost> getHosts();

    default Optional<ReplicaHost> findHost(int ledger) {
        return getHosts().stream().filter(host -> host.ledger == ledger).findFirst();
    }

    /** Returns whether the relays hear no other copy of ledger. */
    boolean isLastCopy(int ledger, long nowNanos);
}
