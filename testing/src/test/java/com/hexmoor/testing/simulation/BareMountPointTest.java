package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new cluster's volume is not mounted, and nothing declares it, so each directory below the mount point passes for an empty store. */
class BareMountPointTest {
    private static final Map<String, String> SETTINGS = Map.of(
            "archive_url",
            "file:/archive",
            "archive_interval_millis",
            "500",
            "checkpoint_interval_millis",
            "500",
            "history_segment_bytes",
            "4096",
            "history_local_bytes",
            "1",
            "id_partition_positions",
            "256");

    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new Topology(List.of("USD", "EUR"), 2, 1, 1, 0)
                    .createCluster(
                            new UUID(0, 1),
                            TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN),
                            new Settings(SETTINGS)));
    private final SimulationContext context =
            new SimulationContext(cluster, Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(1)));
    private final Workload workload = new Workload(context);
    private final SimulatedArchive volume = cluster.getArchive();
    private long nextId = 1_000_000;

    /** The standby shares the directory of its zone's replica, and is no second zone. */
    @Test
    void directoriesThatOneZoneEachReadsHoldNoOnlyCopy() {
        List<SimulatedArchive> directories = Stream.generate(
                        () -> new SimulatedArchive(context.getRandom().source()))
                .limit(ClusterConfig.ZONE_COUNT)
                .toList();
        cluster.getMachines()
                .forEach(machine -> cluster.setNodeArchive(
                        machine.getConfig().index(),
                        directories.get(machine.getConfig().zone())));
        startCluster();
        commitTransfers();
        cluster.getScheduler().runFor(70 * SECOND);

        assertThat(directories).allMatch(directory -> StoreId.read(directory) != StoreId.NONE);
        assertThat(listReplicas()).allMatch(BareMountPointTest::hasFirstSegment);
        assertThat(context.findMachines(node -> node.role() == Role.SEQUENCER))
                .allSatisfy(machine -> assertThat(machine.getStatus().problems())
                        .anyMatch(problem -> problem.contains("a volume is not mounted")));

        for (SimulatedMachine machine : cluster.getMachines()) {
            machine.crash();
            cluster.setNodeArchive(machine.getConfig().index(), volume);
            machine.start(NodeFactory::createNode);
            cluster.getScheduler().runFor(3 * SECOND);
        }
        directories.forEach(directory -> directory.getObjects().clear());
        commitTransfers();

        assertThat(listReplicas()).noneMatch(BareMountPointTest::hasFirstSegment);
        requireCompleteArchive();
    }

    /** The mount hides the directory, in which the nodes have put only copies. */
    @Test
    void directoryThatAllZonesShareIsReportedOnceAMountHidesIt() {
        startCluster();
        commitTransfers();
        assertThat(listReplicas()).noneMatch(BareMountPointTest::hasFirstSegment);

        Runnable revealDirectory = volume.unmountVolume();
        commitTransfers();
        var replies = new ArrayList<Reply>();
        workload.getAdmin().sendRequest(new Request.ReadLog(1, 100), replies::add);
        cluster.getScheduler().runFor(20 * SECOND);
        assertThat(replies).singleElement().isInstanceOf(Reply.Failure.class);
        assertThat(context.findMachines(node -> node.role() == Role.SEQUENCER))
                .allSatisfy(machine -> assertThat(machine.getStatus().warnings())
                        .anyMatch(warning -> warning.contains("directory disappeared")));

        revealDirectory.run();
        commitTransfers();
        requireCompleteArchive();
    }

    private void startCluster() {
        cluster.getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        workload.startSetup();
        context.requireProgress(
                "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
    }

    private void commitTransfers() {
        RestoredBackupTest.commitOperations(
                context, workload, RestoredBackupTest.createTransfers(1500, () -> TransferId.of(nextId++)));
        cluster.getScheduler().runFor(15 * SECOND);
    }

    private void requireCompleteArchive() {
        new ArchiveCheck(context, new Supervisor(context), volume)
                .requireHistories(new FinalAudit(context, workload.getAdmin()).auditCluster());
    }

    private List<SimulatedMachine> listReplicas() {
        return context.findMachines(node -> node.ledgers().contains(0));
    }

    private static boolean hasFirstSegment(SimulatedMachine machine) {
        return machine.getDisk().listPaths().stream()
                .anyMatch(path -> path.startsWith("ledgers/USD/") && path.endsWith("0000000000000000.segment"));
    }
}
