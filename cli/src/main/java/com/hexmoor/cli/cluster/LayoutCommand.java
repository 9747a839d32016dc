package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClientCommand;
import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Mixin;

/** A command that changes a running cluster. It has no further effect when it is repeated, so it can be interrupted. */
abstract class LayoutCommand extends ClientCommand {
    static final long POLL_INTERVAL_MILLIS = 250;

    @Mixin
    ClusterDirectory clusterDirectory = new ClusterDirectory();

    LayoutCommand() {
        super(BULK_TIMEOUT_MILLIS);
    }

    final ClusterFiles getFiles() {
        return new ClusterFiles(clusterDirectory.getPath());
    }

    final Layout fetchLayout(HexmoorClient client) throws IOException {
        return sendProposal(client, new byte[0]);
    }

    /** Applies one of {@link LayoutChanges} until it changes nothing, because another change may commit first. */
    final Layout changeLayout(HexmoorClient client, UnaryOperator<Layout> change) throws IOException {
        Layout current = fetchLayout(client);
        for (Layout next = change.apply(current); !next.equals(current); next = change.apply(current)) {
            current = sendProposal(client, next.toBytes());
        }
        return current;
    }

    /** Returns the committed layout, and saves it in the directory's cluster.toml if there is one. */
    private Layout sendProposal(HexmoorClient client, byte[] proposal) throws IOException {
        Reply.CurrentLayout reply =
                HexmoorClient.await(client.sendRequest(new Request.ChangeLayout(proposal), Reply.CurrentLayout.class));
        Layout committed = Layout.decode(new ByteReader(reply.layout()));
        return Files.exists(getFiles().getClusterFile()) ? saveLayout(getFiles(), committed) : committed;
    }

    private static synchronized Layout saveLayout(ClusterFiles files, Layout committed) throws IOException {
        try (var _ = LocalCluster.lockFile(files.directory().resolve(".layout.lock"))) {
            ClusterConfig stored = ClusterToml.read(files.getClusterFile());
            Layout layout = committed.withAddressesOf(stored.layout());
            if (layout.version() > stored.layout().version()) {
                ClusterInitializer.writeConfiguration(files, stored.withLayout(layout));
            }
            return layout;
        }
    }
}
