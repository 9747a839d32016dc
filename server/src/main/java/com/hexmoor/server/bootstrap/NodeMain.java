package com.hexmoor.server.bootstrap;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.cluster.RemovedNodeException;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.process.ClassArchive;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.HeapPrefaulter;
import com.hexmoor.server.process.Signals;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.process.disk.SyncFailure;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SettingConflictException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs one node as this process, until a signal or a fatal error ends it. */
public final class NodeMain {
    /** The system property that marks a JVM whose options were chosen for the layout that its predecessor returned. */
    public static final String RELAUNCHED_PROPERTY = "hexmoor.relaunched";

    /** The last event that a process logs before it is replaced. */
    public static final String RELAUNCH_EVENT = "node_relaunching";

    /** The exit code after a broken invariant or a failed write, which a restart may cure. */
    private static final int FATAL_ERROR_EXIT_CODE = 70;

    /** The JVM also exits with this code if it cannot start, for example while memory is short. */
    private static final int START_FAILURE_EXIT_CODE = 1;

    // deploy/hexmoor@.service does not restart a node after these exit codes.
    private static final int SYNC_FAILURE_EXIT_CODE = 74;
    private static final int CONFIGURATION_ERROR_EXIT_CODE = 78;

    private static final long SHUTDOWN_TIMEOUT_SECONDS = 15;

    /** Lets the I/O threads send the node's last messages. */
    private static final long SHUTDOWN_FLUSH_NANOS = 50_000_000;

    /** Its first warning, such as about a link to a paused peer, would load the formatter on an I/O thread. */
    private static final java.util.logging.Logger NETTY_LOGGER = java.util.logging.Logger.getLogger("io.netty");

    private NodeMain() {}

    /** Runs a node whose data needs no migration; see {@link #runOrExit}. It exits if the node needs another process. */
    public static void main(String[] arguments) throws InterruptedException {
        runOrExit(arguments, _ -> {});
        System.exit(FATAL_ERROR_EXIT_CODE);
    }

    /** Like {@link #run}, with the arguments DIRECTORY ID DATA_DIRECTORY [NAME=VALUE]... */
    public static ClusterConfig runOrExit(String[] arguments, Consumer<NodeRuntime> migration)
            throws InterruptedException {
        try {
            Map<String, String> overrides = Arrays.stream(arguments, 3, arguments.length)
                    .map(setting -> setting.split("=", 2))
                    .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
            return run(
                    new ClusterFiles(Path.of(arguments[0])), arguments[1], Path.of(arguments[2]), overrides, migration);
        } catch (IOException | RuntimeException e) {
            System.err.println("hexmoor: "
                    + (e instanceof IllegalArgumentException || e instanceof IllegalStateException
                            ? e.getMessage()
                            : e));
            System.exit(getStartExitCode(e));
            throw new AssertionError(e);
        }
    }

    /** Returns the exit code of a node that failure has kept from starting. Unless only an operator can cure that, it allows a restart. */
    public static int getStartExitCode(Throwable failure) {
        return switch (failure) {
            case UncheckedIOException wrapper -> getStartExitCode(Objects.requireNonNull(wrapper.getCause()));
            case IllegalArgumentException _, NoSuchFileException _, AccessDeniedException _ ->
                CONFIGURATION_ERROR_EXIT_CODE;
            default -> START_FAILURE_EXIT_CODE;
        };
    }

