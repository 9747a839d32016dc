package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.files.BitMixer;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveOutageTest {
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url",
            "file:/archive",
            "history_segment_bytes",
            "4096",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "512",
            "max_undecided_operations",
            "1500"));

    @Test
    void statusWarnsForTheLengthOfAnArchiveOutage() {
        // The lag must start with the outage, and not with the setup, whose upload has a random delay.
        assertThat(collectWarningsAfter(0, 20)).isEmpty();
        assertThat(collectWarningsAfter(1, 58)).isEmpty();
        assertThat(collectWarningsAfter(1, 4)).anyMatch(warning -> warning.matches("the archive lags.*: USD"));
        assertThat(collectWarningsAfter(1, 68)).anyMatch(warning -> warning.matches("the archive lags.*: USD"));
        assertThat(collectWarningsAfter(0, 60)).isEmpty();
    }

    /** A gateway refuses the retries of ordered ids. Without intervals that cover them, it sequences them until 256 wait. */
    @ParameterizedTest
    @CsvSource({"true, true, 0, 0", "false, true, 0, 0", "true, false, 256, 999"})
    void oldRetriesDuringAnOutageDoNotStopFreshTransfers(
            boolean hasOrderedIds, boolean hasCover, long minWaitingCount, long maxWaitingCount) {
        if (!hasCover) {
            EmptyIdCovers.installInterceptor(cluster);
        }
        List<LedgerOperation> old = LongStream.rangeClosed(1, 3000)
                .mapToObj(number -> createPayment(number, hasOrderedIds, AccountUniverse.PROBE_ACCOUNTS))
                .toList();
        submitGradually(old);
        cluster.requireFinished(SECOND);
        cluster.context.getScheduler().runFor(90 * SECOND);

        cluster.context.getCluster().getArchive().setFailureProbability(1);
        submitGradually(old);
        SimulatedClient.Call fresh = cluster.workload
                .submitOperations(
                        cluster.workload.getAdmin(),
                        List.of(createPayment(5000, hasOrderedIds, AccountUniverse.FUNDED_ACCOUNTS)))
                .getFirst();
        assertThat(cluster.context.getScheduler().runUntil(fresh::isFinished, SECOND))
                .isTrue();
        assertThat(cluster.getMachine("ledger-usd-0")
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .waitingCount())
                .isBetween(minWaitingCount, maxWaitingCount);
        assertThat(cluster.workload.getCalls().stream()
                        .filter(call -> !call.isFinished())
                        .count())
                .as("retries that need the archive")
                .isBetween(hasOrderedIds ? 256L : 0, hasOrderedIds ? Long.MAX_VALUE : 0);

        cluster.context.getCluster().getArchive().setFailureProbability(0);
        cluster.requireFinished(30 * SECOND);
    }

    private static LedgerOperation createPayment(long number, boolean hasOrderedId, List<Long> accounts) {
        TransferId id =
                hasOrderedId ? TransferId.of(number) : new TransferId(BitMixer.mix(number), BitMixer.mix(-number));
        return Transfer.of(id, "USD", accounts.getFirst(), accounts.getLast(), 1);
    }

    private void submitGradually(List<LedgerOperation> operations) {
        for (int start = 0; start < operations.size(); start += 50) {
            cluster.workload.submitOperations(cluster.workload.getAdmin(), operations.subList(start, start + 50));
            cluster.context.getScheduler().runFor(SECOND / 20);
        }
    }

    private List<String> collectWarningsAfter(double failureProbability, int seconds) {
        cluster.context.getCluster().getArchive().setFailureProbability(failureProbability);
        cluster.submitTransfers(5);
        cluster.requireFinished(SECOND);
        cluster.context.getScheduler().runFor(seconds * SECOND);
        return cluster.getMachine("ledger-usd-0").getStatus().warnings();
    }
}
