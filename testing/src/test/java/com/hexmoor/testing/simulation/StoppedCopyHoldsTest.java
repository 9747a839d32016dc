package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One replica of USD stops on a full disk, and keeps reporting holds that the others have resolved since. */
class StoppedCopyHoldsTest {
    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final BlockingClient client = new BlockingClient(cluster.context, ClusterGenerator.ADMIN_TOKEN);
    private final List<ResolutionItem> posts = new ArrayList<>();
    private long lastId;

    @Test
    void resolvedHoldsNoLongerCountTowardThePrincipalsShare() {
        Result result;
        do {
            result = submitHold(3600);
        } while (result.isCommitted());
        scheduler.runFor(SECOND);
        assertThat(submitHold(3600).code()).isEqualTo(ResultCode.OVERLOADED);
        stopCopyAndPostHolds();

        assertThat(submitHold(3600).isCommitted()).isTrue();
    }

    /** The later holds stay open, so the gateway has a reason to ask for due ones. */
    @Test
    void resolvedHoldsGetNoExpiry() {
        for (int index = 0; index < 50; index++) {
            submitHold(12);
        }
        stopCopyAndPostHolds();
        long startPosition = cluster.getDecidedPosition();
        int holdCount = 10;
        for (int index = 0; index < holdCount; index++) {
            assertThat(submitHold(1).isCommitted()).isTrue();
            scheduler.runFor(2 * SECOND);
        }

        assertThat(cluster.getDecidedPosition() - startPosition).isEqualTo(2L * holdCount);
    }

    private void stopCopyAndPostHolds() {
        SimulatedMachine stopped = cluster.getMachine("ledger-usd-1");
        stopped.getDisk().setCapacityBytes(stopped.getDisk().getUsedBytes() + (1 << 20));
        scheduler.runFor(5 * SECOND);
        var reply = (Reply.Resolutions) client.sendRequest(new Request.ResolveHolds(posts));
        assertThat(reply.answers())
                .allMatch(answer -> answer instanceof ResolutionAnswer.Resolved resolved && resolved.isAsRequested());
        scheduler.runFor(3 * SECOND);
    }

    private Result submitHold(long durationSeconds) {
        long nowMillis = cluster.getMachine("gateway-0").getRunningProcess().getEpochMillis();
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        Result result = client.submitOperation(
                Transfer.of(TransferId.of(++lastId), "USD", accounts.getFirst(), accounts.getLast(), 1)
                        .withHold(Instant.ofEpochMilli(nowMillis).plusSeconds(durationSeconds), null));
        if (result.isCommitted()) {
            posts.add(new ResolutionItem(0, result.position(), 0, lastId, true, 0));
        }
        return result;
    }
}
