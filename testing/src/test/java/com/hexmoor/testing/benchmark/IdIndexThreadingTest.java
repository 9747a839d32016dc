package com.hexmoor.testing.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the id index on real background threads, whose handoffs the simulator cannot interleave. */
class IdIndexThreadingTest {
    private static final long MEMORY_BYTES = 256 << 10;
    private static final int BATCH_SIZE = 1000;
    private static final int ID_COUNT = 400_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsEveryIdWhileRunsAreMergedSealedAndEvicted(boolean isOrdered, @TempDir Path directory) throws IOException {
        var runtime = new BenchmarkRuntime(
                directory, 4, Map.of("id_partition_positions", "20000", "id_buffer_entries", "2000"));
        var driver = new IdIndexDriver(runtime, null, MEMORY_BYTES, isOrdered);
        for (int position = 1; position <= ID_COUNT; position += BATCH_SIZE) {
            driver.claimIds(position, BATCH_SIZE);
            LongStream.range(position / 2 + 1, position / 2 + 50).forEach(driver::retryId);
            driver.runUntil(() -> !driver.index.isBacklogged());
        }
        driver.awaitChecks();
        driver.runUntil(() -> driver.index.getStatistics().hotCount() < ID_COUNT / 2);
        assertThat(driver.index.getStatistics().coldCount() == 0).isEqualTo(isOrdered);
        var manifest = new AtomicReference<byte[]>();
        driver.index.checkpoint(manifest::set);
        driver.runUntil(() -> manifest.get() != null);
        driver.index.close();

        var reopened = new IdIndexDriver(runtime, manifest.get(), MEMORY_BYTES, isOrdered);
        LongStream.range(1, ID_COUNT + 1).forEach(reopened::retryId);
        reopened.awaitChecks();
        reopened.index.close();
    }
}
