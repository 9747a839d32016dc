package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds on USD and GBP become due after a burst of exchanges between USD and EUR. */
class SaturatedExpiryTest {
    private static final long FUNDED = AccountUniverse.FUNDED_ACCOUNTS.getFirst();

    private final StartedCluster cluster = new StartedCluster(
            new Topology(List.of("USD", "GBP", "EUR"), 3, 1, 0),
            Map.of("max_undecided_operations", "1500"),
            Link.MAX_MESSAGE_BYTES);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private long nextId = 1L << 40;

    @Test
    void holdsExpireWithinASecond() {
        requireTimelyExpiry(false);
    }

    @Test
    void holdsThatAvoidALostLedgerExpireWithinASecond() {
        requireTimelyExpiry(true);
    }

    private void requireTimelyExpiry(boolean losesLedger) {
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.role() == Role.LEDGER)) {
            machine.crash();
            machine.setMemoryBytes(256 << 20);
            machine.start(NodeFactory::createNode);
        }
        scheduler.runFor(10 * SECOND);
        long deadlineNanos = scheduler.getNowNanos() + 15 * SECOND;
        Instant until = Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(scheduler))
                .plusSeconds(15);
        List<SimulatedClient.Call> holds =
                submitOperations(Stream.generate(() -> new Hold(createExchange("GBP"), until, null))
                        .limit(4000));
        cluster.requireFinished(8 * SECOND);
        assertThat(holds).allMatch(call -> call.getLastResult().isCommitted());

        if (losesLedger) {
            cluster.context.findMachines(node -> node.ledgers().contains(2)).forEach(SimulatedMachine::pause);
        }
        submitOperations(Stream.generate(() -> createExchange("EUR")).limit(3000));
        scheduler.runFor(deadlineNanos + SECOND - scheduler.getNowNanos());

        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequest(new Request.ListHolds(1, FUNDED, 0, 1), replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 5 * SECOND)).isTrue();
        assertThat(((Reply.Holds) replies.getFirst()).parts())
                .as("the open holds after 1 s")
                .isEmpty();
    }

    private List<SimulatedClient.Call> submitOperations(Stream<? extends LedgerOperation> operations) {
        return cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                operations.map(LedgerOperation.class::cast).toList());
    }

    private Transfer createExchange(String otherLedger) {
        return Transfer.of(
                TransferId.of(nextId++),
                new Leg("USD", FUNDED, -1),
                new Leg("USD", FUNDED + 1, 1),
                new Leg(otherLedger, FUNDED, -1),
                new Leg(otherLedger, FUNDED + 1, 1));
    }
}
