package com.hexmoor.server.cluster;

/** Thrown for the id of a node that has been removed from the cluster. */
public final class RemovedNodeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    RemovedNodeException(String nodeId) {
        super("node " + nodeId + " has been removed from the cluster");
    }
}
