package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limits on waiting work refuse no transfer that would not wait. */
class NeedlessRefusalTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long MAKER = 5_000_000;

    private long nextId = 1L << 40;

    @Test
    void ledgerUsesTheHeapCreditThatOthersLeave() {
        requireBurstCommits(1000, 1, 400);
    }

    @Test
    void queueThatAdvancesWithEachHeapCreditOutlastsTheOverloadGrace() {
        requireBurstCommits(50, 12, 30_000);
    }

    @Test
    void heapAllowanceAdmitsWideTransfersWithinHalfOfAShortTimeout() {
        requireBurstCommits(1000, 12, 400);
    }

    @Test
    void saturatedLedgerTakesFundedTransfersWhoseSumExceedsTheBalance() {
        var cluster = new StartedCluster(
                new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0),
                Map.of("max_undecided_operations", "4000"),
                Link.MAX_MESSAGE_BYTES);
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedClient client = cluster.workload.getAdmin();
        cluster.workload.submitOperations(client, List.of(new AccountOpening("USD", MAKER, 0, 0)));
        cluster.requireFinished(10 * SECOND);
        submitTransfers(cluster, client, 1, createLegs(List.of("USD"), PAYER, MAKER, 100));
        scheduler.runFor(SECOND);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
        submitTransfers(cluster, client, 2500, createLegs(List.of("USD", "EUR"), PAYER, PAYER + 1, 1));
        scheduler.runFor(3 * SECOND);
        assertThat(cluster.getMachine("gateway-0").getStatus().problems())
                .anyMatch(problem -> problem.startsWith("ledger USD has too many checks"));

        var calls = new ArrayList<SimulatedClient.Call>();
        for (int index = 0; index < 1000; index++) {
            var legs = new ArrayList<>(createLegs(List.of("USD"), MAKER, PAYER, index % 2 == 0 ? 1 : -1));
            legs.addAll(createLegs(List.of("GBP"), PAYER, PAYER + 1, 1));
            calls.addAll(submitTransfers(cluster, client, 1, legs));
            runWithoutRefusal(scheduler, calls);
        }
        requireCommits(scheduler, calls);
    }

    /** Sends 4,000 transfers, with pairCount pairs of legs on each of the two smallest of 20 ledgers that share a node. */
    private void requireBurstCommits(int graceMillis, int pairCount, int timeoutMillis) {
        List<String> ledgers = Stream.concat(
                        Stream.of("USD", "EUR"), IntStream.range(0, 18).mapToObj(index -> "XA" + (char) ('A' + index)))
                .toList();
        var cluster = new StartedCluster(
                new Topology(ledgers, 1, 3, 0, 0),
                Map.of("gateway_overload_grace_millis", Integer.toString(graceMillis)),
                Link.MAX_MESSAGE_BYTES);
        var client = new SimulatedClient(
                cluster.context,
                cluster.workload.getAdmin().getPrincipal(),
                ClusterGenerator.ADMIN_TOKEN,
                timeoutMillis);
        List<Leg> legs = Stream.generate(() -> createLegs(ledgers.subList(18, 20), PAYER, PAYER + 1, 1))
                .limit(pairCount)
                .flatMap(List::stream)
                .toList();

        requireCommits(cluster.context.getScheduler(), submitTransfers(cluster, client, 4000, legs));
    }

    private static void requireCommits(Scheduler scheduler, List<SimulatedClient.Call> calls) {
        for (int millis = 0; millis < 30_000 && !calls.stream().allMatch(SimulatedClient.Call::isFinished); millis++) {
            runWithoutRefusal(scheduler, calls);
        }
        assertThat(calls).allMatch(SimulatedClient.Call::isFinished);
    }

    /** Runs for less than the client's shortest retry delay, so that no retry hides a refusal. */
    private static void runWithoutRefusal(Scheduler scheduler, List<SimulatedClient.Call> calls) {
        scheduler.runFor(MILLISECOND);
        assertThat(calls.stream()
                        .map(SimulatedClient.Call::getLastResult)
                        .filter(result -> result != null && !result.isCommitted())
                        .findFirst())
                .isEmpty();
    }

    private static List<Leg> createLegs(List<String> ledgers, long payer, long payee, long amount) {
        return ledgers.stream()
                .flatMap(ledger -> Stream.of(new Leg(ledger, payer, -amount), new Leg(ledger, payee, amount)))
                .toList();
    }

    private List<SimulatedClient.Call> submitTransfers(
            StartedCluster cluster, SimulatedClient client, int transferCount, List<Leg> legs) {
        List<SimulatedClient.Call> calls = Stream.generate(() -> new SimulatedClient.Call(
                        Transfer.of(TransferId.of(nextId++), legs.toArray(Leg[]::new)),
                        true,
                        cluster.context.getScheduler().getNowNanos()))
                .limit(transferCount)
                .toList();
        client.submitCalls(calls);
        return calls;
    }
}
