package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.replica.backup.ClusterBackup;
import com.hexmoor.server.replica.backup.FencedArchive;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.storage.CommonCheckpoints;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        byte[] expectedState = archive.readAll(ArchivedState.KEY);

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
        assertThat(archive.readAll(ArchivedState.KEY)).isEqualTo(expectedState);
        assertThat(new ClusterBackup(archive).getPosition()).isEqualTo(expectedPosition);
    }

    @Test
    void archiveOfAnotherLogIsNeitherWrittenNorRead() {
        cluster.context.getCluster().getMachines().forEach(SimulatedMachine::crash);
        ByteReader state = Objects.requireNonNull(ChecksummedObjects.read(archive, ArchivedState.KEY));
        ByteWriter foreignState = new ByteWriter().writeLong(~state.readLong());
        ChecksummedObjects.write(
                archive,
                ArchivedState.KEY,
                foreignState.writeBytes(state.getArray(), state.getOffset(), state.getRemaining()));
        Map<String, byte[]> expectedObjects = new TreeMap<>(archive.getObjects());

        cluster.context.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.submitTransfers(100);
        cluster.requireFinished(20 * SECOND);
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(archive.getObjects()).isEqualTo(expectedObjects);
        assertThat(listProblems()).anyMatch(problem -> problem.contains("another history"));
        var fenced = new FencedArchive(archive);
        fenced.setLogId(~ArchivedState.read(archive).logId());
        assertThatThrownBy(() -> new CommonCheckpoints(fenced, "USD").findAtOrBefore(16))
                .hasMessageContaining("logId");
    }

    private List<String> listProblems() {
        return cluster.context.getCluster().getMachines().stream()
                .flatMap(machine -> machine.getStatus().problems().stream())
                .toList();
    }
}
