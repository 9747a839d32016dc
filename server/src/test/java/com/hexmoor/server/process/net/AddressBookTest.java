package com.hexmoor.server.process.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.EventLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressBookTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A directory stands in for a file without read permission, which root could read. Like chmod, the test keeps the time. */
    @Test
    void unreadableFileIsReadAgainAtTheSameModificationTime(@TempDir Path directory) throws IOException {
        var topology = new Topology(List.of("USD"), 1, 1, 0);
        ClusterConfig cluster = topology.createCluster(new UUID(0, 1), "ad".repeat(32), new Settings(Map.of()));
        ClusterConfig edited = cluster.withNodes(cluster.nodes().stream()
                .map(node -> node.withAddress(Topology.LOOPBACK_HOST, 7400 + 10 * node.index()))
                .toList());
        Path file = Files.createDirectory(directory.resolve("cluster.toml"));
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        var output = new ByteArrayOutputStream();
        var addresses = new AddressBook(
                file,
                cluster,
                new EventLog("relay-0", Level.WARNING, new PrintStream(output, true, StandardCharsets.UTF_8)));
        assertThat(addresses.reloadIfChanged()).isEqualTo(cluster);
        assertThat(addresses.reloadIfChanged()).isEqualTo(cluster);

        Files.delete(file);
        Files.setLastModifiedTime(Files.writeString(file, ClusterToml.format(edited)), modifiedTime);

        assertThat(addresses.reloadIfChanged()).as(output::toString).isEqualTo(edited);
        assertThat(output.toString(StandardCharsets.UTF_8)).containsOnlyOnce("configuration_ignored");
    }

    @Test
    void slowOrFailedLookupYieldsTheLastAddress(@TempDir Path directory) {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        NodeConfig peer = cluster.nodes().getFirst();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), peer.port());
        var answer = new AtomicReference<>(CompletableFuture.completedFuture(true));
        var addresses = new AddressBook(
                directory.resolve("cluster.toml"), cluster, new EventLog("relay-0", Level.ERROR, System.err), host -> {
                    if (!answer.get().join()) {
                        throw new UnknownHostException(host);
                    }
                    return new InetAddress[] {address.getAddress()};
                });
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);

        answer.set(new CompletableFuture<>());
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);

        answer.get().complete(false);
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);
    }

    @Test
    void peerIsReachedAtItsSecondAddress(@TempDir Path directory) throws IOException {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        InetAddress[] hostAddresses = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")};
        try (var server = new ServerSocket(0, 1, hostAddresses[1])) {
            ClusterConfig moved = cluster.withNodes(cluster.nodes().stream()
                    .map(node -> node.withAddress("peer", server.getLocalPort()))
                    .toList());
            var addresses = new AddressBook(
                    directory.resolve("cluster.toml"),
                    moved,
                    new EventLog("relay-0", Level.ERROR, System.err),
                    _ -> hostAddresses);

            assertThat(addresses.resolve(moved.nodes().getFirst()))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(server.getLocalSocketAddress());
        }
    }
}
