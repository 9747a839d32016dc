package com.hexmoor.testing.scenario;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A temporary local cluster in which one ledger has its own nodes, and whose links may be delayed. */
final class ScenarioCluster implements AutoCloseable {
    /** The value that leaves a setting out of cluster.toml, even if a local cluster has its own default for it. */
    static final String UNSET = "<unset>";

    private static final int HTTP_TIMEOUT_MILLIS = 5000;
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final List<String> BENCH_HEAP_OPTIONS =
            List.of("-XX:+UseZGC", "-Xms1g", "-XX:SoftMaxHeapSize=1g", "-XX:+AlwaysPreTouch");

    final Path directory;
    final ClusterConfig config;
    final int failingLedger;
    final @Nullable DelayProxy proxy;

    private final ClientConfig clientConfig;
    private final boolean keepsDirectory;
    private final Map<NodeConfig, LocalCluster> launchers = new HashMap<>();
    private final List<Process> commands = new ArrayList<>();

    /** Writes the cluster's files, and starts no node. */
    ScenarioCluster(ScenarioOptions options, Map<String, String> settings, double roundTripMillis) throws IOException {
        List<String> codes = LedgerLists.createDefaults(ScenarioOptions.LEDGER_COUNT);
        failingLedger =
                LedgerLists.findIndexes(List.of(options.failingLedger), codes).getFirst();
        keepsDirectory = options.keepsDirectory;
        var topology = new Topology(
                codes,
                options.ledgerNodeCount + 1,
                options.gatewayCount,
                3 * options.standbysPerLedger,
                0,
                options.standbysPerLedger);
        directory = Files.createTempDirectory(options.parentDirectory, "hexmoor-scenario-");
        ClusterConfig created =
                LocalCluster.create(directory, topology, removeUnset(settings)).getConfig();
        var allSettings = new HashMap<>(created.settings().values());
        allSettings.putAll(settings);
        config = isolateLedger(created).withSettings(removeUnset(allSettings));
        ClusterToml.write(new ClusterFiles(directory).getClusterFile(), config);
        clientConfig = ClientConfig.load(new ClusterFiles(directory).getClientFile());
        proxy = roundTripMillis > 0 ? new DelayProxy() : null;
        if (proxy == null) {
            LocalCluster launcher = LocalCluster.open(directory);
            config.nodes().forEach(node -> launchers.put(node, launcher));
        } else {
            proxy.setRoundTripMillis(roundTripMillis);
            createProxiedLaunchers(proxy);
        }
    }

    private static Settings removeUnset(Map<String, String> settings) {
        var values = new HashMap<>(settings);
        values.values().removeIf(UNSET::equals);
        return new Settings(values);
    }

    static void deleteTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /** Returns ledger's nodes: the replicas of zones 0, 1 and 2, and then the standbys. */
    List<NodeConfig> findReplicas(int ledger) {
        return config.findReplicas(ledger);
    }

    NodeConfig findLeader() {
        return config.findNodes(Role.SEQUENCER).stream()
                .filter(node -> readMetric(node, "node_leader").sum() == 1)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no sequencer is the leader"));
    }

    Path getDataDirectory(NodeConfig node) {
        return getLauncher(node).getDataDirectory(node.id());
    }

    /** Starts nodes, and returns the seconds until all were ready. */
    double startNodes(List<NodeConfig> nodes) throws InterruptedException {
        long startNanos = System.nanoTime();
        nodes.forEach(node -> getLauncher(node).startNode(node.id()));
        waitUntilReady(nodes);
        return (System.nanoTime() - startNanos) / 1e9;
    }

