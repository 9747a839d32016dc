package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.runtime.Node;
import java.util.List;

/** A node that hosts replicas, or its shadow. */
public interface HostingNode extends Node {
    List<ReplicaHost> getHosts();

    /** Returns whether the relays hear no other copy of ledger. */
    boolean isLastCopy(int ledger, long nowNanos);
}
