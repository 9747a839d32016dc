package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.ids.ColdCheckPool.Batch;
import com.hexmoor.server.ledger.ids.ColdCheckPool.Policy;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ColdCheckPoolTest {
    private static final int THREAD_COUNT = Policy.ARCHIVE.lookupThreadCount();
    private static final IdLookup LOOKUP = new IdLookup() {
        @Override
        public void onResult(IdRecords.@Nullable Original original) {}

        @Override
        public void onUnavailable(boolean isBusy) {}
    };

    private final NodeRuntime runtime = new ComponentHarness(1, Map.of()).getRuntime();
    private final ColdCheckPool pool = new ColdCheckPool(
            Policy.ARCHIVE,
            Stream.generate(this::createWorker)
                    .limit(Policy.ARCHIVE.threadCount())
                    .toList(),
            new IdCheckQueues.LookupBudget(runtime));
    private final ArrayDeque<Batch> runningBatches = new ArrayDeque<>();

    @Test
    void lastIdleThreadTakesOnlyItsShareOfTheArchiveLookups() {
        int lookupCount = 20 * THREAD_COUNT;
        addLookups(1, THREAD_COUNT);
        addLookups(THREAD_COUNT, THREAD_COUNT + lookupCount);
        assertThat(runningBatches).hasSize(THREAD_COUNT);

        var finishedPositions = new ArrayList<Long>();
        while (!runningBatches.isEmpty()) {
            assertThat(runningBatches).hasSizeLessThanOrEqualTo(THREAD_COUNT);
            Batch batch = runningBatches.remove();
            assertThat(batch.checks).hasSizeLessThanOrEqualTo(lookupCount / THREAD_COUNT);
            batch.checks.forEach(check -> finishedPositions.add(check.getOldestCandidate()));
            pool.finishBatch(batch);
            pool.startBatches(0, runningBatches::add);
        }

        assertThat(finishedPositions)
                .isEqualTo(
                        LongStream.range(1, THREAD_COUNT + lookupCount).boxed().toList());
    }

    @Test
    void operationPrecedesLookupsThatAreAlreadySplit() {
        addLookups(1, THREAD_COUNT);
        addLookups(THREAD_COUNT, 2 * THREAD_COUNT);
        var operation = new ColdCheck(new IdKey(0, 0, 0, 0), 1000, new byte[1], null);

        pool.tryAdd(operation);
        pool.startBatches(0, runningBatches::add);

        assertThat(runningBatches).hasSize(THREAD_COUNT + 1);
        assertThat(runningBatches.getLast().checks).isEqualTo(List.of(operation));
    }

    private void addLookups(int firstPosition, int endPosition) {
        for (long position = firstPosition; position < endPosition; position++) {
            var check = new ColdCheck(new IdKey(position, 0, 0, position), 0, new byte[1], LOOKUP);
            check.setOriginalPosition(position);
            assertThat(pool.tryAdd(check)).isTrue();
        }
        pool.startBatches(0, runningBatches::add);
    }

    private ColdCheckPool.Worker createWorker() {
        var directory = new IdDirectory(runtime, "ids", new SipHash(0, 0));
        return new ColdCheckPool.Worker(
                runtime.createBackgroundQueue("id-archive-check"),
                new ColdSearch(
                        directory,
                        new SealedFiles(runtime, directory, null),
                        new RetriedPartitions(),
                        new LruCache<>(0, IdSummary::estimateHeapBytes),
                        null,
                        0));
    }
}
