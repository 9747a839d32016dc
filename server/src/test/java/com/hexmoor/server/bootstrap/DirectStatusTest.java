package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.monitoring.StatusCollector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectStatusTest {
    @Test
    void placementComesFromTheNodesAndOmitsTheTargetOfAMove(@TempDir Path directory) throws Exception {
        var nodes = new TestNodes(directory, Topology.LOOPBACK_HOST, Map.of());
        ClusterConfig file = nodes.readCluster();
        Layout added = LayoutChanges.addNode(
                file.layout(),
                "target",
                Role.LEDGER,
                0,
                "127.0.0.2",
                file.nodes().getLast().port());
        Layout moving = LayoutChanges.moveReplica(added, "USD", "ledger-usd-0", "target");
        try {
            TestNodes.RecordingNode sequencer = nodes.start(0);
            assertThat(listHostIds(nodes, sequencer, moving))
                    .containsExactly("ledger-usd-0", "ledger-usd-1", "ledger-usd-2");
            assertThat(listHostIds(
                            nodes,
                            sequencer,
                            LayoutChanges.finishMove(moving, moving.moves().getFirst())))
                    .containsExactly("ledger-usd-1", "ledger-usd-2", "target");
        } finally {
            nodes.stopAll();
        }
    }

    private static List<String> listHostIds(TestNodes nodes, TestNodes.RecordingNode sequencer, Layout layout)
            throws Exception {
        sequencer.callOnNodeThread(() -> {
            sequencer.process.adoptLayout(layout);
            return layout;
        });
        return StatusCollector.collectDirectly(nodes.files, nodes.readCluster(), nodes.getNode(1)).nodes().stream()
                .filter(node -> node.ledgers().contains("USD"))
                .map(ClusterStatus.NodeReport::id)
                .toList();
    }
}
