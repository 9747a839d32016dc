package com.hexmoor.server.process.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.config.Topology;
import com.hexmoor.server.process.EventLog;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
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

    @Test
    void slowOrFailedLookupYieldsTheLastAddress(@TempDir Path directory) {
        ClusterConfig cluster =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        NodeConfig peer = cluster.nodes().getFirst();
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        var answer = new AtomicReference<>(CompletableFuture.completedFuture(address));
        var addresses = new AddressBook(
                directory.resolve("cluster.toml"),
                cluster,
                new EventLog("relay-0", Level.ERROR, System.err),
                (_, _) -> answer.get().join());
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);

        answer.set(new CompletableFuture<>());
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);

        answer.get().complete(InetSocketAddress.createUnresolved("peer", 1));
        assertThat(addresses.resolve(peer)).succeedsWithin(TIMEOUT).isEqualTo(address);
    }
}