    void waitUntilReady(List<NodeConfig> nodes) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        for (NodeConfig node : nodes) {
            while (fetchPage(node, "/readyz").isEmpty()) {
                if (!isRunning(node) || System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException(
                            "node " + node.id() + " has exited or is not ready; --keep keeps its log");
                }
                Thread.sleep(100);
            }
        }
    }

    boolean isRunning(NodeConfig node) {
        return getLauncher(node).findPid(node.id()).isPresent();
    }

    void killNodes(List<NodeConfig> nodes) {
        nodes.parallelStream().forEach(node -> getLauncher(node).killNode(node.id()));
    }

    /** Sends a signal, such as STOP, to all of nodes at once. */
    void signalNodes(String signal, List<NodeConfig> nodes) throws IOException, InterruptedException {
        StringBuilder command = new StringBuilder("kill -" + signal);
        nodes.forEach(node ->
                command.append(' ').append(getLauncher(node).findPid(node.id()).orElseThrow()));
        if (new ProcessBuilder("sh", "-c", command.toString()).start().waitFor() != 0) {
            throw new IllegalStateException("\"" + command + "\" failed");
        }
    }

    /** Returns a metric's value for each set of labels; none if node does not answer. */
    DoubleStream readMetric(NodeConfig node, String name) {
        return fetchPage(node, "/metrics").stream()
                .flatMap(String::lines)
                .filter(line -> line.split("[ {]", 2)[0].equals("hexmoor_" + name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }

    /** Returns the resident memory of node's process. */
    double readCpuSeconds(NodeConfig node) {
        long pid = getLauncher(node).findPid(node.id()).orElseThrow();
        return ProcessHandle.of(pid)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElseThrow()
                        .toNanos()
                / 1e9;
    }

    long readResidentBytes(NodeConfig node) {
        long pid = getLauncher(node).findPid(node.id()).orElseThrow();
        try (Stream<String> lines = Files.lines(Path.of("/proc/" + pid + "/status"))) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the heap that node's process still uses after a full collection, which this forces. */
    long measureLiveHeapBytes(NodeConfig node) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("histogram.txt");
        String pid = Long.toString(getLauncher(node).findPid(node.id()).orElseThrow());
        awaitCommand(startProcess(List.of(findJdkTool("jcmd"), pid, "GC.class_histogram"), outputFile), outputFile);
        // A row is "RANK: INSTANCES BYTES CLASS". Fillers are the gaps that the collector did not compact.
        return Files.readAllLines(outputFile).stream()
                .filter(line -> line.matches(" *[0-9]+: .*") && !line.contains("jdk.internal.vm.Filler"))
                .mapToLong(line -> Long.parseLong(line.strip().split(" +", 4)[2]))
                .sum();
    }

    HexmoorClient connectClient() {
        return HexmoorClient.connect(clientConfig);
    }

    /** Starts a hexmoor command with the JVM options of bin/hexmoor. It writes to outputFile and outputFile.log. */
    Process startCommand(String arguments, Path outputFile) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                findJdkTool("java"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:MaxRAMPercentage=50",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(arguments.startsWith("bench") ? BENCH_HEAP_OPTIONS : List.of("-XX:+UseG1GC"));
        command.addAll(List.of(Main.class.getName(), "-d", directory.toString()));
        command.addAll(List.of(arguments.split(" +")));
        return startProcess(command, outputFile);
    }

    /** Waits for a command, and throws with its last diagnostic if it failed. */
    static void awaitCommand(Process command, Path outputFile) throws IOException, InterruptedException {
        if (command.waitFor() != 0) {
            throw new IllegalStateException(
                    outputFile.getFileName() + " failed: " + readLastLine(Path.of(outputFile + ".log")));
        }
    }

    /** Runs a hexmoor command to its end, and returns the last line of its output. */
    String runCommand(String arguments) throws IOException, InterruptedException {
        Path outputFile = directory.resolve(arguments.split(" ", 2)[0] + ".txt");
        awaitCommand(startCommand(arguments, outputFile), outputFile);
        return readLastLine(outputFile);
    }

    @Override
    public synchronized void close() throws IOException {
        commands.forEach(command -> command.destroyForcibly().onExit().join());
        killNodes(config.nodes());
        if (proxy != null) {
            proxy.close();
        }
        if (keepsDirectory) {
            System.err.println("kept " + directory);
        } else if (Files.exists(directory)) {
            deleteTree(directory);
        }
    }

    private static String findJdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    private static String readLastLine(Path file) throws IOException {
        return Files.readString(file).lines().reduce("", (_, last) -> last);
    }

    private synchronized Process startProcess(List<String> command, Path outputFile) throws IOException {
        commands.add(new ProcessBuilder(command)
                .redirectOutput(outputFile.toFile())
                .redirectError(Path.of(outputFile + ".log").toFile())
                .start());
        return commands.getLast();
    }

    /** Returns the body of a successful GET. */
    private Optional<String> fetchPage(NodeConfig node, String path) {
        try {
            var connection = (HttpURLConnection)
                    URI.create(node.getHttpUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
            connection.setRequestProperty("Authorization", "Bearer " + clientConfig.token());
            try (var input = connection.getInputStream()) {
                return Optional.of(new String(input.readAllBytes(), StandardCharsets.UTF_8));
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private LocalCluster getLauncher(NodeConfig node) {
        return Objects.requireNonNull(launchers.get(node));
    }

    /** Gives the failing ledger the first node of each zone and the first standbys, and spreads the others. */
    private ClusterConfig isolateLedger(ClusterConfig created) {
        List<Integer> others = LedgerPlacement.listLedgers(created.ledgers().size()).stream()
                .filter(ledger -> ledger != failingLedger)
                .toList();
        List<NodeConfig> nodes = new ArrayList<>(created.nodes());
        for (Role role : List.of(Role.LEDGER, Role.STANDBY)) {
            List<NodeConfig> hosts = created.findNodes(role);
            int groupSize = (int) hosts.stream()
                    .filter(node -> node.ledgers().contains(failingLedger))
                    .count();
            List<List<Integer>> groups = new ArrayList<>(List.of(List.of(failingLedger)));
            groups.addAll(LedgerPlacement.place(others, Collections.nCopies(hosts.size() / groupSize - 1, 1)));
            for (int rank = 0; rank < hosts.size(); rank++) {
                NodeConfig node = hosts.get(rank);
                nodes.set(node.index(), copyNode(node, node.port(), groups.get(rank / groupSize)));
            }
        }
        return created.withNodes(nodes);
    }

    /** Gives each node its own cluster.toml, in which every other node's port is the proxy's. */
    private void createProxiedLaunchers(DelayProxy delayProxy) throws IOException {
        List<NodeConfig> proxied = config.nodes().stream()
                .map(node -> copyNode(node, delayProxy.addRoute(node.port()), node.ledgers()))
                .toList();
        for (NodeConfig node : config.nodes()) {
            Path nodeDirectory = Files.createDirectory(directory.resolve(node.id()));
            for (String name : List.of("keys", "ca.pem")) {
                Files.createSymbolicLink(nodeDirectory.resolve(name), Path.of("..", name));
            }
            List<NodeConfig> nodes = new ArrayList<>(proxied);
            nodes.set(node.index(), node);
            ClusterToml.write(new ClusterFiles(nodeDirectory).getClusterFile(), config.withNodes(nodes));
            launchers.put(node, LocalCluster.open(nodeDirectory));
        }
    }

    private static NodeConfig copyNode(NodeConfig node, int port, List<Integer> ledgers) {
        return new NodeConfig(
                node.index(),
                node.id(),
                node.role(),
                node.zone(),
                node.host(),
                port,
                node.httpPort(),
                node.clientPort(),
                ledgers);
    }
}
