package com.hexmoor.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadedWorkerPoolTest {
    @Test
    void runsEachTaskOnceAndPublishesItsPlainWrites() {
        var pool = new ThreadedWorkerPool(4);
        var random = new Random(1);
        int[] counts = new int[17];
        int[] expectedCounts = new int[17];
        for (int round = 0; round < 20_000; round++) {
            int taskCount = random.nextInt(counts.length + 1);
            pool.runAll(taskCount, index -> counts[index]++);
            IntStream.range(0, taskCount).forEach(index -> expectedCounts[index]++);
            assertThat(counts).isEqualTo(expectedCounts);
        }
    }

    @Test
    void wakesParkedWorkersAndRethrowsTheirException() throws InterruptedException {
        var pool = new ThreadedWorkerPool(3);
        Thread.sleep(50);
        var barrier = new Phaser(3);
        var failure = new CorruptDataException("planted");
        assertThatThrownBy(() -> pool.runAll(3, index -> {
                    barrier.arriveAndAwaitAdvance();
                    if (index == 2) {
                        throw failure;
                    }
                }))
                .isSameAs(failure);
    }
}
