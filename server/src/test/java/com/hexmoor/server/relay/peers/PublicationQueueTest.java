package com.hexmoor.server.relay.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.Publication;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class PublicationQueueTest {
    @Test
    void heldPublicationRetainsOnlyItsOwnBytes() {
        byte[] message = {1, 2, 3, 4, 5, 6};
        var queue = new PublicationQueue();
        var arrays = new ArrayList<byte[]>();
        for (int position = 0; position < 3; position++) {
            var results = new ByteReader().wrap(message, 2 * position, 2);
            queue.add(new Publication(0, position, Publication.ChainMode.CONTINUE, results), 0);
        }

        queue.applyThrough(0, publication -> arrays.add(publication.results().getArray()));
        queue.applyThrough(2, publication -> arrays.add(publication.results().getArray()));

        assertThat(arrays).containsExactly(message, new byte[] {3, 4}, new byte[] {5, 6});
    }
}
