package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Removes a node from a running cluster. */
@Command(
        name = "remove-node",
        description =
                "Remove a node that has no replica. It finishes its requests and stops; its id and key are never valid again.")
final class RemoveNodeCommand extends LayoutCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    String nodeId = "";

    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        Layout layout = changeLayout(client, current -> LayoutChanges.removeNode(current, nodeId));
        if (layout.nodes().stream().allMatch(NodeConfig::isLoopback)
                && Files.exists(getFiles().getClusterFile())) {
            LocalCluster.open(getFiles().directory()).stopNode(nodeId);
        }
        getTextOutput().println("removed " + nodeId);
    }
}
