package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that return on empty or old disks, with the same cluster id, must not destroy the backup. */
class ArchiveOwnershipTest {
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive", "archive_interval_millis", "500", "common_checkpoint_positions", "16"));
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterBehindItsArchiveAnswersAndUploadsNothing(boolean areDisksEmpty) {
        List<SimulatedMachine> machines = cluster.context.getCluster().getMachines();
        List<SimulatedDisk> oldDisks = machines.stream()
                .map(machine -> areDisksEmpty
                        ? new SimulatedDisk(cluster.context.getRandom().source())
                        : machine.getDisk().copy())
                .toList();
        cluster.submitTransfers(20);
        cluster.context.getScheduler().runFor(5 * SECOND);
        long expectedPosition = cluster.getDecidedPosition();
        Map<String, byte[]> expectedObjects = new TreeMap<>(archive.getObjects());

        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).crash();
            machines.get(index).setDisk(oldDisks.get(index));
        }
        archive.setCallNanos(3 * SECOND);
        archive.setFailureProbability(areDisksEmpty ? 1 : 0);
        cluster.context.getScheduler().schedule(15 * SECOND, () -> archive.setFailureProbability(0));
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        int callCount = cluster.workload.getCalls().size();
        cluster.submitTransfers(40);
        cluster.context.getScheduler().runFor(25 * SECOND);

        assertThat(cluster.workload.getCalls().stream().skip(callCount)).noneMatch(SimulatedClient.Call::isFinished);
        assertThat(listProblems())
                .anyMatch(problem -> problem.startsWith("The archive reaches position " + expectedPosition));
        assertThat(archive.getObjects()).isEqualTo(expectedObjects);
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(expectedPosition);
    }

    @Test
    void archiveOfAnotherLogIsNotWritten() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        Manifest own = StoredManifests.readHead(archive);
        StoredManifests.getObjects(archive).clear();
        ManifestStore.publish(
                archive,
                own.toBuilder()
                        .setLogId(~own.getLogId())
                        .setBranchId(~own.getBranchId())
                        .build());
        Map<String, byte[]> expectedObjects = new TreeMap<>(archive.getObjects());

        cluster.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.submitTransfers(100);
        cluster.requireFinished(20 * SECOND);
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(archive.getObjects()).isEqualTo(expectedObjects);
        assertThat(listProblems()).anyMatch(problem -> problem.contains("another history"));
    }

    enum ArchiveFault {
        OUTAGE,
        UNMOUNTED,
        PROVISIONAL,
        DAMAGED_RESPONSES,
        DAMAGED_HINT_ONLY,
        LOST_MANIFESTS
    }

    static Stream<Arguments> listDiskAndArchiveFaults() {
        return Stream.of(ArchiveFault.values())
                .flatMap(fault -> Stream.of(Arguments.of(true, fault), Arguments.of(false, fault)));
    }

    @ParameterizedTest
    @MethodSource("listDiskAndArchiveFaults")
    void archiveFaultDoesNotHideLostDisks(boolean areDisksEmpty, ArchiveFault fault) {
        List<SimulatedMachine> machines = cluster.context.getCluster().getMachines();
        cluster.submitTransfers(5);
        runFor(5);
        List<SimulatedDisk> oldDisks = machines.stream()
                .map(machine -> areDisksEmpty
                        ? new SimulatedDisk(cluster.context.getRandom().source())
                        : machine.getDisk().copy())
                .toList();
        cluster.submitTransfers(20);
        runFor(5);
        long expectedPosition = cluster.getDecidedPosition();
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).crash();
            machines.get(index).setDisk(oldDisks.get(index));
        }
        Map<String, byte[]> expectedObjects = new TreeMap<>(archive.getObjects());
        Runnable endFault = injectFault(fault);
        expectedObjects
                .keySet()
                .removeIf(key -> fault == ArchiveFault.LOST_MANIFESTS
                        ? StoredManifests.isManifestKey(key)
                        : fault == ArchiveFault.DAMAGED_HINT_ONLY && key.startsWith(ManifestStore.DIRECTORY));

        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        int callCount = cluster.workload.getCalls().size();
        cluster.submitTransfers(40);
        runFor(15);
        endFault.run();
        runFor(10);

        assertThat(cluster.workload.getCalls().stream().skip(callCount)).noneMatch(SimulatedClient.Call::isFinished);
        assertThat(listProblems())
                .anyMatch(problem -> problem.startsWith("The archive reaches position " + expectedPosition));
        assertThat(archive.getObjects()).containsExactlyEntriesOf(expectedObjects);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startOfAllSequencersWaitsForTheArchiveUnlessTheyAreTrusted(boolean areTrusted) {
        var restarted = new StartedCluster(Map.of(
                "archive_url",
                "file:/archive",
                "trusted_sequencers",
                areTrusted ? "sequencer-0,sequencer-1,sequencer-2" : ""));
        SimulatedArchive store = restarted.context.getCluster().getArchive();
        store.setFailureProbability(1);
        restarted.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        restarted.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        restarted.submitTransfers(5);

        assertThat(restarted.context.getScheduler().runUntil(restarted.workload::isFinished, 20 * SECOND))
                .isEqualTo(areTrusted);
        store.setFailureProbability(0);
        restarted.requireFinished(10 * SECOND);
    }

    @Test
    void rollingRestartOfIdleSequencersNeedsNoArchive() {
        archive.setFailureProbability(1);
        for (SimulatedMachine machine : listSequencers()) {
            restartNode(machine);
        }
        cluster.submitTransfers(5);
        cluster.requireFinished(5 * SECOND);
    }

    @Test
    void followersKeepTheBackupCurrentWhileTheLeaderLacksItsMount() {
        var mountPoint = new SimulatedArchive(cluster.context.getRandom().source());
        mountPoint.setStoreState(Archive.StoreState.MISSING);
        SimulatedMachine unmounted = cluster.getMachine("sequencer-1");
        cluster.context
                .getCluster()
                .setNodeArchive(
                        cluster.context
                                .getCluster()
                                .getConfig()
                                .getNode("sequencer-1")
                                .index(),
                        mountPoint);
        restartNode(unmounted);
        for (int attempt = 0; attempt < 30 && !unmounted.getStatus().leader(); attempt++) {
            restartNode(listSequencers().stream()
                    .filter(machine -> machine.getStatus().leader())
                    .findFirst()
                    .orElseThrow());
        }

        cluster.submitTransfers(20);
        cluster.requireFinished(5 * SECOND);
        runFor(5);

        assertThat(unmounted.getStatus().problems()).anyMatch(problem -> problem.startsWith("Cannot use the archive"));
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.getDecidedPosition());
        assertThat(mountPoint.getStoreState()).isEqualTo(Archive.StoreState.MISSING);
    }

    @Test
    void delayedWritesOfADeposedLeaderDoNotMoveTheBackupBack() {
        Map<String, byte[]> delayedWrites = Map.copyOf(StoredManifests.getObjects(archive));
        cluster.submitTransfers(20);
        runFor(5);

        archive.getObjects().putAll(delayedWrites);

        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.getDecidedPosition());
    }

    @Test
    void laterTokensAtTheSamePositionAreReadFromTheHint() {
        Map<String, byte[]> versions = archive.getObjects().subMap(ManifestStore.DIRECTORY, "manifests0");
        Map<String, byte[]> oldVersions = Map.copyOf(versions);
        long oldTokenVersion =
                Manifests.decodeTokens(StoredManifests.readHead(archive)).getVersion();
        cluster.workload
                .getAdmin()
                .sendRequestWithRetries(new Request.CreateToken("payer", TokenRole.TRANSFER, List.of()), _ -> {});
        runFor(5);

        versions.clear();
        versions.putAll(oldVersions);

        assertThat(Manifests.decodeTokens(StoredManifests.readHead(archive)).getVersion())
                .isGreaterThan(oldTokenVersion);
    }

    @Test
    void sequencersWithoutAnArchiveUrlWaitForTheAnswerOfAPeerThatHasOne() {
        List<SimulatedMachine> sequencers = listSequencers();
        sequencers.forEach(SimulatedMachine::crash);
        sequencers
                .subList(1, 3)
                .forEach(machine -> ArchivedConfigurationTest.editSettings(machine, Map.of("archive_url", "")));
        archive.setFailureProbability(1);
        sequencers.forEach(machine -> machine.start(NodeFactory::createNode));
        runFor(3);
        sequencers.getFirst().pause();
        runFor(3);
        sequencers.getFirst().resume();
        cluster.submitTransfers(5);
        runFor(10);
        assertThat(cluster.workload.isFinished()).isFalse();

        archive.setFailureProbability(0);

        cluster.requireFinished(10 * SECOND);
        assertThat(sequencers.getFirst().getStatus().leader()).isFalse();
    }

    @Test
    void damagedListingsDoNotHaltTheLog() {
        archive.setListingDamage(name -> name.matches("0[0-9a-f]{15}(-.*)?") ? "1" + name.substring(1) : name);
        runFor(5);
        archive.setListingDamage(name -> name);

        cluster.submitTransfers(5);

        cluster.requireFinished(5 * SECOND);
        runFor(5);
        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.getDecidedPosition());
    }

    @Test
    void ownerReplacesItsDamagedStateAfterAStartOfAllNodes() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        StoredManifests.getObjects(archive).replaceAll((_, _) -> new byte[3]);

        cluster.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.submitTransfers(5);
        cluster.requireFinished(20 * SECOND);
        runFor(5);

        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(cluster.getDecidedPosition());
    }

    /** Returns the action that ends fault. Deleted objects stay deleted. */
    private Runnable injectFault(ArchiveFault fault) {
        switch (fault) {
            case OUTAGE -> archive.setFailureProbability(1);
            case UNMOUNTED, PROVISIONAL -> {
                Runnable mountVolume = archive.unmountVolume();
                if (fault == ArchiveFault.PROVISIONAL) {
                    archive.createProvisionalStore();
                }
                return mountVolume;
            }
            case DAMAGED_RESPONSES -> archive.setDamagedResponses(StoredManifests::isManifestKey);
            case DAMAGED_HINT_ONLY -> {
                archive.getObjects().keySet().removeIf(key -> key.startsWith(ManifestStore.DIRECTORY));
                archive.setDamagedResponses(ManifestStore.HINT_KEY::equals);
            }
            case LOST_MANIFESTS -> StoredManifests.getObjects(archive).clear();
        }
        return () -> {
            archive.setFailureProbability(0);
            archive.setDamagedResponses(_ -> false);
        };
    }

    private List<SimulatedMachine> listSequencers() {
        return cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);
    }

    private void restartNode(SimulatedMachine machine) {
        machine.crash();
        runFor(1);
        machine.start(NodeFactory::createNode);
        runFor(2);
    }

    private void runFor(int seconds) {
        cluster.context.getScheduler().runFor(seconds * SECOND);
    }

    private List<String> listProblems() {
        return cluster.context.getCluster().getMachines().stream()
                .flatMap(machine -> machine.getStatus().problems().stream())
                .toList();
    }
}
