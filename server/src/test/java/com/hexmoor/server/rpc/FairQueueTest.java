package com.hexmoor.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    @Test
    void backlogDelaysAnotherOwnerByOneTask() {
        var queue = new FairQueue<String, String>(Long.MAX_VALUE);
        List.of("a1", "a2", "a3").forEach(task -> queue.addTask("a", task, 1));
        FairQueue.Entry<String, String> running = Objects.requireNonNull(queue.startNextTask());
        List.of("b1", "b2").forEach(task -> queue.addTask("b", task, 1));
        queue.removeEntry(running);
        assertThat(startAllTasks(queue)).containsExactly("b1", "a2", "b2", "a3");
    }

    @Test
    void ownerAtItsLimitBlocksOnlyItself() {
        var queue = new FairQueue<String, String>(10);
        FairQueue.Entry<String, String> large = queue.addTask("a", "large", 25);
        FairQueue.Entry<String, String> cancelled = queue.addTask("a", "cancelled", 1);
        queue.addTask("a", "second", 10);
        queue.addTask("a", "third", 1);
        queue.addTask("b", "other", 1);
        assertThat(startAllTasks(queue)).containsExactly("large", "other");

        queue.removeEntry(cancelled);
        queue.removeEntry(large);
        queue.removeEntry(large);
        assertThat(startAllTasks(queue)).containsExactly("second");
    }

    @Test
    void ownerWithTheLeastUsageIsServedFirst() {
        var usages = new HashMap<>(Map.of("a", 1L, "b", 2L, "c", 3L));
        var queue = new FairQueue<String, String>(Long.MAX_VALUE, owner -> usages.getOrDefault(owner, 0L));
        List.of("c", "a", "b").forEach(owner -> queue.addTask(owner, owner, 1));
        assertThat(queue.peekOwner()).isEqualTo("a");

        usages.put("a", 4L);
        queue.reorderOwners();
        assertThat(startAllTasks(queue)).containsExactly("b", "c", "a");
    }

    @Test
    void reusedEntriesCauseNoAllocation() {
        var queue = new FairQueue<String, String>(1, String::length);
        var first = new FairQueue.Entry<>("a", "a1", 1);
        var second = new FairQueue.Entry<>("bb", "b1", 1);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int roundCount = 10_000;

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int round = 0; round < roundCount; round++) {
            queue.addEntry(first);
            queue.addEntry(second);
            queue.reorderOwners();
            for (var entry = queue.startNextTask(); entry != null; entry = queue.startNextTask()) {
                queue.removeEntry(entry);
            }
        }

        // The smallest object has 16 bytes; the first round loads classes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8L * roundCount);
    }

    private static List<String> startAllTasks(FairQueue<String, String> queue) {
        return Stream.generate(queue::startNextTask)
                .takeWhile(Objects::nonNull)
                .map(FairQueue.Entry::getTask)
                .toList();
    }
}
