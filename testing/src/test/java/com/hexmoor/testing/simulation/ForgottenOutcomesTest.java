package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node crashes after a burst of committed transfers, and EUR stays down. USD has 8 MiB for undecided operations. */
class ForgottenOutcomesTest {
    private static final String INDEPENDENCE_PROMISE = "a transfer that depends on no waiting one commits";
    private static final long MAKER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long FIRST_CUSTOMER = 5_000_000;
    private static final int CUSTOMER_COUNT = 8000;
    private static final int EXCHANGE_COUNT = 1000;
    private static final int CUSTOMERS_PER_TRANSFER = 25;

    private final StartedCluster cluster =
            new StartedCluster(new Topology(List.of("USD", "EUR"), 2, 1, 0, 0), Map.of(), Link.MAX_MESSAGE_BYTES);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private long nextId = 1L << 40;

    @Test
    void committedBurstDoesNotFillTheHeapAfterACrash() {
        checkCrashAfterBurst(0);
    }

    @Test
    void burstDuringASlowSyncDoesNotFillTheHeapAfterACrash() {
        // The number of unsynced outcomes depends on when the last sync ends.
        for (long delaySeconds = 1; delaySeconds <= 3; delaySeconds++) {
            new ForgottenOutcomesTest().checkCrashAfterBurst(delaySeconds * SECOND);
        }
    }

    private void checkCrashAfterBurst(long diskDelayNanos) {
        submitAndWait(IntStream.range(0, CUSTOMER_COUNT)
                .<LedgerOperation>mapToObj(index -> new AccountOpening("USD", FIRST_CUSTOMER + index, 0, 0))
                .toList());
        scheduler.runFor(5 * SECOND);
        List<SimulatedMachine> copies =
                cluster.context.findMachines(node -> node.ledgers().contains(0));
        long normalDelayNanos = copies.getFirst().getTaskDelayNanos();
        copies.forEach(machine -> machine.setTaskDelayNanos(normalDelayNanos + diskDelayNanos));
        submitAndWait(createBurst());
        copies.forEach(machine -> machine.setTaskDelayNanos(normalDelayNanos));

        List<SimulatedMachine> machines = cluster.context.getCluster().getMachines();
        machines.forEach(SimulatedMachine::crash);
        machines.stream()
                .filter(machine -> !machine.getConfig().ledgers().contains(1))
                .forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(20 * SECOND);
        var call = new SimulatedClient.Call(
                cluster.workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS),
                true,
                scheduler.getNowNanos());
        cluster.workload.getAdmin().submitCalls(List.of(call));
        scheduler.runFor(5 * SECOND);

        assertThat(call.isFinished() && call.getLastResult().isCommitted())
                .as(INDEPENDENCE_PROMISE)
                .isTrue();
    }

    /** Each FX transfer funds customers, and the next transfer spends those funds within USD. */
    private List<LedgerOperation> createBurst() {
        var transfers = new ArrayList<LedgerOperation>();
        for (int exchange = 0; exchange < EXCHANGE_COUNT; exchange++) {
            int first = exchange * CUSTOMERS_PER_TRANSFER % CUSTOMER_COUNT;
            var funding = new ArrayList<>(List.of(
                    new Leg("EUR", MAKER + 1, -1),
                    new Leg("EUR", MAKER, 1),
                    new Leg("USD", MAKER, -CUSTOMERS_PER_TRANSFER)));
            var spending = new ArrayList<>(List.of(new Leg("USD", MAKER, CUSTOMERS_PER_TRANSFER)));
            for (int index = first; index < first + CUSTOMERS_PER_TRANSFER; index++) {
                funding.add(new Leg("USD", FIRST_CUSTOMER + index, 1));
                spending.add(new Leg("USD", FIRST_CUSTOMER + index, -1));
            }
            transfers.add(Transfer.of(TransferId.of(nextId++), funding.toArray(Leg[]::new)));
            transfers.add(Transfer.of(TransferId.of(nextId++), spending.toArray(Leg[]::new)));
        }
        return transfers;
    }

    private void submitAndWait(List<LedgerOperation> operations) {
        List<SimulatedClient.Call> calls = operations.stream()
                .map(operation -> new SimulatedClient.Call(operation, false, scheduler.getNowNanos()))
                .toList();
        for (int first = 0; first < calls.size(); first += 500) {
            cluster.workload.getAdmin().submitCalls(calls.subList(first, first + 500));
        }
        scheduler.runUntil(() -> calls.getLast().isFinished(), 60 * SECOND);
        assertThat(calls.getLast().getLastResult().isCommitted()).isTrue();
    }
}
