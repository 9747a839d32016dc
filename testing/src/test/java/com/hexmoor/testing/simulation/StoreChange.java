package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;

/** An operator who changes archive_url, and restarts the nodes in a random order, under traffic and faults. */
final class StoreChange {
    private StoreChange() {}

    /** Moves the archive to an empty store, to a partial or complete copy, or to an earlier store of the same log. */
    static void changeStore(ClusterRun run) {
        RandomChoices random = run.context.getRandom();
        List<String> reusableUrls = run.stores.listReusableUrls();
        String url;
        if (!reusableUrls.isEmpty() && random.drawChance(0.5)) {
            run.recordFault("RETURN_TO_EARLIER_STORE");
            url = random.pickElement(reusableUrls);
        } else {
            url = run.stores.createStore();
            if (!run.stores.isCurrentAbandoned() && random.drawChance(0.5)) {
                double copyRate = random.drawChance(0.5) ? 1 : random.source().nextDouble();
                Map<String, byte[]> objects = run.stores.getStore(url).getObjects();
                objects.putAll(run.stores.getCurrentStore().getObjects());
                objects.keySet().removeIf(_ -> !random.drawChance(copyRate));
            }
        }
        switchUrl(run, url);
        run.requireBackup(run.auditCluster("operations finish after a store change"));
    }

    /** Gives the nodes the URL of an abandoned store, which they must not change, and then that of a usable one. */
    static void returnToAbandonedStore(ClusterRun run) {
        run.recordFault("RETURN_TO_ABANDONED_STORE");
        switchUrl(run, run.context.getRandom().pickElement(run.stores.listAbandonedUrls()));
        run.context.getScheduler().runFor(3 * SECOND);
        run.stores.requireAbandonedUnchanged();
        changeStore(run);
    }

    private static void switchUrl(ClusterRun run, String url) {
        long trafficNanos = run.drawTrafficNanos();
        run.stores.setCurrentUrl(url);
        for (SimulatedMachine machine : run.context.getCluster().getMachines()) {
            run.scheduleWithin(trafficNanos, () -> run.restartWithSetting(machine, "archive_url", url));
        }
        run.runTrafficUnderFaults(trafficNanos);
    }
}
