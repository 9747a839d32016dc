package com.hexmoor.server.ledger.query;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Background queues for tasks of very different lengths, which need no order among them. */
final class QueuePool {
    private final List<BackgroundQueue> queues;
    private final int[] taskCounts;

    QueuePool(NodeRuntime runtime, String name, int queueCount) {
        queues = Stream.generate(() -> runtime.createBackgroundQueue(name))
                .limit(queueCount)
                .toList();
        taskCounts = new int[queueCount];
    }

    /** Returns the queue with the fewest unfinished tasks. */
    BackgroundQueue chooseQueue() {
        int index = IntStream.range(0, taskCounts.length)
                .reduce(0, (best, next) -> taskCounts[next] < taskCounts[best] ? next : best);
        return (task, onCompleted) -> {
            taskCounts[index]++;
            queues.get(index).execute(task, () -> {
                taskCounts[index]--;
                onCompleted.run();
            });
        };
    }
}
