package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds a node to a running cluster. */
@Command(
        name = "add-node",
        description = "Add a node, issue its key, and print its id and host. On a local cluster, also start it.")
final class AddNodeCommand extends LayoutCommand {
    @Option(
            names = "--role",
            required = true,
            paramLabel = "ROLE",
            description = "gateway, sequencer, relay, ledger, standby or spare.")
    Role role = Role.LEDGER;

    @Option(names = "--zone", required = true, paramLabel = "Z", description = "0, 1 or 2.")
    int zone;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Its host name or address; required unless the cluster is local.")
    @Nullable
    String host;

    @Option(names = "--id", paramLabel = "ID", description = "Its id (default: ROLE-NUMBER).")
    @Nullable
    String nodeId;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Its first port (default: after those of the host's other nodes).")
    @Nullable
    Integer basePort;

    @Option(
            names = "--replaces",
            paramLabel = "ID",
            description = "The sequencer of the same zone that is removed once this one has caught up.")
    @Nullable
    String replacedId;

    @Override
    protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
        ClusterFiles files = getFiles();
        boolean isLocal =
                ClusterToml.read(files.getClusterFile()).nodes().stream().allMatch(NodeConfig::isLoopback);
        checkOption(isLocal || host != null, "--host is required, because the cluster has several machines");
        checkOption(replacedId == null || role == Role.SEQUENCER, "--replaces needs --role sequencer");
        NodeConfig node;
        // Two commands must not choose the same id, and then overwrite each other's key.
        try (var _ = LocalCluster.lockFile(files.directory().resolve(".add-node.lock"))) {
            node = addNode(client, ClusterToml.read(files.getClusterFile()), isLocal);
        }
        getTextOutput().println(node.id() + " " + node.host());
        if (role == Role.SEQUENCER && fetchLayout(client).findSequencers().size() == 4 && replacedId == null) {
            getDiagnostics().println(node.id() + " votes once a fifth sequencer has been added");
        }
        if (isLocal) {
            LocalCluster.open(files.directory()).startNodeAndWait(node.id(), getTimeout());
            waitUntilReplaced(client, node);
        } else {
            getDiagnostics()
                    .println("give " + node.host() + " cluster.toml, ca.pem and keys/" + node.id()
                            + ".pem, and start the node there");
        }
    }

    private void waitUntilReplaced(HexmoorClient client, NodeConfig replacement)
            throws IOException, InterruptedException {
        while (replacedId != null) {
            Layout layout = fetchLayout(client);
            if (layout.isRemoved(layout.findNode(replacedId).orElseThrow().index())) {
                return;
            }
            if (layout.isRemoved(replacement.index())) {
                throw new IllegalStateException("the replacement of " + replacedId + " was cancelled");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private NodeConfig addNode(HexmoorClient client, ClusterConfig stored, boolean isLocal) throws IOException {
        String chosenHost = Objects.requireNonNullElse(host, Topology.LOOPBACK_HOST);
        Layout current = fetchLayout(client);
        String id = nodeId != null ? nodeId : chooseId(current, stored.layout(), chosenHost);
        int firstPort = basePort != null ? basePort : choosePort(current, chosenHost, isLocal);
        UnaryOperator<Layout> change = layout -> replacedId == null
                ? LayoutChanges.addNode(layout, id, role, zone, chosenHost, firstPort)
                : LayoutChanges.replaceSequencer(layout, replacedId, id, chosenHost, firstPort);
        NodeConfig node = change.apply(current).getNode(id);
        checkOption(node.zone() == zone, "--zone must be " + node.zone() + ", the zone of " + replacedId);
        checkOption(
                node.isLoopback() == isLocal,
                isLocal
                        ? "--host must be a loopback address, because a local cluster listens on no other"
                        : "--host must be an address that the other machines reach");
        if (current.findNode(id).isEmpty() || !Files.exists(getFiles().getNodeKeyFile(id))) {
            ClusterInitializer.issueNodeKey(getFiles(), stored, node);
        }
        return changeLayout(client, change).getNode(id);
    }

    /** Returns the id that an interrupted run added without saving it, or else an unused one. */
    private String chooseId(Layout current, Layout stored, String chosenHost) {
        Stream<String> unsavedIds = current.nodes().stream()
                .skip(stored.nodes().size())
                .filter(node -> node.role() == role
                        && node.zone() == zone
                        && node.host().equals(chosenHost)
                        && !current.isRemoved(node.index()))
                .map(NodeConfig::id)
                .filter(id -> Files.exists(getFiles().getNodeKeyFile(id)));
        long roleCount =
                current.nodes().stream().filter(node -> node.role() == role).count();
        Stream<String> unusedIds = LongStream.rangeClosed(
                        roleCount, roleCount + current.nodes().size())
                .mapToObj(number -> role.getName() + "-" + number)
                .filter(id -> current.findNode(id).isEmpty());
        return Stream.concat(unsavedIds, unusedIds).findFirst().orElseThrow();
    }

    private int choosePort(Layout current, String chosenHost, boolean isLocal) throws IOException {
        if (isLocal) {
            return PortAllocator.claimPorts(
                    role.hasClientPort() ? 3 : 2, getFiles().directory().toRealPath());
        }
        return current.nodes().stream()
                .filter(node -> node.host().equals(chosenHost))
                .mapToInt(node -> Collections.max(node.getPorts()) + 1)
                .max()
                .orElse(current.nodes().getFirst().port());
    }
}
