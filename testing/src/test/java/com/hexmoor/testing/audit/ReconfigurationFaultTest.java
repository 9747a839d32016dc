package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes whose layout the commands change under load. */
class ReconfigurationFaultTest {
    private static final long CUSTOMER_BALANCE = 1_000_000;

    @Test
    void interruptedMoveFinishesAndClientsFollowTheLayout(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        try (var cluster = new FaultCluster(directory, new Topology(List.of("USD", "EUR"), 1, 2, 0), Map.of())) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE);
                    HexmoorClient client = cluster.connectClient()) {
                cluster.changeCluster("cluster", "add-node", "--role", "ledger", "--zone", "0", "--id", "new");
                cluster.killNodes(List.of("new"));
                cluster.changeCluster("ledger", "move", "USD", "--from", "ledger-0-0", "--to", "new", "--no-wait");
                cluster.killNodes(List.of(cluster.waitForLeader()));
                cluster.startAllNodes();
                cluster.waitUntil(
                        "the source retires",
                        () -> cluster.fetchReplica("ledger-0-0").ledger().equals("EUR"));

                // Both clients were configured with only the first two gateways, and connected before CHF existed.
                cluster.changeCluster("cluster", "add-node", "--role", "gateway", "--zone", "1");
                cluster.changeCluster("ledger", "add", "CHF");
                assertThat(client.submit(new AccountOpening("CHF", 1, 0, 0)).join())
                        .matches(Result::isCommitted);
                cluster.changeCluster("cluster", "remove-node", "gateway-0");
                cluster.changeCluster("cluster", "remove-node", "gateway-1");
                cluster.commitOperation(client, new AccountOpening("CHF", 2, 0, 0));
                cluster.checkGuarantees(audit);
            }
        }
    }
}
