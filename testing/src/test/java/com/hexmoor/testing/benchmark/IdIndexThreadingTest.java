package com.hexmoor.testing.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.storage.ids.IdIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the id index on real workers and a real background thread, whose handoffs the simulator cannot interleave. */
class IdIndexThreadingTest {
    private static final long MEMORY_BYTES = 8 << 20;
    private static final int BATCH_SIZE = 1000;
    private static final int ID_COUNT = 600_000;

    @Test
    void workersFindEveryIdWhileFilterSplitsAndRunsMerge(@TempDir Path directory) throws IOException {
        var runtime = new BenchmarkRuntime(directory, 4, Map.of());
        var index = new IdIndex(runtime, "ids", null, MEMORY_BYTES);
        for (int firstId = 0; firstId < ID_COUNT; firstId += BATCH_SIZE) {
            runByPartition(
                    runtime,
                    firstId,
                    firstId + BATCH_SIZE,
                    id -> assertThat(claimId(index, id)).isEqualTo(-1));
            runByPartition(
                    runtime,
                    firstId / 2,
                    firstId / 2 + 50,
                    id -> assertThat(claimId(index, id)).isEqualTo(id));
            runtime.runUntil(index::doWork, () -> !index.isBacklogged());
        }
        runByPartition(
                runtime, 0, ID_COUNT, id -> assertThat(claimId(index, id)).isEqualTo(id));
        var manifest = new AtomicReference<byte[]>();
        index.checkpoint(manifest::set);
        runtime.runUntil(index::doWork, () -> manifest.get() != null);
        index.close();

        var reopened = new IdIndex(runtime, "ids", manifest.get(), MEMORY_BYTES);
        runByPartition(
                runtime,
                0,
                ID_COUNT / 10,
                id -> assertThat(claimId(reopened, id)).isEqualTo(id));
        reopened.close();
    }

    private static long claimId(IdIndex index, long id) {
        return index.findOrInsert(AccountTable.hashAccount(id), id, location -> location == id);
    }

    private static void runByPartition(BenchmarkRuntime runtime, long fromId, long toId, LongConsumer action) {
        runtime.getWorkers().runAll(IdIndex.PARTITION_COUNT, partition -> {
            for (long id = fromId; id < toId; id++) {
                if (IdIndex.getPartition(AccountTable.hashAccount(id)) == partition) {
                    action.accept(id);
                }
            }
        });
    }
}
