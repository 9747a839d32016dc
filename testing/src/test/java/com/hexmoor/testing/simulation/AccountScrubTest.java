package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** USD has 3,000 accounts that no transfer names. It takes a checkpoint each second, and a scan of all accounts is due every 30 s. */
class AccountScrubTest {
    private static final long FIRST_ACCOUNT = 4_000_000;

    private final DamageCluster cluster = new DamageCluster(Map.of("account_scrub_per_second", "100"));
    private final SimulatedMachine replica = cluster.replicas.getFirst();

    AccountScrubTest() {
        for (long first = FIRST_ACCOUNT; first < FIRST_ACCOUNT + 3000; first += 200) {
            cluster.started.workload.submitOperations(
                    cluster.started.workload.getAdmin(),
                    LongStream.range(first, first + 200)
                            .<LedgerOperation>mapToObj(account -> new AccountOpening("USD", account, 100, 0))
                            .toList());
            cluster.started.requireFinished(5 * SECOND);
        }
        cluster.runFor(5);
        // The increments of the openings can make the next checkpoint a full one.
        cluster.commitTransfers("USD", 5);
    }

    @Test
    void damageToAnUnchangedAccountIsFoundWhenAScanIsDue() {
        AccountTable table = DivergedReplicaTest.getAccountTable(replica);
        long slot = table.find(FIRST_ACCOUNT);
        long[] records = FieldSupport.extraction()
                .fieldValue("directory.segmentRecords", long[][].class, table)[(int) (slot >>> 32)];
        // Two flips, 16 bits apart, leave the record's checksum valid.
        records[(int) slot + 1] ^= 0x1_0001;

        cluster.commitTransfers("USD", 5);
        assertThat(cluster.findEvents(replica, "replica_rebuilding"))
                .as("an increment reads only the changed accounts")
                .isEmpty();
        for (int round = 0; round < 6; round++) {
            cluster.commitTransfers("USD", 5);
        }

        assertThat(cluster.findEvents(replica, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("accounts have hash");
        cluster.auditCluster();
    }

    @Test
    void replicaRestartsFromIncrementsOfTheChangedAccounts() {
        for (int round = 0; round < 3; round++) {
            cluster.commitTransfers("USD", 20);
        }

        cluster.restartMachine(replica, _ -> {});
        cluster.waitUntilReady(replica);

        assertThat(replica.getDisk().listPaths()).anyMatch(path -> path.endsWith(".increment"));
        assertThat(cluster.findEvents(replica, "replica_rebuilding")).isEmpty();
        cluster.auditCluster();
    }
}
