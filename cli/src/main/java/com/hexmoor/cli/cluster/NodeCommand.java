package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.migration.NodeMigration;
import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.RemovedNodeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's id in cluster.toml.")
    String nodeId;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "PATH",
            description = "The node's durable state; created if absent.")
    Path dataDirectory;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Override a setting on this node; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--print-jvm-options",
            description = "Print the JVM options that the launcher uses for this node, and exit.")
    boolean printsJvmOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var files = new ClusterFiles(directory.getPath());
        if (printsJvmOptions) {
            ClusterConfig stored = ClusterToml.read(files.getClusterFile());
            ClusterConfig cluster = stored.withSettings(stored.settings().withOverrides(settings));
            try {
                List<String> options = JvmOptions.createForThisMachine(cluster)
                        .listOptions(cluster.getNode(nodeId), dataDirectory, NodeLauncher.listUserOptions());
                command.commandLine().getOut().println(String.join(" ", options));
            } catch (RemovedNodeException _) {
                // The launcher then starts the node without options, and it logs its removal and exits 0.
            }
        } else {
            ClusterConfig changed = NodeMain.run(files, nodeId, dataDirectory, settings, NodeMigration::migrateAtStart);
            var arguments = new ArrayList<>(List.of(files.directory().toString(), nodeId, dataDirectory.toString()));
            settings.forEach((name, value) -> arguments.add(name + "=" + value));
            NodeLauncher.relaunchNode(changed, nodeId, arguments);
        }
        return 0;
    }
}
