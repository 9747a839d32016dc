package com.hexmoor.testing.audit;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five sequencers on real processes. */
class SequencerGroupFaultTest {
    private static final long CUSTOMER_BALANCE = 1_000_000;

    @Test
    void logSurvivesALostZoneAndAfterAReplacementAThirdSequencer(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        var topology = new Topology(List.of("USD", "EUR"), 1, 1, 0).withSequencerCount(5);
        try (var cluster = new FaultCluster(directory, topology, Map.of())) {
            cluster.startAllNodes();
            try (Audit audit = cluster.startAudit(CUSTOMER_BALANCE)) {
                cluster.killNodes(cluster.listNodes(node -> node.role() == Role.SEQUENCER && node.zone() == 0));
                cluster.waitForProgress(audit);

                cluster.changeCluster(
                        "cluster", "add-node", "--role", "sequencer", "--zone", "0", "--replaces", "sequencer-0");
                cluster.killNodes(List.of("sequencer-2"));
                cluster.waitForProgress(audit);

                cluster.startAllNodes();
                cluster.checkGuarantees(audit);
            }
        }
    }
}
