package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.monitoring.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

/** Completes a rolling upgrade. */
@Command(
        name = "raise-version",
        description =
                "Raise the cluster version to this release's, once every node runs it. Earlier releases can then no longer run.")
final class RaiseVersionCommand extends LayoutCommand {
    @Override
    protected void runCommand(HexmoorClient client) throws IOException {
        List<ClusterStatus.NodeReport> nodes =
                StatusClient.fetchStatus(getFiles().directory()).listRequiredNodes();
        List<String> behindIds = nodes.stream()
                .filter(node -> !Objects.equals(node.maxClusterVersion(), ClusterVersion.NEWEST))
                .map(node -> node.id() + " (" + Objects.requireNonNullElse(node.version(), "down") + ")")
                .toList();
        if (!behindIds.isEmpty()) {
            throw new IllegalStateException("every node must run a release with this command's cluster version, "
                    + ClusterVersion.NEWEST + ", but these do not: " + String.join(", ", behindIds));
        }
        Layout layout =
                changeLayout(client, current -> LayoutChanges.raiseClusterVersion(current, ClusterVersion.NEWEST));
        getTextOutput().println("the cluster version is " + layout.clusterVersion());
    }
}
