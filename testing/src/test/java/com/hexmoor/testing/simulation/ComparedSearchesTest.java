package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Searches by time and by id on USD, whose first replica is the one that the gateway prefers. */
class ComparedSearchesTest {
    private static final String CUTOFF_PROMISE = "a cut-off is the last position through its time";
    private static final String RETRY_PROMISE = "a retry gets the result of serial execution";
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final Transfer PAYMENT = Transfer.of(TransferId.of(9_000_001), "USD", PAYER, PAYEE, 1);
    private static final Transfer OVERDRAFT =
            Transfer.of(TransferId.of(9_000_002), "USD", Divergence.ACCOUNT, PAYEE, Divergence.OPENING_BALANCE + 1);

    /** The gateway looks up every id. */
    private final DamageCluster cluster = new DamageCluster(Map.of("gateway_lookup_retries", "0"));

    private final SimulatedMachine diverged = cluster.replicas.getFirst();

    @Test
    void twoCorrectReplicasOutvoteACutoff() {
        Result payment = executeOperation(PAYMENT);
        cluster.runFor(1);
        executeOperation(OVERDRAFT);
        diverged.getRunningProcess()
                .setMessageInterceptor(
                        message -> raiseQueryTime(message, payment.time().toEpochMilli()));
        requireCutoff(payment);
    }

    @Test
    void pausedSiblingsDoNotFailACutoff() {
        Result payment = executeOperation(PAYMENT);
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::pause);
        requireCutoff(payment);
    }

    @Test
    void lookedUpRetryGetsNoDisputedResult() {
        executeOperation(new AccountOpening("USD", Divergence.ACCOUNT, Divergence.OPENING_BALANCE, 0));
        // Without a third replica, no vote on hashes makes the diverged one rebuild.
        cluster.replicas.getLast().crash();
        cluster.runFor(5);
        AccountTable table = DivergedReplicaTest.getAccountTable(diverged);
        table.addToBalance(table.find(Divergence.ACCOUNT), 1);
        table.addToBalance(table.find(PAYER), -1);
        Call original = submitOperation(OVERDRAFT);
        cluster.runFor(1);
        Call retry = submitOperation(OVERDRAFT);
        cluster.runFor(5);
        assertThat(retry.isFinished() && retry.getLastResult().isCommitted())
                .as(RETRY_PROMISE)
                .isFalse();

        cluster.replicas.getLast().start(NodeFactory::createNode);
        cluster.started.requireFinished(60 * SECOND);
        assertThat(List.of(original, retry))
                .allMatch(call -> call.getLastResult().code() == ResultCode.INSUFFICIENT_FUNDS);
    }

    @Test
    void pausedSiblingsDoNotFailALookedUpRetry() {
        Result original = executeOperation(PAYMENT);
        cluster.runFor(1);
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::pause);
        assertThat(executeOperation(PAYMENT).position()).isEqualTo(original.position());
        assertThat(cluster.started
                        .getMachine("gateway-0")
                        .getRunningProcess()
                        .sumMetric("hexmoor_gateway_id_lookup_duplicates_total"))
                .isEqualTo(1);
    }

    @Test
    void freshIdIsLookedUpOnOneReplica() {
        executeOperation(PAYMENT);
        executeOperation(PAYMENT);
        var askedReplicas = new ArrayList<SimulatedMachine>();
        cluster.replicas.forEach(replica -> replica.getRunningProcess().setMessageInterceptor(message -> {
            if (MessageType.peek(message) == MessageType.FIND_ORIGINALS) {
                askedReplicas.add(replica);
            }
        }));
        executeOperation(OVERDRAFT);
        assertThat(askedReplicas).containsExactly(cluster.replicas.getFirst());
    }

    private void requireCutoff(Result lastResult) {
        var replies = new ArrayList<Reply>();
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(new Request.FindPosition(lastResult.time().toEpochMilli()), replies::add);
        cluster.runFor(1);
        assertThat(replies).as(CUTOFF_PROMISE).containsExactly(new Reply.Position(lastResult.position()));
    }

    /** Adds a minute to timeMillis in a query, so that the replica answers as if its records had earlier times. */
    private static void raiseQueryTime(ByteReader message, long timeMillis) {
        byte[] bytes = message.getArray();
        byte[] encodedTime = new ByteWriter().writeSignedVarint(timeMillis).toByteArray();
        int offset = new String(bytes, StandardCharsets.ISO_8859_1)
                .indexOf(new String(encodedTime, StandardCharsets.ISO_8859_1), message.getOffset());
        if (MessageType.peek(message) == MessageType.QUERY && offset >= 0) {
            byte[] laterTime =
                    new ByteWriter().writeSignedVarint(timeMillis + 60_000).toByteArray();
            System.arraycopy(laterTime, 0, bytes, offset, laterTime.length);
        }
    }

    private Result executeOperation(LedgerOperation operation) {
        Call call = submitOperation(operation);
        cluster.started.requireFinished(SECOND);
        return call.getLastResult();
    }

    private Call submitOperation(LedgerOperation operation) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(workload.getAdmin(), List.of(operation))
                .getFirst();
    }
}
