package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the sequencers lose their store, so the replicas' proposals must keep the backup current. */
class SequencerStoreOutageTest {
    private final DamageCluster cluster = new DamageCluster(RestoredBackupTest.SETTINGS);
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);
    private boolean isReachable = true;

    @BeforeEach
    void restartSequencers() {
        var view = (Archive) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Archive.class}, (_, method, arguments) -> {
                    if (!isReachable && !method.getName().equals("getStoreState")) {
                        throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, method.getName(), null);
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException failure) {
                        throw failure.getTargetException();
                    }
                });
        cluster.runFor(5);
        sequencers.forEach(SimulatedMachine::crash);
        for (SimulatedMachine sequencer : sequencers) {
            cluster.context.getCluster().setNodeArchive(sequencer.getConfig().index(), view);
            sequencer.start(NodeFactory::createNode);
        }
        cluster.runFor(10);
    }

    @Test
    void branchWithoutAManifestIsRestored() {
        isReachable = false;

        cluster.commitTransfers("USD", 300);

        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(cluster.started.getDecidedPosition());
    }

    @Test
    void uploadsContinueAfterAnElection() {
        cluster.commitTransfers("USD", 1);
        isReachable = false;
        cluster.commitTransfers("USD", 1);
        sequencers.stream()
                .filter(machine -> machine.getStatus().leader())
                .toList()
                .forEach(SimulatedMachine::crash);
        cluster.runFor(5);

        cluster.commitTransfers("USD", 300);

        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(cluster.started.getDecidedPosition());
    }
}
