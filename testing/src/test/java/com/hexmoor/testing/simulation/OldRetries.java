package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** On a healed cluster: retries operations of any age while the archive lacks the id files. None may be taken for new. */
final class OldRetries {
    /** Enough for a partition to be confirmed, recorded in a checkpoint, and deleted. */
    private static final int DELETION_SECONDS = 6;

    private static final int RETRY_COUNT = 30;

    private OldRetries() {}

    static void retryWithoutIdObjects(SimulationContext context, Workload workload, RandomChoices random) {
        Map<String, byte[]> objects = context.getCluster().getArchive().getObjects();
        if (objects.keySet().stream().noneMatch(key -> key.endsWith(".partition")) || random.drawChance(0.5)) {
            return;
        }
        context.getStatistics().addCount("fault.ARCHIVE_LOST_IDS", 1);
        for (int second = 0; second < DELETION_SECONDS; second++) {
            submitRetries(workload, random, 3);
            context.getScheduler().runFor(SECOND);
        }
        String suffix = random.drawChance(0.75) ? ".partition" : ".summary";
        var removed = new TreeMap<>(objects);
        removed.keySet().removeIf(key -> !key.contains("/ids/") || !key.endsWith(suffix));
        objects.keySet().removeAll(removed.keySet());
        submitRetries(workload, random, RETRY_COUNT);
        context.getScheduler().runFor(SECOND);
        removed.forEach(objects::putIfAbsent);
    }

    private static void submitRetries(Workload workload, RandomChoices random, int count) {
        var operations = workload.listRetryableOperations();
        workload.submitOperations(
                workload.getAdmin(),
                Stream.generate(() -> random.pickElement(operations))
                        .limit(count)
                        .toList());
    }
}
