package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Reads of USD while its third replica is down, so that no vote on hashes precedes them. */
class ComparedAnswersTest {
    private static final String PROMISE = "a balance equals serial execution";
    private static final Request PAGE = new Request.ListAccounts(Request.LATEST, 0, 0, 100, "");

    private final DamageCluster cluster = new DamageCluster(Map.of());
    private final SimulatedMachine sibling = cluster.replicas.get(1);

    ComparedAnswersTest() {
        cluster.replicas.getLast().crash();
        cluster.runFor(5);
    }

    @Test
    void differentPagesAndTotalsAreRefused() {
        alterOpening();
        for (Request request : List.of(PAGE, new Request.ReadTotals(Request.LATEST, 0, ""))) {
            assertThat(sendRequest(request))
                    .isInstanceOf(Reply.Failure.class)
                    .asString()
                    .contains("different answers");
        }
    }

    @Test
    void pausedSiblingDoesNotFailAPage() {
        sibling.pause();
        assertThat(sendRequest(PAGE)).isInstanceOf(Reply.Accounts.class);
    }

    @Test
    void siblingThatOnlyTheRelaysHearDoesNotFailAPage() {
        int gatewayIndex = cluster.started.getMachine("gateway-0").getConfig().index();
        cluster.context
                .getCluster()
                .getNetwork()
                .setRouteDelayNanos(sibling.getConfig().index(), gatewayIndex, 60 * SECOND);
        assertThat(sendRequest(PAGE)).isInstanceOf(Reply.Accounts.class);
    }

    @Test
    @ExpectedFailure(PROMISE)
    void divergedReplicaGivesNoWrongBalance() {
        alterOpening();
        var reply = (Reply.Balances) sendRequest(
                new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, Divergence.ACCOUNT))));
        assertThat(reply.accounts().getFirst().balance()).as(PROMISE).isEqualTo(Divergence.OPENING_BALANCE);
    }

    private void alterOpening() {
        new Divergence(cluster.context, cluster.replicas.getFirst()).alterOpening(cluster.started.workload, 0);
        cluster.started.requireFinished(SECOND);
    }

    /** Returns the reply, which must arrive within a second. */
    private Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        cluster.started.workload.getAdmin().sendRequest(request, replies::add);
        cluster.runFor(1);
        assertThat(replies).hasSize(1);
        return replies.getFirst();
    }
}
