package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.ids.IdIntervals;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.ArchivedIdIntervals;

/** Makes a gateway sequence old retries, by omitting their ids from the intervals. */
final class EmptyIdCovers {
    private EmptyIdCovers() {}

    /** Must precede the gateway's first fetch of intervals. */
    static void installInterceptor(StartedCluster cluster) {
        cluster.getMachine("gateway-0").getRunningProcess().setMessageInterceptor(message -> {
            if (MessageType.peek(message) == MessageType.ID_INTERVALS) {
                MessageType.read(message);
                int ledger = message.readVarintAsInt();
                var intervals = new ByteWriter();
                IdIntervals.EMPTY.encode(intervals);
                ByteWriter replacement = SchemaMessages.encodeMessage(
                        ledger,
                        SchemaMessages.parseBody(ArchivedIdIntervals.parser(), message).toBuilder()
                                .setIntervals(SchemaMessages.toField(intervals))
                                .setOrderedIntervals(SchemaMessages.toField(intervals))
                                .build());
                message.wrap(replacement.getArray(), 0, replacement.getLength());
            }
        });
    }
}
