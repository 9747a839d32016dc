package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.migration.MigrationContext;
import com.hexmoor.migration.NodeMigration;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The files of a small cluster that crashed with undecided transfers in its checkpoints: cluster.toml, each node's data
 * directory, the archive, and the published order that they must yield.
 */
record FormatFixture(Path directory) {
    static final int UNDECIDED_COUNT = 5;
    static final Request.CreateToken SCOPED_TOKEN =
            new Request.CreateToken("reader", TokenRole.READ, List.of(new ScopeRange(1, 10, 99)));

    private static final long SEED = 1;
    private static final long TIMEOUT_NANOS = 60 * SECOND;

    /** Small enough for several log segments, history segments, id runs, sealed partitions, snapshots and checkpoint increments. */
    private static final Settings SETTINGS = new Settings(Map.of(
            "log_segment_bytes", "4096",
            "history_segment_bytes", "4096",
            "id_buffer_entries", "64",
            "checkpoint_interval_millis", "400",
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "history_local_bytes", "4096",
            "id_partition_positions", "128",
            "common_checkpoint_positions", "128"));

    static FormatFixture open(String name) {
        return new FormatFixture(Path.of(System.getProperty("hexmoor.checkout"), "testing/src/test/fixtures", name));
    }

    /** Runs the current code to write a new fixture. */
    void writeFiles() throws IOException {
        SimulationContext context = createContext(createConfig());
        var workload = new Workload(context);
        var supervisor = new Supervisor(context);
        context.getCluster().getMachines().forEach(machine -> supervisor.scheduleStart(machine, MILLISECOND));
        workload.startSetup();
        workload.getAdmin().sendRequestWithRetries(SCOPED_TOKEN, _ -> {});
        workload.submitOperations(
                workload.getAdmin(),
                LongStream.range(5000, 5200)
                        .<LedgerOperation>mapToObj(number -> new AccountOpening("USD", number, number, 7))
                        .toList());
        context.requireProgress("accounts open", TIMEOUT_NANOS, workload::isFinished, workload::describeUnfinished);
        Version4Content content = Version4Content.create(context, workload);
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(getClientFile(), content);
        content.submitOperations(context, 0);
        for (int round = 0; round < 6; round++) {
            // The last rounds change few accounts, so their checkpoints are increments.
            workload.scheduleTraffic(round < 4 ? 70 : 3, SECOND / 10);
            context.getScheduler().runFor(SECOND);
        }
        context.requireProgress("traffic finishes", TIMEOUT_NANOS, workload::isFinished, workload::describeUnfinished);
        content.submitOperations(context, 1);
        // The first statement writes the history's summary files.
        new FinalAudit(context, workload.getAdmin()).sendRequests(createStatementRequests());

        context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
        List<String> ledgers = workload.getAccounts().getLedgers();
        workload.submitOperations(
                workload.getAdmin(),
                Stream.<LedgerOperation>generate(() ->
                                workload.getGenerator().createPairTransfer(ledgers, AccountUniverse.PROBE_ACCOUNTS))
                        .limit(UNDECIDED_COUNT)
                        .toList());
        context.getScheduler().runFor(2 * SECOND);
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            machine.crash();
            try (DataDirectory target = openDataDirectory(context.getCluster().getConfig(), machine.getConfig())) {
                machine.getDisk().listPaths().forEach(path -> copyFile(path, machine.getDisk(), target));
            }
        }
        for (var object : context.getCluster().getArchive().getObjects().entrySet()) {
            Path file = getArchiveDirectory().resolve(object.getKey());
            Files.createDirectories(file.getParent());
            Files.write(file, object.getValue());
        }
        ClusterToml.write(
                directory.resolve("cluster.toml"), context.getCluster().getConfig());
        Files.writeString(getOrderFile(), formatOrder(recoverOrder()));
    }

    /** Returns a stopped cluster whose disks hold the fixture's files after their migration. */
    SimulationContext loadCluster() throws IOException {
        SimulationContext context = loadFiles();
        context.getCluster().getMachines().forEach(machine -> migrateMachine(context, machine));
        return context;
    }

    /** Runs what precedes the start of a real node. */
    static void migrateMachine(SimulationContext context, SimulatedMachine machine) {
        var events = new ArrayList<String>();
        NodeMigration.migrateNode(createMigrationContext(context, machine, events), Runnable::run);
        assertThat(events)
                .noneMatch(event -> event.startsWith("replica_rebuilding") || event.startsWith("migration_restarted"));
    }

    /** The migration adds the name and fields of each log event to events. */
    static MigrationContext createMigrationContext(
            SimulationContext context, SimulatedMachine machine, List<String> events) {
        return new MigrationContext(
                machine.getFileConfig(),
                machine.getConfig(),
                machine.getDisk(),
                context.getCluster().getArchive(),
                machine.getMemoryBytes(),
                context.getScheduler().getRandom().nextLong(),
                (_, event, fields) -> events.add(event + Arrays.toString(fields)));
    }

    /** Returns a stopped cluster whose disks hold the fixture's files. */
    SimulationContext loadFiles() throws IOException {
        ClusterConfig config = ClusterToml.read(directory.resolve("cluster.toml"));
        SimulationContext context = createContext(config);
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            Path root = directory.resolve(machine.getConfig().id());
            if (!Files.isDirectory(root)) {
                throw new IOException("the fixture lacks " + root);
            }
            // A DataDirectory would upgrade the fixture's marker file.
            Map<String, byte[]> files = readFiles(root);
            if (!Files.exists(root.resolve("hexmoor.v4." + config.clusterId() + "."
                    + machine.getConfig().id() + ".lock"))) {
                files.put(DataDirectory.MIGRATION_MARKER, new byte[0]);
            }
            files.forEach((path, bytes) -> {
                try (DiskFile target = machine.getDisk().open(path)) {
                    target.write(0, bytes, 0, bytes.length);
                    target.sync();
                }
                machine.getDisk().syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
            });
        }
        // Version 1 had no archive.
        if (Files.isDirectory(getArchiveDirectory())) {
            context.getCluster().getArchive().getObjects().putAll(readFiles(getArchiveDirectory()));
        }
        return context;
    }

    /** Restores a new cluster from the fixture's archive alone, and returns its published order. */
    List<LogEntry> restoreOrder() throws IOException {
        SimulatedArchive source = loadFiles().getCluster().getArchive();
        Backup backup = LegacyArchive.convert(
                source, new SimulatedArchive(new SplittableRandom(SEED)), ItemMapper::mapSerially);
        SimulatedCluster cluster =
                SimulatedRestores.createCluster(SEED, backup, SimulatedRestores.createOptions(false));
        // The restored cluster must need nothing more from the old archive.
        source.setFailureProbability(1);
        return startAndReadOrder(
                new SimulationContext(cluster, Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(SEED))));
    }

    Set<String> listPaths() throws IOException {
        return readFiles(directory).keySet();
    }

    private Path getArchiveDirectory() {
        return directory.resolve("archive");
    }

    /** Returns the files below root, except locks, by relative path. */
    private static Map<String, byte[]> readFiles(Path root) throws IOException {
        Map<String, byte[]> contents = new TreeMap<>();
        try (Stream<Path> files = Files.find(root, Integer.MAX_VALUE, (_, file) -> file.isRegularFile())) {
            for (Path file :
                    files.filter(path -> !path.toString().endsWith(".lock")).toList()) {
                contents.put(root.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
        return contents;
    }

    Version4Content readVersion4Content() throws IOException {
        return new ObjectMapper().readValue(getClientFile(), Version4Content.class);
    }

    private File getClientFile() {
        return directory.resolve("client-values.json").toFile();
    }

    Path getOrderFile() {
        return directory.resolve("published-order.jsonl");
    }

    /** Starts a cluster on the fixture's files, and returns its published order. */
    List<LogEntry> recoverOrder() throws IOException {
        return startAndReadOrder(loadCluster());
    }

    static List<LogEntry> startAndReadOrder(SimulationContext context) {
        new Supervisor(context).restoreAll();
        var audit = new FinalAudit(context, new Workload(context).getAdmin());
        audit.waitForAgreement();
        return audit.readLog();
    }

    /** Returns the text that {@code log export} prints. */
    static String formatOrder(List<LogEntry> entries) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new JsonOutput(bytes)) {
            for (LogEntry entry : entries) {
                out.writeLogEntry(entry);
                out.writeNewline();
            }
        }
        return bytes.toString(StandardCharsets.UTF_8);
    }

    static List<Request> createStatementRequests() {
        return AccountUniverse.PROBE_ACCOUNTS.stream()
                .<Request>map(
                        account -> new Request.ReadStatement(Request.LATEST, 0, account, 0, Long.MAX_VALUE, "", 1000))
                .toList();
    }

    private DataDirectory openDataDirectory(ClusterConfig config, NodeConfig node) throws IOException {
        return new DataDirectory(directory.resolve(node.id()), config.clusterId(), node.id(), _ -> {});
    }

    private static ClusterConfig createConfig() {
        ClusterConfig config = new Topology(List.of("USD", "EUR"), 2, 1, 2)
                .createCluster(new UUID(0, 1), TokenSecrets.hashSecret(ClusterGenerator.ADMIN_TOKEN), SETTINGS);
        return config.withNodes(config.nodes().stream()
                .map(node -> node.withAddress(node.id() + ".example.net", 7400))
                .toList());
    }

    private static SimulationContext createContext(ClusterConfig config) {
        return new SimulationContext(
                new SimulatedCluster(SEED, config), Scenario.NO_FAULTS, new RandomChoices(new SplittableRandom(SEED)));
    }

    private static void copyFile(String path, Disk source, Disk target) {
        try (DiskFile from = source.open(path);
                DiskFile to = target.open(path)) {
            var bytes = new byte[Math.toIntExact(from.getSize())];
            to.write(0, bytes, 0, from.read(0, bytes, 0, bytes.length));
        }
    }
}
