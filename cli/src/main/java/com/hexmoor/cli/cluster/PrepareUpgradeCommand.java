package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.migration.MigrationContext;
import com.hexmoor.migration.NodeMigration;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.rpc.handshake.LayoutStore;
import com.hexmoor.server.runtime.Archive;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the long part of a node's migration beside the earlier release. */
@Command(
        name = "prepare-upgrade",
        description = "Verify and convert a node's data while an earlier release still runs it.")
public final class PrepareUpgradeCommand implements Callable<Integer> {
    /** After a shorter pass, the node has added too little history for another. */
    private static final long MAX_LAST_PASS_NANOS = 10_000_000_000L;

    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's id in cluster.toml.")
    String nodeId;

    @Option(names = "--data-directory", required = true, paramLabel = "PATH", description = "The node's durable state.")
    Path dataDirectory;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting that the node overrides; repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--threads", paramLabel = "COUNT", description = "Replicas to convert at once (default: 1).")
    int threadCount = 1;

    @Override
    public Integer call() throws IOException {
        if (threadCount < 1) {
            throw new IllegalArgumentException("--threads=" + threadCount + " must be at least 1");
        }
        ClusterConfig stored = ClusterToml.read(new ClusterFiles(directory.getPath()).getClusterFile());
        ClusterConfig fileConfig = stored.withSettings(stored.settings().withOverrides(settings));
        ClusterValidator.validateSettings(fileConfig);
        var log = new EventLog(nodeId, Level.INFO, System.err);
        try (DataDirectory disk =
                        DataDirectory.openBesideEarlierRelease(dataDirectory, fileConfig.clusterId(), nodeId);
                ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            ClusterConfig cluster = fileConfig.withLayout(
                    Objects.requireNonNullElse(LayoutStore.readLayout(disk), fileConfig.layout()));
            Archive archive = Archives.openConfigured(cluster, directory.getPath());
            SortedMap<String, Long> positions;
            long previousNanos;
            long passNanos = Long.MAX_VALUE;
            do {
                previousNanos = passNanos;
                long startNanos = System.nanoTime();
                positions = NodeMigration.prepareNode(
                        new MigrationContext(
                                cluster,
                                cluster.getNode(nodeId),
                                disk,
                                archive,
                                Runtime.getRuntime().maxMemory(),
                                new SecureRandom().nextLong(),
                                log::log),
                        executor);
                passNanos = System.nanoTime() - startNanos;
            } while (passNanos > MAX_LAST_PASS_NANOS && passNanos < previousNanos);
            positions.forEach((code, position) ->
                    command.commandLine().getOut().println(code + " is prepared through position " + position));
        } finally {
            log.close();
        }
        return 0;
    }
}
