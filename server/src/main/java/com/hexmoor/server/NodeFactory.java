package com.hexmoor.server;

import com.hexmoor.server.gateway.GatewayNode;
import com.hexmoor.server.ledger.LedgerNode;
import com.hexmoor.server.relay.RelayNode;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.SequencerNode;

/** Creates the logic of a node, for production and for the simulator. */
public final class NodeFactory {
    private NodeFactory() {}

    public static Node createNode(NodeRuntime runtime) {
        return switch (runtime.getCluster()
                .layout()
                .getRunningRole(runtime.getSelf().index())) {
            case SEQUENCER -> new SequencerNode(runtime);
            case RELAY -> new RelayNode(runtime);
            case LEDGER, STANDBY -> new LedgerNode(runtime);
            case GATEWAY -> new GatewayNode(runtime);
            case SPARE -> new IdleNode(runtime);
        };
    }
}
