package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.runtime.SettingConflictException;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of USD and EUR whose layout has never changed stops, and starts with the same edit in every cluster.toml. */
class EditedLayoutTest {
    private final List<Throwable> failures = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"4, EUR USD", "4, USD CHF EUR", "5, EUR USD", "5, USD CHF EUR"})
    void storedFirstLayoutOverridesTheLedgersOfTheFile(int clusterVersion, String ledgerCodes) {
        var cluster = new Cluster(clusterVersion);
        cluster.restartNodes(config -> replaceLedgers(config, ledgerCodes));

        assertThat(cluster.machines)
                .allMatch(machine ->
                        machine.getRunningProcess().getCluster().ledgers().equals(List.of("USD", "EUR")));
        cluster.requireCorrectService();
    }

    /** A cluster of version 4 has no stored layout at its first start with this release. */
    @ParameterizedTest
    @CsvSource({"4, EUR USD", "4, USD CHF EUR", "4, USD EUR CHF", "5, EUR USD", "5, USD CHF EUR", "5, USD EUR CHF"})
    void editWithoutAStoredLayoutCanBeUndone(int clusterVersion, String ledgerCodes) {
        var cluster = new Cluster(clusterVersion);
        cluster.machines.forEach(machine -> {
            machine.crash();
            machine.getDisk().listPaths().stream()
                    .filter(path -> path.startsWith("layout/"))
                    .forEach(machine.getDisk()::loseFile);
        });
        cluster.restartNodes(config -> replaceLedgers(config, ledgerCodes));
        assertThat(failures).isNotEmpty().allMatch(SettingConflictException.class::isInstance);

        cluster.restartNodes(UnaryOperator.identity());
        cluster.requireCorrectService();
    }

    /** The replicas' local records need not contradict the order, so no ledger node runs here. */
    @Test
    void sequencersRefuseAnotherOrderThanTheManifests() {
        var cluster = new Cluster(
                ClusterVersion.INITIAL, Map.of("archive_url", "file:archive", "archive_interval_millis", "1000"));
        cluster.machines.forEach(SimulatedMachine::crash);
        ClusterConfig edited = replaceLedgers(cluster.config, "EUR USD").withSettings(cluster.config.settings());

        for (SimulatedMachine sequencer : cluster.machines.subList(0, 3)) {
            sequencer.getDisk().listPaths().stream()
                    .filter(path -> path.startsWith("layout/"))
                    .forEach(sequencer.getDisk()::loseFile);
            sequencer.setFileConfig(edited);
            sequencer.start(NodeFactory::createNode);
        }
        cluster.context.getScheduler().runFor(10 * SECOND);

        assertThat(failures)
                .isNotEmpty()
                .allMatch(failure -> failure.getMessage().contains("the log has the ledgers [USD, EUR]"));
        cluster.restartNodes(UnaryOperator.identity());
        cluster.requireCorrectService();
    }

    /** A log of release 1.0.0 can create a ledger of its first layout in any later entry. */
    @Test
    void replayDoesNotTakeAnEarlierLedgerCountForAnEdit() {
        var cluster = new Cluster(ClusterVersion.INITIAL);
        cluster.machines.forEach(SimulatedMachine::crash);
        SimulatedMachine sequencer = cluster.machines.getFirst();
        sequencer.getDisk().listPaths().stream()
                .filter(path -> path.startsWith("layout/"))
                .forEach(sequencer.getDisk()::loseFile);

        sequencer.setFileConfig(replaceLedgers(cluster.config, "USD EUR CHF"));
        sequencer.start(NodeFactory::createNode);
        cluster.context.getScheduler().runFor(5 * SECOND);

        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.INITIAL, ClusterVersion.NEWEST})
    void fileAddsNoSequencers(int clusterVersion) {
        var cluster = new Cluster(clusterVersion);
        Layout withFiveSequencers = createConfig(createTopology("USD EUR").withSequencerCount(5), clusterVersion)
                .layout();
        cluster.restartNodes(config -> config.withLayout(withFiveSequencers));

        assertThat(cluster.machines)
                .allMatch(machine -> machine.getRunningProcess()
                                .getCluster()
                                .layout()
                                .findVoters()
                                .size()
                        == 3);
        cluster.requireCorrectService();
    }

    @Test
    void editedRestoredPositionStopsEveryNode() {
        var cluster = new Cluster(ClusterVersion.NEWEST);
        cluster.restartNodes(
                config -> config.withSettings(config.settings().withOverrides(Map.of("restored_position", "7"))));
        assertThat(failures).hasSameSizeAs(cluster.machines).allMatch(SettingConflictException.class::isInstance);

        cluster.restartNodes(UnaryOperator.identity());
        cluster.requireCorrectService();
    }

    private static ClusterConfig replaceLedgers(ClusterConfig config, String ledgerCodes) {
        return createConfig(createTopology(ledgerCodes), config.layout().clusterVersion());
    }

    private static Topology createTopology(String ledgerCodes) {
        return new Topology(List.of(ledgerCodes.split(" ")), 1, 1, 0);
    }

    private static ClusterConfig createConfig(Topology topology, int clusterVersion) {
        ClusterConfig config = topology.createCluster(
                new UUID(0, 1), TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN), new Settings(Map.of()));
        return config.withLayout(config.layout().withClusterVersion(clusterVersion));
    }

    private final class Cluster {
        final List<SimulatedMachine> machines;
        private final ClusterConfig config;
        private final SimulationContext context;
        private final Workload workload;

        Cluster(int clusterVersion) {
            this(clusterVersion, Map.of());
        }

        Cluster(int clusterVersion, Map<String, String> settings) {
            config = createConfig(createTopology("USD EUR"), clusterVersion).withSettings(new Settings(settings));
            context = new SimulationContext(
                    new SimulatedCluster(1, config), Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(1)));
            machines = context.getCluster().getMachines();
            machines.forEach(machine -> machine.setFailureHandler(failures::add));
            workload = new Workload(context);
            restartNodes(UnaryOperator.identity());
            workload.startSetup();
            context.requireProgress("accounts open", 60 * SECOND, workload::isFinished, workload::describeUnfinished);
            context.getScheduler().runFor(5 * SECOND);
        }

        void restartNodes(UnaryOperator<ClusterConfig> edit) {
            machines.forEach(SimulatedMachine::crash);
            failures.clear();
            for (SimulatedMachine machine : machines) {
                machine.setFileConfig(edit.apply(config));
                machine.start(NodeFactory::createNode);
            }
            context.getScheduler().runFor(10 * SECOND);
        }

        void requireCorrectService() {
            assertThat(failures).isEmpty();
            // The checker counts the ledgers in a file. The running nodes have already read theirs.
            machines.forEach(machine -> machine.setFileConfig(config));
            workload.submitOperations(
                    workload.getAdmin(),
                    List.of(workload.getGenerator()
                            .createPairTransfer(config.ledgers(), AccountUniverse.FUNDED_ACCOUNTS)));
            context.requireProgress(
                    "a transfer finishes", 10 * SECOND, workload::isFinished, workload::describeUnfinished);
            new FinalAudit(context, workload.getAdmin()).auditCluster();
            assertThat(context.getCluster().getLogEvents())
                    .noneMatch(event -> event.name().equals("replica_rebuilding"));
        }
    }
}
