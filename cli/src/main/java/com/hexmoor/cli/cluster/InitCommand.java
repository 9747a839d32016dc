package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.process.archive.Archives;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes the configuration of a cluster of several machines. */
@Command(
        name = "init",
        description =
                "Write cluster.toml, keys and client.toml for a list of machines, and print each node's id and host.")
public final class InitCommand implements Callable<Integer> {
    private static final int DEFAULT_LEDGER_COUNT = 40;

    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Mixin
    ClusterOptions options;

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "Lines of HOST [ROLE [ZONE]] [region=NAME] [cores=N] [ledgers=CODE,...] [id=ID].")
    Path hostsFile;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first port on each host (default: 7400).")
    int basePort = 7400;

    @Override
    public Integer call() throws IOException {
        List<String> ledgers = options.findLedgers().orElse(LedgerLists.createDefaults(DEFAULT_LEDGER_COUNT));
        List<HostsFile.Entry> entries = HostsFile.read(hostsFile);
        List<NodeConfig> nodes = options.sequencerCount == null
                ? HostPlanner.planNodes(entries, ledgers, basePort)
                : HostPlanner.planNodes(entries, ledgers, basePort, options.sequencerCount);
        long sequencerCount =
                nodes.stream().filter(node -> node.role() == Role.SEQUENCER).count();
        if (options.sequencerCount != null && options.sequencerCount != sequencerCount) {
            throw new IllegalArgumentException(
                    "--sequencers is " + options.sequencerCount + " but the hosts file lists " + sequencerCount);
        }
        Settings settings = new Settings(HostsFile.deriveSettings(entries))
                .withOverrides(options.createSettings().values());
        ClusterConfig cluster = ClusterInitializer.initialize(
                new ClusterFiles(directory.getPath()),
                (clusterId, tokenHash) -> new ClusterConfig(clusterId, ledgers, nodes, tokenHash, settings));
        nodes.forEach(node -> command.commandLine().getOut().println(node.id() + " " + node.host()));
        command.commandLine()
                .getErr()
                .println("wrote " + directory.getPath()
                        + "; give each host cluster.toml, ca.pem and its own keys/ID.pem");
        Path missingDirectory = Archives.prepareStore(cluster, directory.getPath());
        if (missingDirectory != null) {
            command.commandLine()
                    .getErr()
                    .println("before the first start, create the directory " + missingDirectory
                            + " on the archive's volume, writable by the nodes");
        }
        return 0;
    }
}
