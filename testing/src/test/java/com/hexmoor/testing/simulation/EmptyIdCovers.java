package com.hexmoor.testing.simulation;

import com.hexmoor.server.ledger.ids.IdCover;
import com.hexmoor.server.ledger.ids.IdIntervals;
import com.hexmoor.server.messages.MessageType;

/** Makes a gateway sequence old retries, by omitting their ids from the intervals. */
final class EmptyIdCovers {
    private EmptyIdCovers() {}

    /** Must precede the gateway's first fetch of intervals. */
    static void installInterceptor(StartedCluster cluster) {
        cluster.getMachine("gateway-0").getRunningProcess().setMessageInterceptor(message -> {
            if (MessageType.peek(message) == MessageType.ID_INTERVALS) {
                var replacement = MessageType.read(message).startMessage().writeVarint(message.readVarint());
                new IdCover(IdIntervals.EMPTY, IdCover.decode(message).position()).encode(replacement);
                message.wrap(replacement.getArray(), 0, replacement.getLength());
            }
        });
    }
}
