package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.ledger.ids.IdCover;
import com.hexmoor.server.ledger.ids.IdIntervals;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;

/** Makes a gateway sequence old retries, by omitting their ids from the intervals. */
final class EmptyIdCovers {
    private EmptyIdCovers() {}

    /** Restarts the gateway, as its upgrade does, and gives it the replies of the previous release, which have no position. */
    static void restartWithVersion2Covers(StartedCluster cluster) {
        SimulatedMachine gateway = cluster.getMachine("gateway-0");
        gateway.crash();
        gateway.start(NodeFactory::createNode);
        gateway.getRunningProcess().setMessageInterceptor(message -> {
            if (message.getArray()[message.getOffset()] == MessageType.ID_INTERVALS) {
                var replacement = new ByteWriter().writeByte(message.readByte()).writeVarint(message.readVarint());
                IdIntervals.EMPTY.encode(replacement);
                message.wrap(replacement.getArray(), 0, replacement.getLength());
            }
        });
        cluster.context.getScheduler().runFor(Scheduler.SECOND);
    }

    /** Must precede the gateway's first fetch of intervals. */
    static void installInterceptor(StartedCluster cluster) {
        cluster.getMachine("gateway-0").getRunningProcess().setMessageInterceptor(message -> {
            if (message.getArray()[message.getOffset()] == MessageType.ID_INTERVALS) {
                var replacement = new ByteWriter().writeByte(message.readByte()).writeVarint(message.readVarint());
                new IdCover(IdIntervals.EMPTY, IdCover.decode(message).position()).encode(replacement);
                message.wrap(replacement.getArray(), 0, replacement.getLength());
            }
        });
    }
}
