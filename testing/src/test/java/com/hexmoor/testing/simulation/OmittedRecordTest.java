package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A bit flips in a relay's copy of a USD transfer, so that it names EUR. That relay feeds a replica and the standby of USD. */
class OmittedRecordTest {
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 100;
    private static final TransferId ID = new TransferId(0x1234_5678_9ABC_DEF0L, 1);

    private final DamageCluster cluster = new DamageCluster(1, Map.of());

    @Test
    void sliceWithoutTheLedgersOnlyRecordIsRefused() {
        Workload workload = cluster.started.workload;
        workload.submitOperations(workload.getAdmin(), List.of(new AccountOpening("USD", ACCOUNT, BALANCE, 0)));
        cluster.commitTransfers("USD", 10);
        cluster.started.getMachine("relay-0").getRunningProcess().setMessageInterceptor(OmittedRecordTest::alterLedger);

        workload.submitOperations(
                workload.getAdmin(),
                List.of(Transfer.of(ID, "USD", ACCOUNT, AccountUniverse.FUNDED_ACCOUNTS.getLast(), BALANCE)));
        cluster.started.requireFinished(Scheduler.SECOND);
        var balances = (Reply.Balances) new FinalAudit(cluster.context, workload.getAdmin())
                .sendRequests(
                        List.of(new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, ACCOUNT)))))
                .getFirst();

        assertThat(balances.accounts().getFirst().balance()).isZero();
        cluster.commitTransfers("USD", 10);
        assertThat(cluster.findEvents(cluster.replicas.getFirst(), "input_hash_mismatch"))
                .isNotEmpty();
        assertThat(cluster.replicas)
                .allMatch(machine ->
                        cluster.findEvents(machine, "replica_rebuilding").isEmpty());
        cluster.auditCluster();
    }

    /** A transfer between two accounts has its ledger in the byte before its id. */
    private static void alterLedger(ByteReader message) {
        byte[] bytes = message.getArray();
        byte[] encodedId = new ByteWriter().writeLong(ID.high()).toByteArray();
        for (int start = 1, end = start + encodedId.length; end <= bytes.length; start++, end++) {
            if (Arrays.equals(bytes, start, end, encodedId, 0, encodedId.length)) {
                bytes[start - 1] = 1;
            }
        }
    }
}
