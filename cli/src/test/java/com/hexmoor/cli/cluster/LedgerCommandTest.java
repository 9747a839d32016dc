package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerCommandTest {
    @Test
    void ledgerIsNotServedByNodesWithFullDisks() {
        assertThat(LedgerCommand.Add.isServed(createStatus("its disk is nearly full: free_bytes=1, reserve=2"), "CHF"))
                .isFalse();
    }

    @Test
    void ledgerIsServedWhileAnotherCatchesUp() {
        assertThat(LedgerCommand.Add.isServed(createStatus("USD is catching up, at position 1"), "CHF"))
                .isTrue();
    }

    @Test
    void ledgerIsNotAddedToANodeWhoseAccountsFillItsHeap() {
        Layout layout = new Topology(List.of("USD", "EUR"), 2, 1, 0)
                .createCluster(new UUID(0, 1), "", new Settings(Map.of()))
                .layout();
        var status = new ClusterStatus(List.of(new ClusterStatus.NodeReport(
                "ledger-usd-0",
                "ledger",
                0,
                true,
                true,
                false,
                1,
                List.of(),
                List.of(),
                List.of(),
                List.of("accounts take 100% of the heap that they may use; openings are refused at 100%"),
                null,
                null,
                null,
                null,
                null)));

        assertThatThrownBy(() -> LedgerCommand.Add.addLedger(layout, "CHF", List.of("ledger-usd-0"), status))
                .hasMessageContaining("ledger-usd-0 has no heap");
        assertThat(LedgerCommand.Add.addLedger(layout, "CHF", List.of("ledger-eur-0"), status)
                        .ledgers())
                .contains("CHF");
        assertThat(LedgerCommand.Add.addLedger(layout, "USD", List.of(), status))
                .isEqualTo(layout);
    }

    private static ClusterStatus createStatus(String problem) {
        List<String> ledgers = List.of("USD", "CHF");
        var replicas = ledgers.stream()
                .map(ledger -> new ClusterStatus.ReplicaReport(ledger, 1, "", 0))
                .toList();
        return new ClusterStatus(Stream.of(0, 1, 2)
                .map(zone -> new ClusterStatus.NodeReport(
                        "ledger-" + zone,
                        "ledger",
                        zone,
                        true,
                        false,
                        false,
                        1,
                        ledgers,
                        replicas,
                        List.of(problem),
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        null))
                .toList());
    }
}
