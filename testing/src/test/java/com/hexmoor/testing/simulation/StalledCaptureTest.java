package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every USD replica is asked by name for accounts, while a transfer waits for EUR. */
class StalledCaptureTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    private final DamageCluster cluster =
            new DamageCluster(Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "64"));
    private final Workload workload = cluster.started.workload;
    private final List<SimulatedMachine> lost =
            cluster.context.findMachines(node -> node.ledgers().contains(1));

    @Test
    void waitingQueryOfANamedNodeBlocksNoPageFromACheckpoint() {
        List<Reply> namedReplies = requestPagesDuringStall(Request.LATEST);
        assertThat(namedReplies).isEmpty();

        lost.forEach(SimulatedMachine::resume);
        cluster.runFor(5);
        assertThat(namedReplies).hasSize(3).hasOnlyElementsOfType(Reply.Accounts.class);
        cluster.auditCluster();
    }

    @Test
    void namedNodeAnswersAPageBeforeTheWaitingTransfer() {
        List<Reply> namedReplies = requestPagesDuringStall(500);
        assertThat(namedReplies).hasSize(3).hasOnlyElementsOfType(Reply.Accounts.class);

        lost.forEach(SimulatedMachine::resume);
        cluster.runFor(5);
        var replies = new ArrayList<Reply>();
        requestAccounts(500, "", replies);
        cluster.runFor(1);
        assertThat(namedReplies).containsOnly(replies.getLast());
        cluster.auditCluster();
    }

    /** Requires a page from a checkpoint, and returns the list that gets the named nodes' replies for namedPosition. */
    private List<Reply> requestPagesDuringStall(long namedPosition) {
        cluster.commitTransfers("USD", 2000);
        lost.forEach(SimulatedMachine::pause);
        workload.submitOperations(
                workload.getAdmin(),
                List.of(Transfer.of(
                        TransferId.of(9_000_001),
                        new Leg("USD", PAYER, -1),
                        new Leg("USD", PAYEE, 1),
                        new Leg("EUR", PAYER, -1),
                        new Leg("EUR", PAYEE, 1))));
        cluster.runFor(1);
        var namedReplies = new ArrayList<Reply>();
        cluster.replicas.forEach(
                machine -> requestAccounts(namedPosition, machine.getConfig().id(), namedReplies));
        cluster.context.getScheduler().runFor(100_000_000);

        var replies = new ArrayList<Reply>();
        requestAccounts(1000, "", replies);
        cluster.runFor(1);
        assertThat(replies).singleElement().isInstanceOf(Reply.Accounts.class);
        return namedReplies;
    }

    private void requestAccounts(long position, String nodeId, List<Reply> replies) {
        workload.getAdmin().sendRequest(new Request.ListAccounts(position, 0, 0, 100, nodeId), replies::add);
    }
}
