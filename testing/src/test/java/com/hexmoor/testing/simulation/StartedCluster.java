package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** An idle cluster of two ledgers with open accounts, for scripted tests. The mean latency is 0.2 ms. */
final class StartedCluster {
    private static final List<String> LEDGERS = List.of("USD", "EUR");

    final SimulationContext context;
    final Workload workload;

    StartedCluster(Map<String, String> settings) {
        this(0, settings);
    }

    StartedCluster(int leafRelaysPerZone, Map<String, String> settings) {
        this(leafRelaysPerZone, settings, Link.MAX_MESSAGE_BYTES);
    }

    StartedCluster(int leafRelaysPerZone, Map<String, String> settings, int maxMessageBytes) {
        this(leafRelaysPerZone, settings, maxMessageBytes, 1);
    }

    /** The ledgers of topology must start with USD and EUR. */
    StartedCluster(Topology topology, Map<String, String> settings, int maxMessageBytes) {
        this(topology, settings, maxMessageBytes, 1);
    }

    StartedCluster(int leafRelaysPerZone, Map<String, String> settings, int maxMessageBytes, long seed) {
        this(new Topology(LEDGERS, 2, 1, 0, leafRelaysPerZone), settings, maxMessageBytes, seed);
    }

    private StartedCluster(Topology topology, Map<String, String> settings, int maxMessageBytes, long seed) {
        var cluster = new SimulatedCluster(
                seed,
                topology.createCluster(
                        new UUID(0, 1), TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN), new Settings(settings)));
        cluster.getNetwork().setMaxMessageBytes(maxMessageBytes);
        context = new SimulationContext(cluster, Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(1)));
        workload = new Workload(context);
        var supervisor = new Supervisor(context);
        for (SimulatedMachine machine : cluster.getMachines()) {
            supervisor.scheduleStart(machine, context.getRandom().drawLogUniform(1, 300) * MILLISECOND);
        }
        workload.startSetup();
        context.requireProgress(
                "a new cluster starts", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
        context.getScheduler().runFor(3 * SECOND);
    }

    /** Submits transfers between the same two accounts of both ledgers, which form one chain under locks. */
    void submitTransfers(int transferCount) {
        workload.submitOperations(
                workload.getAdmin(),
                Stream.<LedgerOperation>generate(() ->
                                workload.getGenerator().createPairTransfer(LEDGERS, AccountUniverse.FUNDED_ACCOUNTS))
                        .limit(transferCount)
                        .toList());
    }

    SimulatedMachine getMachine(String nodeId) {
        SimulatedCluster cluster = context.getCluster();
        return cluster.getMachine(cluster.getConfig().getNode(nodeId).index());
    }

    long getDecidedPosition() {
        return getMachine("ledger-eur-2").getStatus().replicas().getFirst().position();
    }

    void requireFinished(long timeoutNanos) {
        assertThat(context.getScheduler().runUntil(workload::isFinished, timeoutNanos))
                .as(workload.describeUnfinished())
                .isTrue();
    }
}
