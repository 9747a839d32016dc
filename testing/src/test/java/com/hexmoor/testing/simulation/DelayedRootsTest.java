package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Dependent FX transfers on USD, EUR and GBP while JPY is lost. The healthy ledgers' replicas crash, two of each ledger
 * restart, and a root crashes at that moment.
 */
class DelayedRootsTest {
    private static final String LATENCY_PROMISE = "transfers on the healthy ledgers finish within the deadline";
    private static final long DEADLINE_MILLIS = 3000;
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP", "JPY");
    private static final int LOST_LEDGER = 3;
    private static final List<String> HEALTHY_LEDGERS = LEDGERS.subList(0, LOST_LEDGER);
    private static final long FIRST_ACCOUNT = 5_000_000;
    private static final int ACCOUNT_COUNT = 12;
    private static final int WAITING_TRANSFER_COUNT = 300;
    private static final int IDS_PER_BATCH = 150;
    private static final int BATCHES_PER_SECOND = 10;

    private final StartedCluster cluster =
            new StartedCluster(new Topology(LEDGERS, LEDGERS.size(), 1, 0, 0), Map.of(), Link.MAX_MESSAGE_BYTES);
    private final SimulationContext context = cluster.context;
    private final Random random = new Random(1);
    private long lastId = 1L << 40;

    /** The latency depends on the phase of the nodes' timers, and on the zone of the crashed root. */
    @Test
    void dependentTransfersMeetTheDeadlineWithDelayedRoots() {
        IntStream.iterate(0, millis -> millis < 1000, millis -> millis + 37).boxed().toList().parallelStream()
                .forEach(startDelayMillis -> {
                    for (int crashedZone = 0; crashedZone < 3; crashedZone++) {
                        var run = new DelayedRootsTest();
                        run.openAccounts();
                        run.crashLedgerWithWaitingTransfers();
                        run.context.getScheduler().runFor(startDelayMillis * MILLISECOND);
                        run.checkLatencyAfterRestarts(300, crashedZone);
                    }
                });
    }

    @Test
    void dependentTransfersMeetTheDeadlineWithoutTheDelay() {
        openAccounts();
        crashLedgerWithWaitingTransfers();
        checkLatencyAfterRestarts(0, 1);
    }

    private void openAccounts() {
        for (String ledger : LEDGERS) {
            for (int index = 0; index < ACCOUNT_COUNT; index++) {
                submitOperations(List.of(new AccountOpening(ledger, FIRST_ACCOUNT + index, 100, 0)));
            }
        }
        context.getScheduler().runFor(2 * SECOND);
    }

    /** The waiting transfers share no account with those of runLoad. */
    private void crashLedgerWithWaitingTransfers() {
        context.findMachines(node -> node.ledgers().contains(LOST_LEDGER)).forEach(SimulatedMachine::crash);
        long payer = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        long payee = AccountUniverse.FUNDED_ACCOUNTS.getLast();
        var batch = new ArrayList<LedgerOperation>();
        for (int index = 0; index < WAITING_TRANSFER_COUNT; index++) {
            String ledger = HEALTHY_LEDGERS.get(index % HEALTHY_LEDGERS.size());
            batch.add(Transfer.of(
                    TransferId.of(++lastId),
                    new Leg(ledger, payer, -1),
                    new Leg(ledger, payee, 1),
                    new Leg("JPY", payer, -1),
                    new Leg("JPY", payee, 1)));
        }
        submitOperations(batch);
        context.getScheduler().runFor(2 * SECOND);
    }

    private void checkLatencyAfterRestarts(int rootDelayMillis, int crashedZone) {
        List<SimulatedMachine> roots = context.findMachines(node -> node.role() == Role.RELAY);
        restartUnderLoad(roots);
        delayRoutes(roots, rootDelayMillis);
        runLoad(2);
        restartUnderLoad(context.findMachines(
                node -> node.role() == Role.LEDGER && !node.ledgers().contains(LOST_LEDGER)));
        // Each zone loses its replica of a different ledger.
        context.findMachines(node -> node.ledgers().contains(node.zone())).forEach(SimulatedMachine::crash);
        roots.get(crashedZone).crash();

        List<Call> calls = runLoad(4);
        context.requireProgress(
                "every transfer finishes", 60 * SECOND, () -> calls.stream().allMatch(Call::isFinished), () -> "");
        long maxLatencyNanos = calls.stream()
                .mapToLong(call -> call.getFinishNanos() - call.getStartNanos())
                .max()
                .orElseThrow();
        assertThat(maxLatencyNanos / MILLISECOND).as(LATENCY_PROMISE).isLessThan(DEADLINE_MILLIS);
    }

    private void delayRoutes(List<SimulatedMachine> machines, int delayMillis) {
        SimulatedNetwork network = context.getCluster().getNetwork();
        for (SimulatedMachine source : machines) {
            for (SimulatedMachine target : machines) {
                if (!source.equals(target)) {
                    network.setRouteDelayNanos(
                            source.getConfig().index(), target.getConfig().index(), delayMillis * MILLISECOND);
                }
            }
        }
    }

    private void restartUnderLoad(List<SimulatedMachine> machines) {
        machines.forEach(SimulatedMachine::crash);
        runLoad(1);
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
    }

    private List<Call> runLoad(int seconds) {
        var calls = new ArrayList<Call>();
        for (int index = 0; index < seconds * BATCHES_PER_SECOND; index++) {
            calls.addAll(submitOperations(createBatch()));
            context.getScheduler().runFor(SECOND / BATCHES_PER_SECOND);
        }
        return calls;
    }

    /** Returns transfers on one to three ledgers, with some exact repeats and some conflicting uses of an id. */
    private List<LedgerOperation> createBatch() {
        var batch = new ArrayList<LedgerOperation>();
        for (int index = 0; index < IDS_PER_BATCH; index++) {
            var ledgers = new ArrayList<>(HEALTHY_LEDGERS);
            Collections.shuffle(ledgers, random);
            List<String> participants = ledgers.subList(0, 1 + random.nextInt(ledgers.size()));
            batch.add(createTransfer(++lastId, participants));
            if (random.nextInt(25) == 0) {
                batch.add(batch.getLast());
            }
            if (random.nextInt(30) == 0) {
                batch.add(createTransfer(lastId, participants));
            }
        }
        return batch;
    }

    private Transfer createTransfer(long id, List<String> participants) {
        var legs = new ArrayList<Leg>();
        for (String ledger : participants) {
            int payerIndex = random.nextInt(ACCOUNT_COUNT);
            int payeeIndex = (payerIndex + 1 + random.nextInt(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
            int amount = 1 + random.nextInt(60);
            legs.add(new Leg(ledger, FIRST_ACCOUNT + payerIndex, -amount));
            legs.add(new Leg(ledger, FIRST_ACCOUNT + payeeIndex, amount));
        }
        Collections.shuffle(legs, random);
        return Transfer.of(TransferId.of(id), legs.toArray(Leg[]::new));
    }

    private List<Call> submitOperations(List<LedgerOperation> operations) {
        return cluster.workload.submitOperations(cluster.workload.getAdmin(), operations);
    }
}
