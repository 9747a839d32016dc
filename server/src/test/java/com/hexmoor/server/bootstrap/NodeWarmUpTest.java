package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeWarmUpTest {
    /** A gateway that waits for its scratch traffic stops waiting after this many status samples. */
    private static final int MAX_SAMPLE_COUNT = 1200;

    private final AtomicLong sampleCount = new AtomicLong();
    private TestNodes nodes;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of(), 2);
    }

    @AfterEach
    void stopNodes() throws Exception {
        nodes.stopAll();
    }

    @Test
    void aGatewayRunsScratchTrafficFirstWhileAnotherServes() throws Exception {
        nodes.start(TestNodes.GATEWAY + 1);
        Thread traffic = Thread.ofPlatform().unstarted(() -> {});

        NodeWarmUp.deferClients(startGatewayWithAdvancingLog(), traffic);

        assertThat(traffic.getState()).isEqualTo(Thread.State.TERMINATED);
    }

    @Test
    void aGatewayThatStartsWithTheWholeClusterDoesNotWaitForScratchTraffic() throws Exception {
        var testEnd = new CompletableFuture<Void>();
        try {
            NodeWarmUp.deferClients(
                    startGatewayWithAdvancingLog(), Thread.ofPlatform().unstarted(testEnd::join));
        } finally {
            testEnd.complete(null);
        }

        assertThat(sampleCount.get()).isLessThan(MAX_SAMPLE_COUNT);
    }

    private NodeProcess startGatewayWithAdvancingLog() throws Exception {
        var gateway = new TestNodes.RecordingNode() {
            @Override
            public NodeStatus getStatus() {
                return new NodeStatus(true, false, sampleCount.incrementAndGet(), List.of(), List.of());
            }
        };
        return nodes.start(nodes.getNode(TestNodes.GATEWAY), gateway).process;
    }
}
