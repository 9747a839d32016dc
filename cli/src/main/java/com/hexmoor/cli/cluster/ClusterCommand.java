package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.archive.Archives;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts and stops a cluster on this machine, and changes the nodes of any cluster. */
@Command(
        name = "cluster",
        description = "Start or stop a cluster on this machine, and add, drain or remove the nodes of any cluster.",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            DrainCommand.class,
            RepairCommand.class,
            RaiseVersionCommand.class
        })
public final class ClusterCommand {
    @Command(
            name = "start",
            description = "Create a cluster, or start the nodes of an existing one that are not running.")
    static final class Start implements Runnable {
        private static final int DEFAULT_LEDGER_COUNT = 4;

        @Spec
        CommandSpec command;

        @Mixin
        ClusterDirectory directory;

        @Mixin
        ClusterOptions options;

        @Option(
                names = "--ledger-nodes",
                paramLabel = "N",
                description = "Pack each zone's replicas onto N nodes (default: one node each).")
        @Nullable
        Integer ledgerNodeCount;

        @Option(names = "--gateways", paramLabel = "N", description = "Gateway nodes (default: 3).")
        @Nullable
        Integer gatewayCount;

        @Option(
                names = "--standby-nodes",
                paramLabel = "N",
                description =
                        "Nodes that share the standby replicas; 0 for none (default: 1 per 16 ledgers, at least 2).")
        @Nullable
        Integer standbyNodeCount;

        @Option(names = "--leaf-relays", paramLabel = "N", description = "Leaf relays in each zone (default: 0).")
        @Nullable
        Integer leafRelayCount;

        @Option(
                names = "--spare-nodes",
                paramLabel = "N",
                description = "Idle nodes in each zone, for repair (default: 0).")
        @Nullable
        Integer spareNodeCount;

        @Option(names = "--node", paramLabel = "ID", description = "Start only this node, and return at once.")
        @Nullable
        String nodeId;

        @Override
        public void run() {
            var files = new ClusterFiles(directory.getPath());
            LocalCluster cluster =
                    nodeId != null || Files.exists(files.getClusterFile()) ? openCluster(files) : createCluster();
            if (nodeId != null) {
                cluster.startNode(nodeId);
                return;
            }
            ClusterConfig config = cluster.getConfig();
            command.commandLine()
                    .getErr()
                    .println("starting a cluster of " + config.findActiveNodes().size() + " nodes for "
                            + config.ledgers().size() + " ledgers");
            cluster.start();
            String url = config.findNodes(Role.GATEWAY).getFirst().getHttpUrl();
            command.commandLine()
                    .getOut()
                    .println("ready at " + url + "; the endpoints and the token are in " + files.getClientFile());
        }

        private LocalCluster createCluster() {
            List<String> ledgers = options.findLedgers().orElse(LedgerLists.createDefaults(DEFAULT_LEDGER_COUNT));
            var topology = new Topology(
                    ledgers,
                    Objects.requireNonNullElse(ledgerNodeCount, ledgers.size()),
                    Objects.requireNonNullElse(gatewayCount, ClusterConfig.ZONE_COUNT),
                    Objects.requireNonNullElse(standbyNodeCount, Math.max(2, Math.ceilDiv(ledgers.size(), 16))),
                    Objects.requireNonNullElse(leafRelayCount, 0),
                    2);
            return LocalCluster.create(
                    directory.getPath(),
                    topology.withSparesPerZone(Objects.requireNonNullElse(spareNodeCount, 0))
                            .withSequencerCount(Objects.requireNonNullElse(
                                    options.sequencerCount, SequencerPlacement.SMALL_GROUP_SIZE)),
                    options.createSettings());
        }

        /** Accepts the options that created the cluster, and refuses those that would change its shape. */
        private LocalCluster openCluster(ClusterFiles files) {
            ClusterConfig config = LocalCluster.open(files.directory()).getConfig();
            if (!options.findLedgers().orElse(config.ledgers()).equals(config.ledgers())) {
                throw new IllegalArgumentException("the existing cluster has ledgers "
                        + String.join(",", config.ledgers()) + "; choose another directory with -d");
            }
            int ledgerCount = config.ledgers().size();
            checkCount(
                    "--ledger-nodes",
                    ledgerNodeCount,
                    ledgerCount,
                    countNodes(config, Role.LEDGER) / ClusterConfig.ZONE_COUNT);
            checkCount("--standby-nodes", standbyNodeCount, ledgerCount, countNodes(config, Role.STANDBY));
            checkCount(
                    "--sequencers",
                    options.sequencerCount,
                    Integer.MAX_VALUE,
                    SequencerPlacement.predictVoters(config.layout()).size());
            checkCount(
                    "--gateways",
                    gatewayCount,
                    Integer.MAX_VALUE,
                    config.findNodes(Role.GATEWAY).size());
            checkCount(
                    "--leaf-relays",
                    leafRelayCount,
                    Integer.MAX_VALUE,
                    config.findNodes(Role.RELAY).size() / ClusterConfig.ZONE_COUNT - 1);
            long spareCount = config.nodes().stream()
                    .filter(node -> node.id().startsWith("spare-"))
                    .count();
            checkCount("--spare-nodes", spareNodeCount, Integer.MAX_VALUE, (int) spareCount / ClusterConfig.ZONE_COUNT);
            ClusterConfig updated = config.withSettings(LocalCluster.addDefaultArchive(
                    files,
                    config.settings().withOverrides(options.createSettings().values())));
            if (!updated.equals(config)) {
                ClusterValidator.validate(updated);
                Archives.prepareChangedStore(config, updated, files.directory());
                ClusterToml.write(files.getClusterFile(), updated);
                if (!updated.settings().getExtraNames().equals(config.settings().getExtraNames())) {
                    updated.findActiveNodes().stream()
                            .filter(node -> node.role().hasClientPort())
                            .forEach(node -> ClusterInitializer.issueNodeKey(files, updated, node));
                }
                command.commandLine()
                        .getErr()
                        .println("saved the settings; a running node reads them when it restarts");
            }
            return LocalCluster.open(files.directory());
        }

        /** Omits the nodes that repair has replaced. */
        private static int countNodes(ClusterConfig config, Role role) {
            return (int) config.findNodes(role).stream()
                    .filter(node -> !config.layout().repair().isReplaced(node.index()))
                    .count();
        }

        private static void checkCount(String option, @Nullable Integer requested, int maxCount, int existing) {
            if (requested != null && Math.min(requested, maxCount) != existing) {
                throw new IllegalArgumentException(option + " is " + requested + " but the existing cluster has "
                        + existing + "; choose another directory with -d");
            }
        }
    }

    @Command(name = "stop", description = "Stop every node. The data stays.")
    static final class Stop implements Runnable {
        @Spec
        CommandSpec command;

        @Mixin
        ClusterDirectory directory;

        @Override
        public void run() {
            int stoppedCount = LocalCluster.open(directory.getPath()).stop();
            command.commandLine().getOut().println("stopped " + stoppedCount + " nodes");
        }
    }
}
