package com.hexmoor.server.monitoring;

import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.StatusReply;

/** Converts a {@link NodeStatus} to and from the reply on a control link. */
final class StatusReplies {
    private StatusReplies() {}

    static StatusReply.Builder startReply(NodeStatus status) {
        var reply = StatusReply.newBuilder()
                .setIsReady(status.ready())
                .setIsLeader(status.leader())
                .setPosition(status.position())
                .addAllProblems(status.problems())
                .addAllWarnings(status.warnings());
        for (NodeStatus.Replica replica : status.replicas()) {
            reply.addReplicas(StatusReply.Replica.newBuilder()
                    .setLedger(replica.ledger())
                    .setPosition(replica.position())
                    .setStateHash(replica.stateHash())
                    .setWaitingCount(replica.waitingCount()));
        }
        Double diskDaysLeft = status.diskDaysLeft();
        return diskDaysLeft == null ? reply : reply.setDiskDaysLeft(diskDaysLeft);
    }

    static NodeStatus toStatus(StatusReply reply) {
        return new NodeStatus(
                reply.getIsReady(),
                reply.getIsLeader(),
                reply.getPosition(),
                reply.getReplicasList().stream()
                        .map(replica -> new NodeStatus.Replica(
                                replica.getLedger(),
                                replica.getPosition(),
                                replica.getStateHash(),
                                replica.getWaitingCount()))
                        .toList(),
                reply.getProblemsList(),
                reply.getWarningsList(),
                reply.hasDiskDaysLeft() ? reply.getDiskDaysLeft() : null);
    }
}
