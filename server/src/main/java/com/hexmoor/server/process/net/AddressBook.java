package com.hexmoor.server.process.net;

import com.hexmoor.client.AddressSelector;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.process.EventLog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves each connection attempt anew, so that a node can move by a change to DNS or to cluster.toml. If the lookup
 * fails or is slow, the attempt uses the peer's last address.
 */
final class AddressBook {
    /** Far below the timeout of any connection attempt. */
    private static final long LOOKUP_TIMEOUT_MILLIS = 100;

    private final AddressSelector selector;
    private final Map<Integer, InetSocketAddress> lastAddresses = new ConcurrentHashMap<>();
    private final Path clusterFile;
    private final EventLog log;
    private final ExecutorService resolvers = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));
    private final Map<Integer, CompletableFuture<InetSocketAddress>> lookups = new HashMap<>();
    private ClusterConfig cluster;
    private @Nullable FileTime loadedTime;

    /** The modification time of the last file that could not be read, so that it causes one warning. */
    private @Nullable FileTime unreadableTime;

    AddressBook(Path clusterFile, ClusterConfig cluster, EventLog log) {
        this(clusterFile, cluster, log, InetAddress::getAllByName);
    }

    AddressBook(Path clusterFile, ClusterConfig cluster, EventLog log, AddressSelector.HostLookup hostLookup) {
        selector = new AddressSelector(hostLookup);
        this.clusterFile = clusterFile;
        this.cluster = cluster;
        this.log = log;
    }

    /** Node thread only. Attempts share an unfinished lookup, so a slow name server costs one thread for each peer. */
    CompletableFuture<InetSocketAddress> resolve(NodeConfig peer) {
        CompletableFuture<InetSocketAddress> current = lookups.compute(
                peer.index(),
                (_, lookup) -> lookup != null && !lookup.isDone()
                        ? lookup
                        : CompletableFuture.supplyAsync(() -> lookUp(peer), resolvers));
        InetSocketAddress last = lastAddresses.get(peer.index());
        return last == null
                ? current
                : current.exceptionally(_ -> last)
                        .completeOnTimeout(last, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private InetSocketAddress lookUp(NodeConfig peer) {
        NodeConfig current = reloadIfChanged().layout().findNode(peer.id()).orElse(peer);
        try {
            InetSocketAddress address = selector.selectAddress(current.host(), current.port());
            lastAddresses.put(peer.index(), address);
            return address;
        } catch (UnknownHostException | InterruptedException e) {
            throw new IllegalStateException("host " + current.host() + " has no address", e);
        }
    }

    synchronized ClusterConfig reloadIfChanged() {
        try {
            FileTime modifiedTime = Files.getLastModifiedTime(clusterFile);
            if (!modifiedTime.equals(loadedTime)) {
                loadedTime = modifiedTime;
                ClusterConfig loaded = ClusterToml.read(clusterFile);
                if (!loaded.clusterId().equals(cluster.clusterId())) {
                    throw new IllegalArgumentException(clusterFile + " describes cluster " + loaded.clusterId());
                }
                cluster = loaded;
            }
        } catch (IOException e) {
            log.log(Level.DEBUG, "configuration_unreadable", "cause", e);
        } catch (UncheckedIOException e) {
            if (!Objects.equals(loadedTime, unreadableTime)) {
                log.log(Level.WARNING, "configuration_ignored", "cause", e.getMessage());
            }
            // A change of the permissions keeps the modification time, so the next call reads the file again.
            unreadableTime = loadedTime;
            loadedTime = null;
        } catch (IllegalArgumentException e) {
            log.log(Level.WARNING, "configuration_ignored", "cause", e.getMessage());
        }
        return cluster;
    }
}
