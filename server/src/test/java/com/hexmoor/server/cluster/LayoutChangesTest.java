package com.hexmoor.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutChangesTest {
    private static final ClusterConfig CLUSTER =
            new Topology(List.of("USD", "EUR"), 2, 1, 1).createCluster(new UUID(0, 1), "hash", new Settings(Map.of()));
    private static final Layout LAYOUT = CLUSTER.layout()
            .withNodes(CLUSTER.nodes().stream()
                    .map(node -> node.withAddress("host", 1000 + 10 * node.index()))
                    .toList());
    private static final Layout MOVING = LayoutChanges.moveReplica(LAYOUT, "usd", "ledger-usd-0", "ledger-eur-0");

    @Test
    void newLedgerGoesToTheLeastLoadedNodes() {
        Layout layout = LayoutChanges.addLedger(LAYOUT, "chf", List.of("ledger-usd-1"));
        assertThat(CLUSTER.withLayout(layout).findReplicas(2))
                .extracting(NodeConfig::id)
                .containsExactly("ledger-usd-1", "ledger-eur-0", "ledger-eur-2", "standby-0");
        assertThat(LayoutChanges.addLedger(layout, "CHF", List.of())).isSameAs(layout);
    }

    @Test
    void ledgerMayHaveTwoStandbys() {
        Layout layout = LAYOUT;
        for (int zone = 1; zone <= 2; zone++) {
            layout = LayoutChanges.addNode(layout, "standby-" + zone, Role.STANDBY, zone, "host", 5000 + 10 * zone);
        }
        Layout withStandbys = layout;
        Layout added = LayoutChanges.addLedger(withStandbys, "CHF", List.of("standby-1", "standby-2"));
        assertThat(CLUSTER.withLayout(added).findReplicas(2))
                .filteredOn(node -> node.role() == Role.STANDBY)
                .extracting(NodeConfig::id)
                .containsExactly("standby-1", "standby-2");
        assertThatThrownBy(() -> LayoutChanges.moveReplica(added, "CHF", "standby-1", "standby-2"))
                .hasMessageContaining("already has a replica");
        assertThatThrownBy(() ->
                        LayoutChanges.addLedger(withStandbys, "CHF", List.of("standby-0", "standby-1", "standby-2")))
                .hasMessageContaining("has 3 standby replicas but may have 2");
    }

    @Test
    void secondStandbyOfEveryLedgerIsInAnotherZone() {
        ClusterConfig cluster = new Topology(LedgerLists.createDefaults(40), 2, 1, 5, 0, 2)
                .createCluster(new UUID(0, 1), "hash", new Settings(Map.of()));
        Layout layout = cluster.layout()
                .withNodes(cluster.nodes().stream()
                        .map(node -> node.withAddress("host", 1000 + 10 * node.index()))
                        .toList());
        ClusterConfig extended = cluster.withLayout(LayoutChanges.addLedger(layout, "NEW", List.of()));
        for (int ledger = 0; ledger <= 40; ledger++) {
            assertThat(extended.findReplicas(ledger))
                    .filteredOn(node -> node.role() == Role.STANDBY)
                    .extracting(NodeConfig::zone)
                    .hasSize(2)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void standbysAreAddedOnlyToAnEmptyStandbyNode() {
        Layout withNode = LayoutChanges.addNode(LAYOUT, "standby-1", Role.STANDBY, 1, "host", 5000);
        Layout added = LayoutChanges.addStandbys(withNode, List.of("usd"), "standby-1");
        assertThat(added.getNode("standby-1").ledgers()).containsExactly(0);
        assertThat(LayoutChanges.addStandbys(added, List.of("USD"), "standby-1"))
                .isSameAs(added);
        assertThatThrownBy(() -> LayoutChanges.addStandbys(added, List.of("EUR"), "standby-1"))
                .hasMessageContaining("already has replicas");
        assertThatThrownBy(() -> LayoutChanges.addStandbys(added, List.of("EUR"), "ledger-usd-0"))
                .hasMessageContaining("not standby");
    }

    @Test
    void moveCanBeRepeatedOrCancelled() {
        Layout finished = LayoutChanges.finishMove(MOVING, MOVING.moves().getFirst());
        for (Layout layout : List.of(MOVING, finished)) {
            assertThat(LayoutChanges.moveReplica(layout, "USD", "ledger-usd-0", "ledger-eur-0"))
                    .isSameAs(layout);
            assertThat(CLUSTER.withLayout(layout)
                            .isVoter(LAYOUT.getNode("ledger-eur-0").index(), 0))
                    .isEqualTo(layout.equals(finished));
        }
        Layout cancelled = LayoutChanges.moveReplica(MOVING, "USD", "ledger-eur-0", "ledger-usd-0");
        assertThat(cancelled).isEqualTo(LAYOUT.withVersion(2));
    }

    @Test
    void unsafeChangesAreRefused() {
        Map.<String, ThrowingCallable>of(
                        "is in zone 1", () -> LayoutChanges.moveReplica(LAYOUT, "USD", "ledger-usd-0", "ledger-eur-1"),
                        "has role standby", () -> LayoutChanges.moveReplica(LAYOUT, "USD", "ledger-usd-0", "standby-0"),
                        "is moving", () -> LayoutChanges.moveReplica(MOVING, "USD", "ledger-usd-1", "ledger-eur-1"),
                        "still has a replica of USD", () -> LayoutChanges.removeNode(MOVING, "ledger-usd-0"),
                        "needs a gateway", () -> LayoutChanges.removeNode(LAYOUT, "gateway-0"),
                        "first relay", () -> LayoutChanges.removeNode(LAYOUT, "relay-0"),
                        "leaves only when another replaces it", () -> LayoutChanges.removeNode(LAYOUT, "sequencer-0"),
                        "host:1001 is used twice",
                                () -> LayoutChanges.addNode(LAYOUT, "new", Role.GATEWAY, 0, "host", 1001),
                        "has 2 replicas in zone 0",
                                () -> LayoutChanges.addLedger(LAYOUT, "CHF", List.of("ledger-usd-0", "ledger-eur-0")),
                        "only by a move",
                                () -> LayoutChanges.validateSuccessor(
                                        MOVING,
                                        LayoutChanges.finishMove(
                                                MOVING, MOVING.moves().getFirst())))
                .forEach((message, change) -> assertThatThrownBy(change)
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageContaining(message));
    }

    @Test
    void changedLayoutSurvivesBothEncodings(@TempDir Path directory) {
        Layout layout = LayoutChanges.addNode(MOVING, "old", Role.LEDGER, 0, "host", 2000);
        layout = LayoutChanges.addNode(LayoutChanges.removeNode(layout, "old"), "new", Role.LEDGER, 0, "host", 2000);
        layout = LayoutChanges.replaceSequencer(layout, "sequencer-1", "sequencer-3", "host", 3000);
        Path file = directory.resolve("cluster.toml");
        ClusterToml.write(file, CLUSTER.withLayout(layout));

        assertThat(ClusterToml.read(file).layout()).isEqualTo(layout);
        assertThat(Layout.decode(new ByteReader(layout.toBytes()))).isEqualTo(layout);
    }
}
