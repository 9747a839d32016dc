package com.hexmoor.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

    private static List<String> startAllTasks(FairQueue<String, String> queue) {
        return Stream.generate(queue::startNextTask)
                .takeWhile(Objects::nonNull)
                .map(FairQueue.Entry::getTask)
                .toList();
    }
}
