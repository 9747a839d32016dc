package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds on USD and EUR become due while EUR has no running copy. Each ledger node has 256 MiB, of which 16 are for undecided operations. */
class LostLedgerExpiryTest {
    private static final long FUNDED = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long FIRST_PAYEE = 5_000_000;
    private static final int HOLD_COUNT = 1000;
    private static final int PAYEE_COUNT = 13;
    /** The heap of a waiting expiry's part. */
    private static final int PART_BYTES = 1456;

    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final List<SimulatedMachine> lostMachines =
            cluster.context.findMachines(node -> node.ledgers().contains(1));
    private long nextId = 1L << 40;
    private long deadlineNanos;

    @BeforeEach
    void createHolds() {
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.role() == Role.LEDGER)) {
            machine.crash();
            machine.setMemoryBytes(256 << 20);
            machine.start(NodeFactory::createNode);
        }
        scheduler.runFor(10 * SECOND);
        commitOperations(LongStream.range(0, HOLD_COUNT * PAYEE_COUNT)
                .<LedgerOperation>mapToObj(offset -> new AccountOpening("USD", FIRST_PAYEE + offset, 0, 0))
                .toList());
        deadlineNanos = scheduler.getNowNanos() + 10 * SECOND;
        Instant until = getNow().plusSeconds(10);
        commitOperations(LongStream.range(0, HOLD_COUNT)
                .mapToObj(index -> createExchangeHold(FIRST_PAYEE + index * PAYEE_COUNT, until))
                .toList());
    }

    @Test
    void expiriesBeforeTheLossIsNoticedFitTheHeap() {
        scheduler.runFor(deadlineNanos - scheduler.getNowNanos() - 10 * MILLISECOND);
        lostMachines.forEach(SimulatedMachine::pause);
        scheduler.runFor(5 * SECOND);

        long waitingCount = cluster.getMachine("ledger-usd-0")
                .getStatus()
                .replicas()
                .getFirst()
                .waitingCount();
        assertThat(waitingCount * PAYEE_COUNT * PART_BYTES).isBetween(1L, 16L << 20);
        commitOperations(List.of(createPayment()));

        lostMachines.forEach(SimulatedMachine::resume);
        scheduler.runFor(5 * SECOND);
        assertThat(countOpenHolds(FUNDED)).isZero();
    }

    @Test
    void dueHoldsOfTheLostLedgerDelayNoLaterExpiry() {
        lostMachines.forEach(SimulatedMachine::pause);
        // A sweep through the lost ledger's holds then takes several seconds.
        int gateway = cluster.getMachine("gateway-0").getConfig().index();
        cluster.context
                .findMachines(node -> node.ledgers().contains(0))
                .forEach(replica -> cluster.context
                        .getCluster()
                        .getNetwork()
                        .setRouteDelayNanos(gateway, replica.getConfig().index(), 30 * MILLISECOND));
        scheduler.runFor(20 * SECOND);

        for (int round = 0; round < 3; round++) {
            commitOperations(List.of(new Hold(createPayment(), getNow().plusMillis(500), null)));
            scheduler.runFor(1500 * MILLISECOND);
            assertThat(countOpenHolds(FUNDED + 1)).isZero();
        }
        assertThat(countOpenHolds(FUNDED)).isEqualTo(HOLD_COUNT);
    }

    private Transfer createPayment() {
        return Transfer.of(TransferId.of(nextId++), "USD", FUNDED + 1, AccountUniverse.PROBE_ACCOUNTS.getFirst(), 1);
    }

    private LedgerOperation createExchangeHold(long firstPayee, Instant until) {
        var legs = new ArrayList<>(List.of(
                new Leg("USD", FUNDED, -PAYEE_COUNT), new Leg("EUR", FUNDED, -1), new Leg("EUR", FUNDED + 1, 1)));
        LongStream.range(firstPayee, firstPayee + PAYEE_COUNT).forEach(payee -> legs.add(new Leg("USD", payee, 1)));
        return new Hold(Transfer.of(TransferId.of(nextId++), legs.toArray(Leg[]::new)), until, null);
    }

    private int countOpenHolds(long usdAccount) {
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequest(new Request.ListHolds(0, usdAccount, 0, HOLD_COUNT), replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 5 * SECOND)).isTrue();
        return ((Reply.Holds) replies.getFirst()).parts().size();
    }

    private void commitOperations(List<LedgerOperation> operations) {
        var calls = new ArrayList<SimulatedClient.Call>();
        for (int start = 0; start < operations.size(); start += 5000) {
            calls.addAll(cluster.workload.submitOperations(
                    cluster.workload.getAdmin(), operations.subList(start, Math.min(operations.size(), start + 5000))));
        }
        cluster.requireFinished(8 * SECOND);
        assertThat(calls).allMatch(call -> call.getLastResult().isCommitted());
    }

    private Instant getNow() {
        return Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(scheduler));
    }
}
