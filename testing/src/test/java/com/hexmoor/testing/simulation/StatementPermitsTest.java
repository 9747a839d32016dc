package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatementPermitsTest {
    private static final int REQUEST_COUNT = 60;
    private static final long DECODED_PAGE_BYTES = 10_000 * 400;

    /** Half of the default gateway_max_queries, at 50 KB each, and one page that passes the limit. */
    private static final long PRINCIPAL_BYTES = 1024 * 50_000 + DECODED_PAGE_BYTES;

    @Test
    void admittedStatementsFitTheMemoryOfTheirPermits() {
        var cluster = new DamageCluster(Map.of());
        var request = new Request.ReadStatement(
                Request.LATEST, 0, AccountUniverse.FUNDED_ACCOUNTS.getFirst(), 0, Long.MAX_VALUE, "", 10_000);
        var replies = new ArrayList<Reply>();
        // Every request must arrive before the first has returned its permits.
        List<SimulatedMachine> gateways = cluster.context.findMachines(node -> node.role() == Role.GATEWAY);
        gateways.forEach(SimulatedMachine::pause);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            cluster.started.workload.getAdmin().sendRequest(request, replies::add);
        }
        cluster.context.getScheduler().runFor(20_000_000);
        gateways.forEach(SimulatedMachine::resume);
        cluster.waitUntil("every request has ended", () -> replies.size() == REQUEST_COUNT);

        long answeredCount =
                replies.stream().filter(Reply.Statement.class::isInstance).count();
        assertThat(answeredCount * DECODED_PAGE_BYTES).isBetween(DECODED_PAGE_BYTES, PRINCIPAL_BYTES);
    }
}
