package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.monitoring.ClusterStatus;
import java.util.List;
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
                        null))
                .toList());
    }
}
