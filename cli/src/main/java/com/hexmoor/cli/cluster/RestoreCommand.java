package com.hexmoor.cli.cluster;

import com.hexmoor.cli.ClusterDirectory;
import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.backup.LostHistoryException;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.archive.ArchivedState;
import com.hexmoor.server.sequencer.archive.RestoredState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Creates a cluster from the archive of a lost one. */
@Command(
        name = "restore",
        description = "Create a new cluster at the last complete position of an archive, and print that position.")
public final class RestoreCommand implements Callable<Integer> {
    private static final int RECORD_PIECE_BYTES = 1 << 20;
    private static final int MAX_PRINTED_KEY_COUNT = 100;
    private static final int CONCURRENT_COPY_COUNT = 32;

    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(
            names = "--from",
            paramLabel = "ARCHIVE_URL",
            description = "The archive_url of the old cluster, whose objects are only read.")
    String sourceUrl = "";

    @Option(names = "--cluster", paramLabel = "ID", description = "The old cluster's id, if the archive holds several.")
    @Nullable
    UUID sourceId;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description = "New machines, as for init (default: those of the old cluster).")
    @Nullable
    Path hostsFile;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "With --hosts, the first port on each host (default: 7400).")
    int basePort = 7400;

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "Override a setting of the old cluster, such as archive_url; repeatable.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--defer-copy",
            description =
                    "Exit once the new cluster can start. It needs the old archive until restore --resume has succeeded.")
    boolean defersCopy;

    @Option(
            names = "--resume",
            description = "Finish the deferred or interrupted copy of the old history, in place of --from.")
    boolean resumesCopy;

    @Option(
            names = "--accept-data-loss",
            description =
                    "Restore an older position if missing or damaged objects hide the latest one, and continue without lost id files and damaged segments.")
    boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException {
        boolean describesCluster =
                !sourceUrl.isEmpty() || sourceId != null || hostsFile != null || !overrides.isEmpty() || defersCopy;
        if (resumesCopy ? describesCluster : sourceUrl.isEmpty()) {
            throw new ParameterException(
                    command.commandLine(),
                    "give either --from ARCHIVE_URL, or --resume with no option but -d and --accept-data-loss");
        }
        if (!resumesCopy) {
            createCluster();
        }
        var files = new ClusterFiles(directory.getPath());
        ClusterConfig cluster = ClusterToml.read(files.getClusterFile());
        Archive target = openTarget(cluster, files);
        RestoreSource source = RestoreSource.read(target);
        if (source == null) {
            throw new IllegalArgumentException("the archive of " + directory.getPath() + " has no record of a restore: "
                    + RestoreSource.KEY + " is missing or damaged");
        }
        if (!resumesCopy || !ArchivedState.isPresent(target)) {
            RestoredState.writeInitialBackup(target, cluster);
        }
        String resumeCommand = "hexmoor restore --resume -d " + directory.getPath();
        if (defersCopy) {
            printProgress("the new cluster needs " + source.url() + " until " + resumeCommand + " has succeeded");
            return 0;
        }
        if (!source.isCopied()) {
            printProgress("copying the older history, while the cluster can already run; keep " + source.url()
                    + " until this ends, and run " + resumeCommand + " if it fails");
            copyInheritedObjects(source, target);
        }
        printProgress("the new cluster no longer needs the old cluster's objects in " + source.url());
        return 0;
    }

    private void copyInheritedObjects(RestoreSource source, Archive target) {
        Archive old = Archives.openCluster(source.url(), source.clusterId());
        Set<String> lostKeys = source.listKeys(old)
                .gather(Gatherers.mapConcurrent(
                        CONCURRENT_COPY_COUNT,
                        key -> RestoreSource.copyObject(key, source.findLedger(key), old, target)
                                ? List.<String>of()
                                : List.of(key)))
                .flatMap(List::stream)
                .collect(Collectors.toCollection(TreeSet::new));
        // A deleted or unmounted archive would seem to have nothing left to copy.
        if (!ArchivedState.isPresent(old)) {
            throw new IllegalArgumentException(
                    "the archive " + source.url() + " no longer holds cluster " + source.clusterId());
        }
        // A rebuild needs the partition's summaries in target, also unlisted ones.
        List<String> missingKeys = ClusterBackup.copyUnlistedObjects(source, old, target);
        lostKeys.removeIf(key -> ClusterBackup.recoverIdFile(key, source, old, target));
        missingKeys.stream().filter(key -> !key.endsWith("/")).forEach(lostKeys::add);
        if (!lostKeys.isEmpty()) {
            String loss = "the objects "
                    + lostKeys.stream().limit(MAX_PRINTED_KEY_COUNT).toList()
                    + (lostKeys.size() > MAX_PRINTED_KEY_COUNT
                            ? " and " + (lostKeys.size() - MAX_PRINTED_KEY_COUNT) + " more"
                            : "")
                    + " of " + source.url() + " are missing or damaged";
            if (!acceptsDataLoss) {
                throw new IllegalArgumentException(
                        loss + "; recover them and run restore --resume, or give it --accept-data-loss");
            }
            printProgress(loss + ", so retries and queries that need them will fail");
        }
        reportUnverifiedIds(
                missingKeys.stream().filter(key -> key.endsWith("/")).toList(), source);
        source.completeCopy(target);
    }

    private void reportUnverifiedIds(List<String> idDirectories, RestoreSource source) {
        if (idDirectories.isEmpty()) {
            return;
        }
        String cause = "the copy of " + idDirectories
                + " cannot be verified, because no snapshot in the new archive lists every inherited id file";
        if (!acceptsDataLoss) {
            throw new IllegalArgumentException(
                    cause + "; keep " + source.url()
                            + ", and run restore --resume after the cluster has uploaded a later snapshot, or, if archive_url has"
                            + " changed, after copying ledgers/*/restore/ from the previous store; or give it --accept-data-loss");
        }
        printProgress(cause + ", so retries that need a missing one will fail");
    }

    private static <T, R> List<R> mapConcurrently(List<T> items, Function<T, R> function) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_COPY_COUNT, function))
                .toList();
    }

    private static Archive openTarget(ClusterConfig cluster, ClusterFiles files) {
        Archive target = Archives.openAsOperator(cluster, files.directory());
        if (target == null) {
            throw new IllegalArgumentException("a restored cluster needs an archive_url");
        }
        return target;
    }

    private void printProgress(String text) {
        command.commandLine().getErr().println(text);
        command.commandLine().getErr().flush();
    }

    private String getAbsoluteSourceUrl() {
        return ArchiveUrl.parse(sourceUrl) instanceof ArchiveUrl.Directory source
                ? source.formatAbsoluteUrl()
                : sourceUrl;
    }

    /** Damage inside a segment shows only when its records are copied, so each such loss starts an attempt at an earlier position. */
    private void createCluster() throws IOException {
        var knownLosses = new ArrayList<LostHistoryException>();
        while (true) {
            try {
                attemptRestore(knownLosses);
                return;
            } catch (LostHistoryException loss) {
                if (knownLosses.stream().anyMatch(loss::isSameLoss)) {
                    throw loss;
                }
                knownLosses.add(loss);
            }
        }
    }

    /** Takes a time that does not depend on the length of the history. */
    private void attemptRestore(List<LostHistoryException> knownLosses) throws IOException {
        UUID oldId = new ArchivedClusters(sourceUrl).selectCluster(sourceId, this::printProgress);
        Archive source = Archives.openCluster(sourceUrl, oldId);
        if (source.getStoreState() == Archive.StoreState.PROVISIONAL) {
            printProgress("warning: the old cluster wrote this archive after its directory had disappeared;"
                    + " a volume that is not mounted may hold a later position");
        }
        var backup = new ClusterBackup(source, RestoreCommand::mapConcurrently, knownLosses);
        reportLoss(backup);
        ClusterConfig old = ClusterToml.parseUnvalidated(backup.getConfiguration(), ArchivedState.KEY);
        List<String> ledgers = old.ledgers().subList(0, backup.getLedgerCount());
        long position = backup.getPosition();
        List<NodeConfig> nodes = hostsFile == null
                ? listSettledNodes(old, ledgers.size())
                : HostPlanner.planNodes(HostsFile.read(hostsFile), ledgers, basePort);
        boolean isLocal = hostsFile == null && nodes.stream().allMatch(NodeConfig::isLoopback);
        var files =
                new ClusterFiles(Files.createDirectories(directory.getPath()).toRealPath());
        // The initializer writes cluster.toml last, so an interrupted restore leaves no cluster that could start.
        ClusterInitializer.initialize(files, (randomId, tokenHash) -> {
            // The low half of a cluster's id salts the hashes in its id index.
            var cluster = new ClusterConfig(
                    new UUID(randomId.getMostSignificantBits(), old.clusterId().getLeastSignificantBits()),
                    ledgers,
                    isLocal ? LocalCluster.assignFreePorts(nodes, files) : nodes,
                    tokenHash,
                    createSettings(old, position, isLocal, files));
            ClusterValidator.validate(cluster);
            Archives.prepareStore(cluster, files.directory());
            Archive target = openTarget(cluster, files);
            printProgress("copying the latest state of " + ledgers.size() + " ledgers to the new cluster's archive, "
                    + cluster.settings().getString("archive_url", ""));
            long timeMillis =
                    backup.copyImages(target, RECORD_PIECE_BYTES, getAbsoluteSourceUrl(), oldId, this::acceptLostIds);
            printProgress("the last restored operation has the time " + Instant.ofEpochMilli(timeMillis));
            if (hostsFile != null
                    || overrides.containsKey("heap_mebibytes")
                    || overrides.containsKey("id_memory_percent")) {
                checkHeaps(cluster, target);
            }
            return cluster;
        });
        command.commandLine().getOut().println("restored at position " + position);
        command.commandLine().getOut().flush();
        printProgress("wrote " + directory.getPath()
                + (isLocal
                        ? "; start it with hexmoor cluster start"
                        : "; give each host cluster.toml, ca.pem and its own keys/ID.pem"));
    }

    /** Throws if a node's accounts do not fit heap_mebibytes. Without that setting, only each machine knows its heap. */
    private static void checkHeaps(ClusterConfig cluster, Archive target) {
        long heapMebibytes = cluster.settings().getLong("heap_mebibytes", 0);
        if (heapMebibytes == 0) {
            return;
        }
        List<Long> accountCounts =
                mapConcurrently(cluster.ledgers(), code -> ClusterBackup.countRestoredAccounts(target, code));
        for (NodeConfig node : cluster.nodes()) {
            long accountCount =
                    node.ledgers().stream().mapToLong(accountCounts::get).sum();
            long minMebibytes = HeapBudget.computeMinHeapMebibytes(
                    accountCount, node.ledgers().size(), cluster.settings());
            if (heapMebibytes < minMebibytes) {
                throw new IllegalArgumentException("the " + accountCount + " accounts of node " + node.id()
                        + " need a heap of at least " + minMebibytes + " MiB, but heap_mebibytes is " + heapMebibytes
                        + "; raise it with --set, or add ledger nodes");
            }
        }
    }

    private void reportLoss(ClusterBackup backup) {
        if (!backup.listDamage().isEmpty() && !acceptsDataLoss) {
            throw new IllegalArgumentException(String.join("; ", backup.listDamage())
                    + "; recover the objects and try again, or give --accept-data-loss to restore position "
                    + backup.getPosition());
        }
        backup.listDamage().forEach(this::printProgress);
        if (!backup.listOmittedLedgers().isEmpty()) {
            printProgress(
                    "the ledgers " + backup.listOmittedLedgers() + " were added after the position, and are left out");
        }
        String shortfall = backup.describeShortfall();
        if (shortfall != null) {
            printProgress(shortfall);
        }
    }

    private boolean acceptLostIds(String key, boolean canRebuild) {
        String loss = "archive object " + key + " is missing or damaged";
        if (!acceptsDataLoss && !canRebuild) {
            throw new IllegalArgumentException(
                    loss + ", and so is older history; recover the objects and try again, or give --accept-data-loss");
        }
        printProgress(loss
                + (acceptsDataLoss
                        ? ", so retries of its ids will be refused"
                        : ", so the new cluster rebuilds it from older history"));
        return acceptsDataLoss;
    }

    /** Returns the nodes that are not removed, with new indexes, and as if no unfinished move had started. */
    private static List<NodeConfig> listSettledNodes(ClusterConfig old, int ledgerCount) {
        var nodes = new ArrayList<NodeConfig>();
        for (NodeConfig node : old.findActiveNodes()) {
            List<Integer> ledgers = node.ledgers().stream()
                    .filter(ledger -> ledger < ledgerCount && !old.layout().isMoveTarget(node.index(), ledger))
                    .toList();
            nodes.add(new NodeConfig(
                    nodes.size(),
                    node.id(),
                    node.role(),
                    node.zone(),
                    node.host(),
                    node.port(),
                    node.httpPort(),
                    node.clientPort(),
                    ledgers));
        }
        return nodes;
    }

    private Settings createSettings(ClusterConfig old, long position, boolean isLocal, ClusterFiles files) {
        Map<String, String> values = new TreeMap<>(old.settings().values());
        values.remove("trusted_sequencers");
        if (isLocal && ArchiveUrl.parse(sourceUrl) instanceof ArchiveUrl.Directory) {
            values.remove("archive_url");
        } else {
            values.put("archive_url", getAbsoluteSourceUrl());
        }
        String difference = FixedSettings.of(old.settings().withOverrides(overrides))
                .findDifference(FixedSettings.of(old.settings()));
        if (difference != null) {
            throw new IllegalArgumentException("a restore cannot set " + difference
                    + ", because the archived data was written with the old value");
        }
        if (overrides.containsKey("hash_secret")) {
            throw new IllegalArgumentException(
                    "a restore keeps hash_secret, because the archived ids are hashed with it");
        }
        values.putAll(overrides);
        values.put("hash_secret", old.getHashSecret());
        values.put("restored_position", Long.toString(position));
        return LocalCluster.addDefaultArchive(files, new Settings(values));
    }
}
