package com.hexmoor.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterTomlTest {
    @TempDir
    Path directory;

    private static ClusterConfig createCluster(int ledgerCount, int ledgerNodeCount) {
        ClusterConfig cluster = new Topology(LedgerLists.createDefaults(ledgerCount), ledgerNodeCount, 2, 2)
                .createCluster(
                        new UUID(1, 2),
                        "00",
                        new Settings(Map.of("workers", "2", "trusted_sequencers", "sequencer-0,\n sequencer-1")));
        return cluster.withNodes(cluster.nodes().stream()
                .map(node -> node.withAddress("host" + node.index(), 7400))
                .toList());
    }

    @Test
    void trustedSequencersMayNameASpareAndAReplacedSequencer() {
        ClusterConfig cluster = createCluster(1, 1);
        Layout layout = LayoutChanges.addNode(cluster.layout(), "spare", Role.SPARE, 0, "spare", 7400);
        ClusterConfig stale = cluster.withLayout(layout)
                .withSettings(new Settings(Map.of("trusted_sequencers", "sequencer-0,spare")));
        layout = RepairChanges.replaceNode(layout, layout.getNode("sequencer-0"), layout.getNode("spare"));
        for (String id : List.of("spare", "sequencer-0", "sequencer-0")) {
            layout = LayoutChanges.advanceSequencerChange(
                    layout, layout.getNode(id).index());
        }

        for (ClusterConfig expected : List.of(stale, stale.withLayout(layout))) {
            assertThat(ClusterToml.parse(ClusterToml.format(expected), "test")).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "40, 7", "400, 400"})
    void readsWhatItWrote(int ledgerCount, int ledgerNodeCount) {
        ClusterConfig cluster = createCluster(ledgerCount, ledgerNodeCount);
        ClusterToml.write(directory.resolve("cluster.toml"), cluster);
        assertThat(ClusterToml.read(directory.resolve("cluster.toml"))).isEqualTo(cluster);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format_version = 1 | format_version = 2 | format_version is 2
            zone = 1           | zone = 0           | with one or two in each zone
            zone = 1           | zones = 1          | nodes[1]: unknown key "zones"
            zone = 1           | zone = "b"         | zone must be an integer
            host1              | host0              | address host0:7400 is used twice
            sequencer-2        | ../x               | node id "../x"
            = ["EUR"]          | = ["USD"]          | ledger USD has 2 replicas in zone 0
            workers =          | worker =           | unknown setting "worker"
            workers = "2"      | workers = 2.5      | setting workers is "2.5"
            port = 7400        | port = = 7400      | cluster.toml line
            """)
    void namesTheMistake(String original, String replacement, String expectedMessage) throws IOException {
        Path file = directory.resolve("cluster.toml");
        ClusterToml.write(file, createCluster(2, 2));
        Files.writeString(file, Files.readString(file).replaceFirst(Pattern.quote(original), replacement));
        assertThatThrownBy(() -> ClusterToml.read(file)).hasMessageContaining(expectedMessage);
    }
}
