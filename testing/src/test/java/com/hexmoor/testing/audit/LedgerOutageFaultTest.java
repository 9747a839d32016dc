package com.hexmoor.testing.audit;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stragglers and lost ledgers on real processes, under audited load with every balance near zero. */
class LedgerOutageFaultTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");
    private static final long ONE_MEAN_AMOUNT = 10_000;
    private static final List<String> EURO_HOSTS = List.of("ledger-eur-0", "ledger-eur-1", "ledger-eur-2", "standby-0");

    @Test
    void transfersThatAvoidALostLedgerKeepCommitting(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(LEDGERS, LEDGERS.size(), 2, 1);
        try (var cluster = new FaultCluster(directory, topology, Map.of())) {
            cluster.startAllNodes();
            try (HexmoorClient client = cluster.connectClient();
                    Audit audit = cluster.startAudit(ONE_MEAN_AMOUNT)) {
                for (String ledger : LEDGERS) {
                    cluster.commitOperation(client, new AccountOpening(ledger, 1, 1_000_000, 0));
                    cluster.commitOperation(client, new AccountOpening(ledger, 2, 0, 0));
                }
                pauseOneReplicaInEachZone(cluster, client);
                loseReplicas(cluster, client);
                pauseLedgerWithWaitingTransfers(cluster, client);
                cluster.commitOperation(client, createTransfer(LEDGERS));
                cluster.checkGuarantees(audit);
            }
        }
    }

    private static void pauseOneReplicaInEachZone(FaultCluster cluster, HexmoorClient client) {
        List<String> paused = List.of("ledger-usd-0", "ledger-eur-1", "ledger-gbp-2");
        cluster.pauseNodes(paused);
        cluster.commitOperation(client, createTransfer(LEDGERS));
        waitUntilAllIsDecided(cluster, client, "ledger-usd-1");
        cluster.resumeNodes(paused);
        cluster.startAllNodes();
    }

    /** The survivor, and then the standby, finishes what was sequenced. */
    private static void loseReplicas(FaultCluster cluster, HexmoorClient client) {
        for (int lostCount = 2; lostCount <= 3; lostCount++) {
            cluster.commitOperation(client, createTransfer(LEDGERS));
            cluster.killNodes(EURO_HOSTS.subList(0, lostCount));
            waitForRefusal(cluster, client);
            cluster.commitOperation(client, createTransfer(List.of("USD", "GBP")));
            waitUntilAllIsDecided(cluster, client, "ledger-usd-0");
            cluster.startAllNodes();
        }
    }

    private static void pauseLedgerWithWaitingTransfers(FaultCluster cluster, HexmoorClient client) {
        // The pause catches an FX transfer only if the load sends one before the gateways notice.
        cluster.waitUntil("an FX transfer waits for the paused ledger", () -> {
            cluster.commitOperation(client, createTransfer(LEDGERS));
            cluster.pauseNodes(EURO_HOSTS);
            waitForRefusal(cluster, client);
            long position = cluster.commitOperation(client, createTransfer(List.of("USD", "GBP")))
                    .position();
            var replica = cluster.fetchReplica("ledger-usd-0");
            cluster.commitOperation(client, createTransfer(List.of("GBP")));
            cluster.resumeNodes(EURO_HOSTS);
            return replica.waitingCount() > 0 && replica.position() < position;
        });
    }

    private static void waitForRefusal(FaultCluster cluster, HexmoorClient client) {
        HexmoorClient probe = client.withTimeout(Duration.ofSeconds(1));
        cluster.waitUntil(
                "a transfer on EUR is refused",
                () -> probe.submit(createTransfer(List.of("EUR"))).join().code() == ResultCode.LEDGER_UNAVAILABLE);
    }

    private static void waitUntilAllIsDecided(FaultCluster cluster, HexmoorClient client, String nodeId) {
        long position = client.readPosition().join();
        cluster.waitUntil(
                nodeId + " has decided position " + position,
                () -> cluster.fetchReplica(nodeId).position() >= position);
    }

    private static Transfer createTransfer(List<String> ledgers) {
        List<Leg> legs = new ArrayList<>();
        for (String ledger : ledgers) {
            legs.add(new Leg(ledger, 1, -1));
            legs.add(new Leg(ledger, 2, 1));
        }
        return Transfer.of(TransferId.createRandom(), legs.toArray(Leg[]::new));
    }
}
