package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.storage.ids.IdCover;
import com.hexmoor.server.storage.ids.IdIntervals;
import com.hexmoor.server.wire.MessageType;

/** Makes a gateway sequence old retries, as it does while replicas of an earlier release omit their ids from the intervals. */
final class EmptyIdCovers {
    private EmptyIdCovers() {}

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
