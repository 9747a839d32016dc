package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AccountCapacityTest {
    private static final long FIRST_ACCOUNT = 4_000_000;
    private static final int BATCH_SIZE = 100;

    /** This id budget leaves memory for about 1,000 accounts. */
    private final StartedCluster cluster = new StartedCluster(Map.of("id_memory_percent", "80"));

    private final FrameConnection connection = new FrameConnection(
            cluster.context, cluster.getMachine("gateway-0").getConfig().index(), ClusterGenerator.ADMIN_TOKEN);

    @Test
    void repeatedOpeningIsADuplicateOnAFullLedger() {
        List<Result> originals =
                openAccounts().stream().filter(Result::isCommitted).toList();
        assertThat(originals).hasSizeBetween(500, 1400);

        List<Result> repeats = openAccounts();
        assertThat(repeats.stream().filter(Result::duplicate).count()).isEqualTo(originals.size());
        assertThat(repeats.stream().filter(Result::duplicate).map(Result::position))
                .containsExactlyInAnyOrderElementsOf(
                        originals.stream().map(Result::position).toList());
        assertThat(repeats)
                .filteredOn(result -> !result.duplicate())
                .allMatch(result -> result.code() == ResultCode.FORBIDDEN);
    }

    /** Submits the same 1,500 openings on each call. */
    private List<Result> openAccounts() {
        var results = new ArrayList<Result>();
        for (long first = FIRST_ACCOUNT; first < FIRST_ACCOUNT + 1500; first += BATCH_SIZE) {
            connection.submitItems(
                    LongStream.range(first, first + BATCH_SIZE)
                            .mapToObj(account ->
                                    new Connection.Item(new AccountOpening("USD", account, 0, 0), results::add))
                            .toList(),
                    3000);
            cluster.context.getScheduler().runFor(SECOND / 2);
        }
        assertThat(results).hasSize(1500);
        return results;
    }
}
