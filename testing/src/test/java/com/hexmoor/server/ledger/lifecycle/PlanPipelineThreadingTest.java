package com.hexmoor.server.ledger.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pipeline on real threads, because the simulator runs its tasks one at a time. */
class PlanPipelineThreadingTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"clearing", "tight-makers"})
    void workersGiveTheInlineAccountsAndOutcomes(String workload) throws IOException {
        assertThat(computeStateHash(workload, 3)).isEqualTo(computeStateHash(workload, 1));
    }

    private long computeStateHash(String workload, int workerCount) throws IOException {
        String dataDirectory = directory.resolve("workers-" + workerCount).toString();
        String arguments = workerCount + " " + workload + " 40 100000 8000 1 adaptive_workers=off";
        return ReplicaBenchmark.runBenchmark(Stream.concat(Stream.of(dataDirectory), Stream.of(arguments.split(" ")))
                .toArray(String[]::new));
    }
}