    /**
     * Throws if the node cannot start. It returns only if the layout has changed the node's role, with that configuration; the
     * caller must then replace this process. migration runs before any port is bound.
     */
    public static ClusterConfig run(
            ClusterFiles files,
            String nodeId,
            Path dataDirectory,
            Map<String, String> overrides,
            Consumer<NodeRuntime> migration)
            throws IOException, InterruptedException {
        Signals.ignoreReloadSignals();
        // The DNS cache is limited to 1 s, because by default the JVM remembers a replaced machine's old address for 30
        // s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        NETTY_LOGGER.setLevel(java.util.logging.Level.SEVERE);
        System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
        System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
        ClusterConfig stored = ClusterToml.read(files.getClusterFile());
        ClusterConfig cluster = stored.withSettings(stored.settings().withOverrides(overrides));
        ClusterValidator.validateSettings(cluster);
        String level = cluster.settings().get(SettingKeys.LOG_LEVEL);
        var log = new EventLog(nodeId, Level.valueOf(level.toUpperCase(Locale.ROOT)), System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(log, failure));
        HeapPrefaulter.startIfEnabled();
        Runnable writeClassArchive = ClassArchive.createWriteTask(log);
        NodeProcess process;
        try {
            process = new NodeProcess(
                    files, cluster, cluster.getNode(nodeId), dataDirectory, log, failure -> halt(log, failure));
        } catch (RemovedNodeException removal) {
            // A removed node exits with 0, because a supervisor would restart the node after any other exit code.
            log.log(Level.INFO, "node_removed");
            log.close();
            System.exit(0);
            throw removal;
        }
        // The launcher chose this JVM's options by cluster.toml, which may still list the node as a spare.
        if (process.getSelf().role() != cluster.getNode(nodeId).role() && !Boolean.getBoolean(RELAUNCHED_PROPERTY)) {
            return closeForRelaunch(process, log);
        }
        try {
            migration.accept(process);
        } catch (RuntimeException failure) {
            log.close();
            throw failure;
        }
        if (process.getDisk().exists(DataDirectory.MIGRATION_MARKER)) {
            throw new IllegalArgumentException(
                    "data directory " + dataDirectory + " needs a migration; use hexmoor node");
        }
        process.start(NodeFactory::createNode);
        var shutdownHook = new Thread(
                () -> {
                    shutDown(process, files, log);
                    Runtime.getRuntime().halt(0);
                },
                "shutdown");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        Thread.ofPlatform().name("warm-up").daemon().start(() -> NodeWarmUp.prepareNode(process, writeClassArchive));
        CompletableFuture.anyOf(process.getRemoval(), process.getRoleChange()).join();
        if (process.getRemoval().isDone()) {
            log.log(Level.INFO, "node_removed");
            System.exit(0);
        }
        log.log(
                Level.INFO,
                "role_changed",
                "role",
                process.getCluster()
                        .layout()
                        .getRunningRole(process.getSelf().index())
                        .getName());
        stopNode(process, log);
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // A signal has arrived meanwhile, so the process must end instead.
            shutdownHook.join();
        }
        return closeForRelaunch(process, log);
    }

    private static ClusterConfig closeForRelaunch(NodeProcess process, EventLog log) {
        log.log(Level.WARNING, RELAUNCH_EVENT);
        log.close();
        return process.getCluster();
    }

    private static void shutDown(NodeProcess process, ClusterFiles files, EventLog log) {
        log.log(Level.INFO, "node_stopping");
        if (!process.getRemoval().isDone() && !Files.exists(files.getStopMarkerFile())) {
            process.leaveLoadBalancers().join();
        }
        stopNode(process, log);
        log.close();
    }

    private static void stopNode(NodeProcess process, EventLog log) {
        boolean isGraceful = process.shutDown()
                .completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        LockSupport.parkNanos(SHUTDOWN_FLUSH_NANOS);
        log.log(Level.INFO, "node_stopped", "graceful", isGraceful);
    }

    /** Stops at once and without shutdown hooks, because the node's state can no longer be trusted. */
    private static void halt(EventLog log, Throwable failure) {
        try {
            reportFailure(log, failure);
        } finally {
            Runtime.getRuntime()
                    .halt(
                            switch (failure) {
                                case SettingConflictException _ -> CONFIGURATION_ERROR_EXIT_CODE;
                                case SyncFailure _ -> SYNC_FAILURE_EXIT_CODE;
                                default -> FATAL_ERROR_EXIT_CODE;
                            });
        }
    }

    /** Writes only through log, and closes it, because standard error may block forever. */
    static void reportFailure(EventLog log, Throwable failure) {
        if (failure instanceof SettingConflictException) {
            log.writeLine("hexmoor: " + failure.getMessage());
        } else {
            var stackTrace = new StringWriter();
            failure.printStackTrace(new PrintWriter(stackTrace));
            log.log(
                    Level.ERROR,
                    "fatal_error",
                    "cause",
                    failure,
                    "thread",
                    Thread.currentThread().getName(),
                    "stack_trace",
                    stackTrace);
            log.writeLine("hexmoor: stopped by a fatal error: " + failure);
        }
        log.close();
    }
}
