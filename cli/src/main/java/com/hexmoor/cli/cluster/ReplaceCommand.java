package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Moves a node id to another machine. */
@Command(
        name = "replace",
        description = "Move a dead node's id to a new host: update cluster.toml and client.toml, and issue a new key.")
public final class ReplaceCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node to move.")
    String nodeId;

    @Option(names = "--host", required = true, paramLabel = "HOST", description = "Its new host name or address.")
    String host;

    @Option(names = "--base-port", paramLabel = "PORT", description = "Its first port (default: unchanged).")
    @Nullable
    Integer basePort;

    @Override
    public Integer call() throws IOException {
        var files = new ClusterFiles(directory.getPath());
        ClusterConfig cluster = ClusterToml.read(files.getClusterFile());
        NodeConfig node = cluster.getNode(nodeId);
        NodeConfig moved = node.withAddress(host, Objects.requireNonNullElse(basePort, node.port()));
        ClusterInitializer.updateNode(files, cluster, moved);
        command.commandLine()
                .getOut()
                .println(nodeId + " is now at " + moved.formatAddress(moved.port())
                        + "; copy cluster.toml to every host, and keys/" + nodeId + ".pem to " + host);
        return 0;
    }
}
