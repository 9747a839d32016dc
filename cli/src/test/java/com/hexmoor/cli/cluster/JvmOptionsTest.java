package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
    private static final long GIBIBYTE = 1 << 30;

    private final ClusterConfig local = new Topology(LedgerLists.createDefaults(40), 40, 3, 3)
            .createCluster(new UUID(0, 0), "", new Settings(Map.of()));

    @Test
    void aCrowdedMachineGivesEachReplicaOneCoreAndTheBusiestEnoughHeap() {
        var options = new JvmOptions(local, 24 * GIBIBYTE, 2);
        assertThat(options.listOptions(local.getNode("ledger-usd-0"))).contains("-XX:ActiveProcessorCount=1");
        assertThat(parseHeapMebibytes(options.listOptions(local.getNode("ledger-usd-0"))))
                .isBetween(1500, 2000);
        assertThat(parseHeapMebibytes(options.listOptions(local.getNode("ledger-isk-0"))))
                .isBetween(256, 300);
    }

    @Test
    void aDedicatedMachineKeepsMemoryForThePageCache() {
        ClusterConfig spread = createDedicatedCluster();
        List<String> options = new JvmOptions(spread, 4 * GIBIBYTE, 1).listOptions(spread.getNode("ledger-isk-0"));
        assertThat(parseHeapMebibytes(options)).isBetween(2400, 2500);
        assertThat(options).noneMatch(option -> option.contains("ActiveProcessorCount"));
    }

    @Test
    void aLedgerNodesHeapFollowsALargeMachine() {
        ClusterConfig spread = createDedicatedCluster();
        var node = spread.getNode("ledger-usd-0");
        assertThat(parseHeapMebibytes(new JvmOptions(spread, 55 * GIBIBYTE, 8).listOptions(node)))
                .isEqualTo(30 * 1024);
        assertThat(parseHeapMebibytes(new JvmOptions(spread, 250 * GIBIBYTE, 8).listOptions(node)))
                .isEqualTo(150 * 1024);
    }

    @Test
    void aHeapAboveTheNodesShareStartsAtThatShare() {
        ClusterConfig large = new Topology(List.of("USD"), 1, 3, 3)
                .createCluster(new UUID(0, 0), "", new Settings(Map.of("heap_mebibytes", "24576")));
        ClusterConfig spread = large.withNodes(large.nodes().stream()
                .map(node -> node.withAddress(
                        node.role() == Role.LEDGER || node.role() == Role.RELAY ? "host-" + node.zone() : node.id(),
                        7400 + node.index()))
                .toList());
        assertThat(new JvmOptions(spread, 32 * GIBIBYTE, 8)
                        .listOptions(spread.findNodes(Role.LEDGER).getFirst()))
                .contains("-Xmx24576m", "-Xms19660m");
    }

    @Test
    void aDedicatedSequencerCommitsItsHeapAfterItsJvmHasStarted() {
        ClusterConfig spread = createDedicatedCluster();
        assertThat(new JvmOptions(spread, 8 * GIBIBYTE, 2).listOptions(spread.getNode("sequencer-0")))
                .contains("-XX:+UseZGC", "-Xms32m", "-XX:-ZUncommit", "-Dhexmoor.heapGrowthBytes=" + GIBIBYTE);
    }

    @Test
    void onlyANodeWithSpareMemoryOutsideALocalClusterRecordsItsClasses(@TempDir Path directory) {
        assertThat(recordsClasses(createDedicatedCluster(), 8, directory)).isTrue();
        assertThat(recordsClasses(createDedicatedCluster(), 1, directory)).isFalse();
        assertThat(recordsClasses(local, 1024, directory)).isFalse();
    }

    private static boolean recordsClasses(ClusterConfig cluster, int memoryGibibytes, Path directory) {
        return new JvmOptions(cluster, memoryGibibytes * GIBIBYTE, 2)
                .listOptions(cluster.getNode("relay-0"), directory, List.of()).stream()
                        .anyMatch(option -> option.startsWith("-XX:DumpLoadedClassList="));
    }

    private ClusterConfig createDedicatedCluster() {
        return local.withNodes(local.nodes().stream()
                .map(node -> node.withAddress(node.id(), 7400))
                .toList());
    }

    private static int parseHeapMebibytes(List<String> options) {
        return Integer.parseInt(options.getFirst().replaceAll("-Xmx([0-9]+)m", "$1"));
    }
}
