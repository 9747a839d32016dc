package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.cli.cluster.StatusClient;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.monitoring.ClusterStatus.NodeReport;
import com.hexmoor.server.monitoring.ClusterStatus.ReplicaReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster of real processes, and the faults that one machine can inject into it. */
final class FaultCluster implements AutoCloseable {
    /** It only ends a test that would hang, so it is far above any expected wait. */
    private static final Duration HANG_TIMEOUT = Duration.ofMinutes(4);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int PROGRESS_RESULT_COUNT = 200;

    /** Small files and short intervals make truncation and checkpoints overlap the faults. */
    private static final Map<String, String> SETTINGS = Map.of(
            "heap_mebibytes", "256",
            "log_segment_bytes", "32768",
            "log_cache_bytes", "16384",
            "log_lagging_bytes", "65536",
            "history_segment_bytes", "65536",
            "id_buffer_entries", "256",
            "relay_window_positions", "4096",
            "checkpoint_interval_millis", "1000");

    private final Path directory;
    private final Thread shutdownHook = new Thread(this::killAllNodes);
    private LocalCluster nodes;

    /** Writes the cluster's files, and starts nothing. */
    FaultCluster(Path directory, Topology topology, Map<String, String> extraSettings) {
        this.directory = directory;
        Map<String, String> settings = new HashMap<>(SETTINGS);
        settings.putAll(extraSettings);
        nodes = LocalCluster.create(directory, topology, new Settings(settings));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Opens an existing cluster, and starts nothing. */
    FaultCluster(Path directory) {
        this.directory = directory;
        nodes = LocalCluster.open(directory);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the nodes that are not running, and waits until all are ready. */
    void startAllNodes() {
        listNodes(_ -> true).forEach(nodes::startNode);
        nodes.waitUntilReady(HANG_TIMEOUT);
    }

    void startNode(String id) {
        nodes.startNode(id);
    }

    Audit startAudit(long customerBalance) {
        return startAudit(customerBalance, HANG_TIMEOUT);
    }

    Audit startAudit(long customerBalance, Duration recoveryTimeout) {
        return startAudit(new Audit.Options(
                500, 100, 300, customerBalance, Duration.ofSeconds(3), recoveryTimeout, Duration.ZERO));
    }

    Audit startAuditAtRate(long customerBalance, int rate) {
        return startAudit(
                new Audit.Options(rate, 100, 300, customerBalance, Duration.ofSeconds(3), HANG_TIMEOUT, Duration.ZERO));
    }

    private Audit startAudit(Audit.Options options) {
        Audit audit = new Audit(loadClientConfig(), options, new PrintWriter(Writer.nullWriter()));
        waitForProgress(audit);
        return audit;
    }

    HexmoorClient connectClient() {
        return HexmoorClient.connect(loadClientConfig(), ClientOptions.DEFAULTS.withTimeout(HANG_TIMEOUT));
    }

    List<String> listNodes(Predicate<NodeConfig> condition) {
        return nodes.getConfig().findActiveNodes().stream()
                .filter(condition)
                .map(NodeConfig::id)
                .toList();
    }

    Path getDataDirectory(String id) {
        return nodes.getDataDirectory(id);
    }

    void killNodes(List<String> ids) {
        sendSignal("KILL", ids);
        ids.forEach(nodes::killNode);
    }

    void terminateNodes(List<String> ids) {
        sendSignal("TERM", ids);
        waitUntil(
                ids + " exit",
                () -> ids.stream().allMatch(id -> nodes.findPid(id).isEmpty()));
    }

    void pauseNodes(List<String> ids) {
        sendSignal("STOP", ids);
    }

    void resumeNodes(List<String> ids) {
        sendSignal("CONT", ids);
    }

    /** Gives a stopped node another loopback address and a new key. */
    void moveNode(String id) {
        changeCluster("replace", "--id", id, "--host", "127.0.0.2");
    }

    /** Runs a command that changes cluster.toml, and requires it to succeed. */
    void changeCluster(String... arguments) {
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(Stream.concat(Stream.of("-d", directory.toString()), Stream.of(arguments))
                        .toArray(String[]::new));
        nodes = LocalCluster.open(directory);
        assertThat(exitCode).as("the exit code of %s", List.of(arguments)).isZero();
    }

    List<NodeReport> fetchReports() {
        return StatusClient.fetchStatus(directory).nodes();
    }

    /** Returns the status of the first replica on a node. */
    ReplicaReport fetchReplica(String id) {
        return waitForValue(
                id + " reports its status",
                () -> fetchReports().stream()
                        .filter(node -> node.id().equals(id))
                        .flatMap(node -> node.replicas().stream())
                        .findFirst());
    }

    String waitForLeader() {
        return waitForValue(
                "a sequencer leads",
                () -> fetchReports().stream()
                        .filter(NodeReport::leader)
                        .map(NodeReport::id)
                        .findFirst());
    }

    String readNodeLog(String id) {
        try {
            return Files.readString(getDataDirectory(id).resolveSibling("node.log"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void waitForProgress(Audit audit) {
        long expectedCount = audit.getAcknowledgedCount() + PROGRESS_RESULT_COUNT;
        waitUntil("more operations are acknowledged", () -> audit.getAcknowledgedCount() >= expectedCount);
    }

    /** Resends operation until its result is final, and requires it to be committed. */
    Result commitOperation(HexmoorClient client, LedgerOperation operation) {
        Result result = waitForValue(
                operation + " has a final result",
                () -> Optional.of(client.submit(operation).join())
                        .filter(attempt -> attempt.status().isFinal()));
        assertThat(result).matches(Result::isCommitted);
        return result;
    }

    /** Requires every promise to hold, equal state hashes, and no node to have stopped by itself. */
    AuditReport checkGuarantees(Audit audit) {
        nodes.waitUntilReady(HANG_TIMEOUT);
        waitForProgress(audit);
        AuditReport report = audit.finish();
        System.out.println(report);
        assertThat(report.listViolatedPromises()).as("%s", report).isEmpty();
        assertThat(List.of(Promise.ACKNOWLEDGED, Promise.PREFIX_READS, Promise.REPLICAS_AGREE))
                .allMatch(promise -> report.getCheckCount(promise) > 0);
        waitUntil("all replicas of a ledger have one state hash", this::hasOneHashPerLedger);
        for (String id : listNodes(_ -> true)) {
            assertThat(readNodeLog(id)).as("the log of %s", id).doesNotContain("fatal_error");
        }
        return report;
    }

    void waitUntil(String description, BooleanSupplier condition) {
        waitForValue(description, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
    }

    <T> T waitForValue(String description, Supplier<Optional<T>> findValue) {
        long deadlineNanos = System.nanoTime() + HANG_TIMEOUT.toNanos();
        Optional<T> value = findValue.get();
        for (; value.isEmpty(); value = findValue.get()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("timeout while waiting until " + description + "; the logs are in " + directory
                        + "; status=" + fetchReports());
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return value.orElseThrow();
    }

    @Override
    public void close() {
        killAllNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void killAllNodes() {
        listNodes(_ -> true).parallelStream().forEach(nodes::killNode);
    }

    private boolean hasOneHashPerLedger() {
        List<NodeReport> reports = fetchReports();
        return reports.stream().allMatch(NodeReport::up)
                && reports.stream()
                        .flatMap(node -> node.replicas().stream())
                        .collect(Collectors.groupingBy(
                                ReplicaReport::ledger,
                                Collectors.mapping(ReplicaReport::stateHash, Collectors.toSet())))
                        .values()
                        .stream()
                        .allMatch(hashes -> hashes.size() == 1);
    }

    private ClientConfig loadClientConfig() {
        try {
            return ClientConfig.load(directory.resolve("client.toml"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One command signals all nodes, so that they fail at nearly the same instant. */
    private void sendSignal(String signal, List<String> ids) {
        List<String> command = new ArrayList<>(List.of("kill", "-" + signal));
        for (String id : ids) {
            long pid = nodes.findPid(id)
                    .orElseThrow(() -> new AssertionError(id + " stopped by itself; its log:\n" + readNodeLog(id)));
            command.add(Long.toString(pid));
        }
        try {
            Process process = new ProcessBuilder("sh", "-c", String.join(" ", command)).start();
            assertThat(process.onExit().join().exitValue()).as("%s", command).isZero();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
