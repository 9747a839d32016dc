package com.hexmoor.cli.cluster;

import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** A cluster of processes on this machine. They outlive the process that starts them, until {@link #stop}. */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int PROBE_TIMEOUT_MILLIS = 1000;

    private final ClusterFiles files;
    private final ClusterConfig config;
    private final Map<String, LocalNode> nodes = new LinkedHashMap<>();

    private LocalCluster(ClusterFiles files, ClusterConfig config) {
        this.files = files;
        this.config = config;
        config.nodes().forEach(node -> nodes.put(node.id(), new LocalNode(files, node)));
    }

    /** Writes the files of a new cluster on free ports, and starts nothing. */
    public static LocalCluster create(Path directory, Topology topology, Settings chosenSettings) {
        try {
            var files = new ClusterFiles(Files.createDirectories(directory).toRealPath());
            Settings settings = addDefaultArchive(files, addDefaultIdBudget(chosenSettings));
            ClusterConfig shape = topology.createCluster(new UUID(0, 0), "", settings);
            List<NodeConfig> placed = assignFreePorts(shape.nodes(), files);
            return new LocalCluster(
                    files,
                    ClusterInitializer.initialize(
                            files,
                            (clusterId, tokenHash) ->
                                    new ClusterConfig(clusterId, shape.ledgers(), placed, tokenHash, settings)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * The id filters take their whole budget, and the heaps of a local cluster are only limits on a machine that other programs
     * share. Heaps of a chosen size keep the larger default; see journal/stalled-ledgers.md.
     */
    private static Settings addDefaultIdBudget(Settings settings) {
        return settings.values().containsKey("id_memory_percent")
                        || settings.values().containsKey("heap_mebibytes")
                ? settings
                : settings.withOverrides(Map.of("id_memory_percent", "5"));
    }

    static List<NodeConfig> assignFreePorts(List<NodeConfig> nodes, ClusterFiles files) {
        int port;
        try {
            port = PortAllocator.claimPorts(
                    nodes.stream().mapToInt(node -> node.getPorts().size()).sum(), files.directory());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<NodeConfig> placed = new ArrayList<>();
        for (NodeConfig node : nodes) {
            placed.add(node.withAddress(node.host(), port));
            port += node.getPorts().size();
        }
        return placed;
    }

    public static LocalCluster open(Path directory) {
        try {
            var files = new ClusterFiles(directory.toRealPath());
            ClusterConfig config = ClusterToml.read(files.getClusterFile());
            if (!config.nodes().stream().allMatch(NodeConfig::isLoopback)) {
                throw new IllegalArgumentException(
                        files.getClusterFile() + " names other machines; run hexmoor node on each of them");
            }
            return new LocalCluster(files, config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Starts the nodes that are not running, and waits until all are ready. */
    public void start() {
        startNodes(listActiveNodes());
        waitUntilReady(Duration.ofSeconds(
                120L + 20L * nodes.size() / Runtime.getRuntime().availableProcessors()));
    }

    /** Starts a node unless it is running, and returns at once. */
    public void startNode(String id) {
        startNodes(List.of(getNode(id)));
    }

    /** Throws, naming the cause, if a node exits or if one is not ready after timeout. */
    public void waitUntilReady(Duration timeout) {
        waitUntilReady(listActiveNodes(), timeout);
    }

    void startNodeAndWait(String id, Duration timeout) {
        startNode(id);
        waitUntilReady(List.of(getNode(id)), timeout);
    }

    private List<LocalNode> listActiveNodes() {
        return config.findActiveNodes().stream().map(node -> getNode(node.id())).toList();
    }

    private void waitUntilReady(List<LocalNode> selected, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<LocalNode> waiting = new ArrayList<>(selected);
        while (true) {
            waiting.removeIf(node -> isReady(node) || (node.findProcess().isEmpty() && node.wasRemoved()));
            if (waiting.isEmpty()) {
                return;
            }
            for (LocalNode node : waiting) {
                if (node.findProcess().isEmpty() && !node.wasRemoved()) {
                    throw new IllegalStateException(
                            "node " + node.getConfig().id() + " is not running: " + node.describeExit());
                }
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException(waiting.size() + " nodes are not ready after " + timeout.toSeconds()
                        + " s, among them " + waiting.getFirst().getConfig().id() + "; see hexmoor status");
            }
            LockSupport.parkNanos(POLL_INTERVAL_MILLIS * 1_000_000 * (1 + waiting.size() / 16));
        }
    }

    public OptionalLong findPid(String id) {
        return getNode(id).findProcess().stream().mapToLong(ProcessHandle::pid).findFirst();
    }

    /** Kills a node as a crash would, and waits until it is gone. */
    public void killNode(String id) {
        LocalNode node = getNode(id);
        node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
        waitForExit(List.of(node));
    }

    public Path getDataDirectory(String id) {
        return getNode(id).getDataDirectory();
    }

    /** Stops every node, paused ones too, and returns how many were running. */
    public int stop() {
        try {
            Files.writeString(files.getStopMarkerFile(), "");
            try {
                return stopNodes(List.copyOf(nodes.values()));
            } finally {
                Files.deleteIfExists(files.getStopMarkerFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stops a node, which may have been removed. */
    void stopNode(String id) {
        stopNodes(List.of(Objects.requireNonNull(nodes.get(id))));
    }

    private int stopNodes(List<LocalNode> selected) {
        List<LocalNode> running =
                selected.stream().filter(node -> node.findProcess().isPresent()).toList();
        // Gateways go first, because they wait for the outcomes of their requests.
        Map<Boolean, List<LocalNode>> groups = running.stream()
                .collect(Collectors.partitioningBy(node -> node.getConfig().role() == Role.GATEWAY));
        for (boolean isGateway : List.of(true, false)) {
            List<LocalNode> group = groups.getOrDefault(isGateway, List.of());
            group.forEach(LocalNode::terminate);
            if (!waitForExit(group)) {
                group.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
                if (!waitForExit(group)) {
                    throw new IllegalStateException("some nodes of " + files.directory() + " still run after SIGKILL");
                }
            }
        }
        selected.forEach(LocalNode::deletePidFile);
        return running.size();
    }

    /** Waits for an exclusive lock on file, which closing the result releases. */
    static FileChannel lockFile(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    private LocalNode getNode(String id) {
        return Objects.requireNonNull(nodes.get(config.getNode(id).id()));
    }

    private synchronized void startNodes(List<LocalNode> selected) {
        JvmOptions options = JvmOptions.createForThisMachine(config);
        try (var _ = lockFile(files.directory().resolve(".launcher.lock"))) {
            // An interrupted stop leaves it.
            Files.deleteIfExists(files.getStopMarkerFile());
            selected.parallelStream()
                    .filter(node -> node.findProcess().isEmpty())
                    .forEach(node -> node.start(options.listOptions(node.getConfig())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean waitForExit(List<LocalNode> selected) {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        while (selected.stream().anyMatch(node -> node.findProcess().isPresent())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL_MILLIS * 1_000_000);
        }
        return true;
    }

    private static boolean isReady(LocalNode node) {
        try {
            var connection = (HttpURLConnection) URI.create(node.getConfig().getHttpUrl() + "/readyz")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
            connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
            try {
                // A replaced gateway is gone, and will not become ready.
                int code = connection.getResponseCode();
                return code == HttpURLConnection.HTTP_OK || code == HttpURLConnection.HTTP_GONE;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return false;
        }
    }

    /** Unless settings has archive_url, creates archive/ in the cluster directory and adds its URL. */
    static Settings addDefaultArchive(ClusterFiles files, Settings settings) {
        if (settings.values().containsKey("archive_url")) {
            return settings;
        }
        try {
            Files.createDirectories(files.directory().resolve("archive"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return settings.withOverrides(Map.of("archive_url", "file:archive"));
    }
}
