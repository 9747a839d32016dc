package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArchiveWarningTest {
    private final StartedCluster cluster = new StartedCluster(Map.of("archive_url", "file:/archive"));

    @Test
    void statusWarnsForTheLengthOfAnArchiveOutage() {
        assertThat(collectWarningsAfter(1, 60)).isEmpty();
        assertThat(collectWarningsAfter(1, 70)).anyMatch(warning -> warning.matches("the archive lags.*: USD"));
        assertThat(collectWarningsAfter(0, 60)).isEmpty();
    }

    private List<String> collectWarningsAfter(double failureProbability, int seconds) {
        cluster.context.getCluster().getArchive().setFailureProbability(failureProbability);
        cluster.submitTransfers(5);
        cluster.requireFinished(SECOND);
        cluster.context.getScheduler().runFor(seconds * SECOND);
        return cluster.getMachine("ledger-usd-0").getStatus().warnings();
    }
}
