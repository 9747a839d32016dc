package com.hexmoor.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChunkBackpressureTest {
    private static final int MAX_QUEUED_BYTES = 256 << 10;

    @Test
    void aGatewayStopsSendingCopiesToANodeWhoseLinkIsBackedUp() {
        var group = new SequencerGroup(
                1,
                Map.of("chunk_copy_min_bytes", "8192", "log_segment_bytes", "1000000", "log_cache_bytes", "1000000"));
        int follower = (group.findLeader() + 1) % 3;
        int gateway =
                group.cluster.getConfig().findNodes(Role.GATEWAY).getFirst().index();
        group.cluster.getNetwork().setSocketBufferBytes(0);
        group.cluster.getNetwork().block(gateway, follower);

        for (int index = 0; index < 30; index++) {
            group.runOnGateway(0, testGateway -> testGateway.appendTransfers(SequencerGroup.USD, 1000));
            group.waitUntilPlaced();
        }
        group.checkAcknowledgements();

        // The follower fetches exactly the chunks whose copies are queued on the blocked link.
        int expectedCount = MAX_QUEUED_BYTES / group.gateways.getFirst().chunks.getFirst().length + 1;
        assertThat(group.readMetric(follower, "hexmoor_chunk_fetches_total")).isEqualTo(expectedCount);
    }
}
