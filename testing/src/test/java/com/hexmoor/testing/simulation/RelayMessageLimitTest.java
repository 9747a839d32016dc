package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator stops a node that sends a message above the limit. */
class RelayMessageLimitTest {
    private static final int MAX_MESSAGE_BYTES = 16 << 10;
    private static final int PAIR_COUNT = 31;
    private static final long FIRST_ACCOUNT = 5000;

    /** The slices and the chains of the backlog are each many times the limit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void backlogOfWideDependentTransfersIsDecided(int leafRelaysPerZone) {
        var cluster = new StartedCluster(
                leafRelaysPerZone,
                Map.of(
                        "relay_direct_nodes",
                        "0",
                        "relay_message_interval_micros",
                        "5000",
                        "batch_max_bytes",
                        "2048",
                        "gateway_chunk_bytes",
                        "2048",
                        "slice_max_bytes",
                        "2048"),
                MAX_MESSAGE_BYTES);
        var openings = new ArrayList<LedgerOperation>();
        for (int index = 0; index < 2 * PAIR_COUNT; index++) {
            openings.add(new AccountOpening("USD", FIRST_ACCOUNT + index, 1 - index % 2, 0));
            openings.add(new AccountOpening("EUR", FIRST_ACCOUNT + index, 1 - index % 2, 0));
        }
        cluster.workload.submitOperations(cluster.workload.getAdmin(), openings);
        cluster.requireFinished(SECOND);

        List<SimulatedMachine> hosts =
                cluster.context.findMachines(node -> node.role().hostsReplicas());
        hosts.forEach(SimulatedMachine::pause);
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                IntStream.range(0, 600)
                        .mapToObj(RelayMessageLimitTest::createTransfer)
                        .toList());
        cluster.context.getScheduler().runFor(200 * MILLISECOND);
        hosts.forEach(SimulatedMachine::resume);
        cluster.requireFinished(5 * SECOND);
    }

    /** Each transfer returns the money that the one before it moved. */
    private static LedgerOperation createTransfer(int number) {
        var legs = new ArrayList<Leg>();
        for (int pair = 0; pair <= PAIR_COUNT; pair++) {
            String ledger = pair < PAIR_COUNT ? "USD" : "EUR";
            long account = FIRST_ACCOUNT + 2L * (pair % PAIR_COUNT);
            legs.add(new Leg(ledger, account + number % 2, -1));
            legs.add(new Leg(ledger, account + 1 - number % 2, 1));
        }
        return new Transfer(TransferId.of(1_000_000L + number), legs, List.of(), null, null);
    }
}
