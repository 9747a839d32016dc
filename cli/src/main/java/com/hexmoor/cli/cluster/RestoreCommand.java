package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.Arguments;
import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.HistoryCopy;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.backup.RestoreLimit;
import com.hexmoor.server.backup.RestorePoint;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.tls.CertificateAuthority;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.RestoreOrigin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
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
        description =
                "Create a new cluster at the last complete position of an archive, or an earlier one, and print that position.")
public final class RestoreCommand implements Callable<Integer> {
    private static final int TAIL_BYTES = 1 << 20;
    private static final int MAX_PRINTED_KEY_COUNT = 100;
    private static final ItemMapper COPY_MAPPER = new ConcurrentMapper(32);

    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--from", paramLabel = "ARCHIVE_URL", description = "The archive_url of the old cluster.")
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

    @Option(
            names = "--take-over",
            description = "Stop the old cluster for good, even if it is running or the new one has another store.")
    boolean takesOver;

    @Option(
            names = "--keep-tokens",
            description =
                    "Keep the archived tokens valid, even if one may have been revoked before the restored position.")
    boolean keepsTokens;

    @Option(names = "--position", paramLabel = "P", description = "Restore the operations through this position.")
    @Nullable
    Long position;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "Restore the operations at or before this RFC 3339 time, or the start of this UTC date.")
    @Nullable
    String time;

    @Option(
            names = "--keep-authority",
            description = "Keep the old ca.pem valid for members. Copy it and ca-key.pem to the new directory first.")
    boolean keepsAuthority;

    /** The store of the new cluster, and whether that leaves the old one unfenced. An empty url is the local default. */
    private record Destination(String url, boolean isRehearsal) {}

    @Override
    public Integer call() throws IOException {
        boolean describesCluster = !sourceUrl.isEmpty()
                || sourceId != null
                || hostsFile != null
                || !overrides.isEmpty()
                || defersCopy
                || takesOver
                || keepsTokens
                || position != null
                || time != null
                || keepsAuthority;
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
        Function<String, Archive> openStore = url -> Archives.openCluster(url, cluster.clusterId());
        RestoreOrigin origin = Backup.readHead(target, openStore).manifest().getOrigin();
        if (origin.getClusterId().isEmpty()) {
            throw new IllegalArgumentException("the archive of " + directory.getPath() + " has no record of a restore");
        }
        String sourceUrls = origin.getPendingSourcesList().stream()
                .map(RestoreOrigin.Source::getUrl)
                .distinct()
                .collect(Collectors.joining(" and "));
        String resumeCommand = "hexmoor restore --resume -d " + directory.getPath();
        if (defersCopy) {
            printProgress("the new cluster needs " + sourceUrls + " until " + resumeCommand + " has succeeded");
            return 0;
        }
        if (!sourceUrls.isEmpty()) {
            printProgress("copying the older history, while the cluster can already run; keep " + sourceUrls
                    + " until this ends, and run " + resumeCommand + " if it fails");
            reportLostObjects(HistoryCopy.copyInheritedObjects(target, openStore, COPY_MAPPER), sourceUrls);
            HistoryCopy.recordCompletion(target);
        }
        printProgress("the new cluster no longer needs the old cluster's objects"
                + (sourceUrls.isEmpty() ? "" : " in " + sourceUrls));
        if (RestoreOrigins.hasFencedSource(origin)) {
            printProgress(
                    "delete only " + origin.getClusterId() + "/ledgers/ there while a disk of the old cluster exists,"
                            + " because the other objects hold its fence");
        }
        return 0;
    }

    /** Apart from the trees and the summaries of the ids, it copies nothing that grows with the history. */
    private void createCluster() throws IOException {
        RestoreLimit limit = parseLimit();
        ArchivedCluster source = new ArchivedClusters(sourceUrl).selectCluster(sourceId, this::printProgress);
        ClusterConfig old = source.readConfiguration();
        checkOverrides(old);
        if (source.store().getStoreState() == Archive.StoreState.PROVISIONAL) {
            printProgress("warning: the old cluster wrote this archive after its directory had disappeared;"
                    + " a volume that is not mounted may hold a later position");
        }
        var files =
                new ClusterFiles(Files.createDirectories(directory.getPath()).toRealPath());
        CertificateAuthority authority = keepsAuthority ? openOldAuthority(files) : null;
        // The initializer writes cluster.toml last, so an interrupted restore leaves no cluster that could start.
        ClusterConfig cluster = ClusterInitializer.initialize(files, authority, (randomId, tokenHash) -> {
            // The low half of a cluster's id salts the hashes in its id index.
            var id = new UUID(randomId.getMostSignificantBits(), old.clusterId().getLeastSignificantBits());
            try (var scratch = new RestoreScratch(files.directory())) {
                return writeArchive(source, limit, old, files, id, tokenHash, scratch);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        command.commandLine()
                .getOut()
                .println("restored at position " + cluster.settings().get(SettingKeys.RESTORED_POSITION));
        command.commandLine().getOut().flush();
        printProgress("wrote " + directory.getPath()
                + (hostsFile == null && isOnOneMachine(cluster.nodes())
                        ? "; start it with hexmoor cluster start"
                        : "; give each host cluster.toml, ca.pem and its own keys/ID.pem"));
    }

    private static CertificateAuthority openOldAuthority(ClusterFiles files) {
        if (!Files.exists(files.getAuthorityCertificateFile()) || !Files.exists(files.getAuthorityKeyFile())) {
            throw new IllegalArgumentException("--keep-authority needs the old cluster's ca.pem and ca-key.pem in "
                    + files.directory() + ", because the archive has neither");
        }
        return CertificateAuthority.open(files, files.getAuthorityKeyFile());
    }

    private RestoreLimit parseLimit() {
        if (position != null && (time != null || position < 1)) {
            throw new ParameterException(command.commandLine(), "--position must be at least 1, and excludes --at");
        }
        return new RestoreLimit(
                Objects.requireNonNullElse(position, Long.MAX_VALUE),
                time == null ? Long.MAX_VALUE : Arguments.parseTime(time).toEpochMilli());
    }

    /** Writes the new cluster's archive, and returns its configuration. Every check that can fail precedes the fence. */
    private ClusterConfig writeArchive(
            ArchivedCluster source,
            RestoreLimit limit,
            ClusterConfig old,
            ClusterFiles files,
            UUID id,
            String tokenHash,
            RestoreScratch scratch)
            throws IOException {
        var fence = new SourceFence(source, sourceId != null, old, this::printProgress);
        List<NodeConfig> draftNodes = hostsFile == null ? old.findActiveNodes() : planNodes(hostsFile, old.ledgers());
        Destination destination = selectDestination(fence, isOnOneMachine(draftNodes));
        if (keepsAuthority && destination.isRehearsal) {
            throw new IllegalArgumentException(
                    "--keep-authority needs the old cluster fenced, because a client with the old"
                            + " ca.pem and token could pay in both; give --take-over, or rehearse without --keep-authority");
        }
        Settings settings = createSettings(old, destination, files);
        var draft = new ClusterConfig(id, old.ledgers(), old.nodes(), tokenHash, settings);
        Path missingDirectory = Archives.prepareStore(draft, files.directory());
        if (missingDirectory != null) {
            throw new IllegalArgumentException("the new archive_url needs the writable directory "
                    + missingDirectory.getParent() + "; mount its volume, or create that directory");
        }
        Archive target = openTarget(draft, files);
        printProgress("copying the latest state of the ledgers to the new cluster's archive, "
                + settings.get(SettingKeys.ARCHIVE_URL));
        var options = new Restore.Options(
                acceptsDataLoss, keepsTokens, limit, TAIL_BYTES, COPY_MAPPER, scratch.createSpace());
        RestorePoint point = Restore.copyStartObjects(readBackup(source, scratch), target, options);
        ClusterConfig cluster = createConfiguration(draft, point, files);
        if (hostsFile != null
                || overrides.containsKey("heap_mebibytes")
                || overrides.containsKey("id_memory_percent")) {
            checkHeaps(cluster, point, target);
        }
        if (!destination.isRehearsal) {
            long endPosition = fence.stopSource(id, takesOver, COPY_MAPPER);
            // This precedes the last copy, so that the copy has every upload that is counted here.
            boolean hasAllUploads = point.position() >= endPosition
                    || Restore.findReachablePosition(source.readBackup(), COPY_MAPPER) >= endPosition;
            if (hasAdvanced(source, point)) {
                point = Restore.copyStartObjects(readBackup(source, scratch), target, options);
                cluster = createConfiguration(draft, point, files);
            }
            if (point.position() < endPosition && limit.equals(RestoreLimit.LATEST) && !acceptsDataLoss) {
                point.notes().forEach(this::printProgress);
                String advice = hasAllUploads
                        ? "all of its uploads have arrived, so another attempt gives the same position; keep its disks and"
                                + " its archive, which have the later operations, and give --accept-data-loss to restore without them"
                        : "keep its replicas running and try again with --take-over, or also give --accept-data-loss";
                throw new IllegalArgumentException("the old cluster has stopped at position " + endPosition
                        + ", but its archive is complete only through position " + point.position()
                        + "; " + advice);
            }
        }
        point.publishInitialManifest(target, cluster, formatAbsoluteUrl(sourceUrl), destination.isRehearsal);
        point.notes().forEach(this::printProgress);
        RestoreOrigins.listUnfencedIds(point.source().getOrigin())
                .forEach(unfencedId ->
                        printProgress("warning: the old cluster is a rehearsal, so the new one is too: cluster "
                                + unfencedId + " can still commit"));
        printProgress("the last restored operation has the time " + Instant.ofEpochMilli(point.timeMillis()));
        if (!destination.isRehearsal) {
            printProgress(
                    "before members connect, repeat the account updates, voids, token revocations and approval key"
                            + " rotations that followed this position; the archive does not list them");
        }
        return cluster;
    }

    /** The converted trees can pass the restored position, so in the new store they would be evidence of a rollback. */
    private Backup readBackup(ArchivedCluster source, RestoreScratch scratch) throws IOException {
        if (!source.needsMigration()) {
            return source.readBackup();
        }
        printProgress("the archive is of an earlier release, so its whole history is verified and copied first");
        return LegacyArchive.convert(source.store(), scratch.createStore(), COPY_MAPPER);
    }

    private static boolean hasAdvanced(ArchivedCluster source, RestorePoint point) {
        return !source.needsMigration() && Restore.hasAdvanced(source.readBackup(), point, COPY_MAPPER);
    }

    /** Without an option, only a cluster on one machine replaces another, and only one that has certainly stopped. */
    private Destination selectDestination(SourceFence fence, boolean isOnOneMachine) {
        String explicitUrl = overrides.get("archive_url");
        boolean hasLocalDefault = isOnOneMachine && ArchiveUrl.parse(sourceUrl) instanceof ArchiveUrl.Directory;
        String url = Objects.requireNonNullElse(explicitUrl, hasLocalDefault ? "" : formatAbsoluteUrl(sourceUrl));
        if (takesOver) {
            return new Destination(url, false);
        }
        boolean hasOtherStore = explicitUrl != null && !isSourceStore(explicitUrl);
        String cause;
        if (hasOtherStore) {
            cause = "archive_url names another store";
        } else if (explicitUrl == null && !isOnOneMachine) {
            cause = "the old cluster may still be in use";
        } else {
            cause = fence.findActivity();
        }
        if (cause == null) {
            return new Destination(url, false);
        }
        if (!hasOtherStore && (explicitUrl != null || !isOnOneMachine)) {
            throw new IllegalArgumentException(
                    cause + "; give --set archive_url=SPARE_URL to rehearse, or --take-over to stop it for good");
        }
        printProgress(
                "this is a rehearsal, because " + cause + "; a restore with --take-over would stop the old cluster");
        return new Destination(hasOtherStore ? url : "", true);
    }

    private boolean isSourceStore(String url) {
        if (ArchiveUrl.parse(url) instanceof ArchiveUrl.Directory target
                && ArchiveUrl.parse(sourceUrl) instanceof ArchiveUrl.Directory source) {
            try {
                return Files.isSameFile(directory.getPath().resolve(target.path()), Path.of(source.path()));
            } catch (IOException missingTarget) {
                return false;
            }
        }
        return ArchiveUrl.parse(url).equals(ArchiveUrl.parse(sourceUrl));
    }

    private ClusterConfig createConfiguration(ClusterConfig draft, RestorePoint point, ClusterFiles files) {
        List<String> ledgers =
                point.trees().stream().map(LedgerTree::getLedgerCode).toList();
        List<NodeConfig> nodes = hostsFile == null ? point.listSettledNodes() : planNodes(hostsFile, ledgers);
        var cluster = new ClusterConfig(
                draft.clusterId(),
                ledgers,
                hostsFile == null && isOnOneMachine(nodes) ? LocalCluster.assignFreePorts(nodes, files) : nodes,
                draft.adminTokenHash(),
                draft.settings().withOverrides(Map.of("restored_position", Long.toString(point.position()))));
        ClusterValidator.validate(cluster);
        return cluster;
    }

    private List<NodeConfig> planNodes(Path hosts, List<String> ledgers) {
        try {
            return HostPlanner.planNodes(HostsFile.read(hosts), ledgers, basePort);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private static boolean isOnOneMachine(List<NodeConfig> nodes) {
        return nodes.stream().allMatch(NodeConfig::isLoopback);
    }

    private void checkOverrides(ClusterConfig old) {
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
        if (Objects.equals(overrides.get("archive_url"), "")) {
            throw new IllegalArgumentException("a restored cluster needs an archive_url");
        }
    }

    private Settings createSettings(ClusterConfig old, Destination destination, ClusterFiles files) throws IOException {
        Map<String, String> values = new TreeMap<>(old.settings().values());
        values.keySet().removeAll(Set.of("trusted_sequencers", "archive_url"));
        if (hostsFile != null) {
            values.putAll(HostsFile.deriveSettings(HostsFile.read(hostsFile)));
        }
        values.putAll(overrides);
        values.put("hash_secret", old.getHashSecret());
        if (!destination.url.isEmpty()) {
            values.put("archive_url", destination.url);
        }
        Settings settings = LocalCluster.addDefaultArchive(files, new Settings(values));
        // With --hosts, each node can have a cluster directory of its own.
        return hostsFile == null || !destination.url.isEmpty()
                ? settings
                : settings.withOverrides(Map.of(
                        "archive_url",
                        new ArchiveUrl.Directory(
                                        files.directory().resolve("archive").toString())
                                .formatAbsoluteUrl()));
    }

    private void reportLostObjects(List<String> lostKeys, String sourceUrls) {
        if (lostKeys.isEmpty()) {
            return;
        }
        int omittedCount = lostKeys.size() - MAX_PRINTED_KEY_COUNT;
        String loss =
                "the objects " + lostKeys.stream().limit(MAX_PRINTED_KEY_COUNT).toList()
                        + (omittedCount > 0 ? " and " + omittedCount + " more" : "") + " of " + sourceUrls
                        + " are missing or damaged";
        if (!acceptsDataLoss) {
            throw new IllegalArgumentException(
                    loss + "; recover them and run restore --resume, or give it --accept-data-loss");
        }
        printProgress(loss + ", so retries and queries that need them will fail");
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

    private static String formatAbsoluteUrl(String url) {
        return ArchiveUrl.parse(url) instanceof ArchiveUrl.Directory store ? store.formatAbsoluteUrl() : url;
    }

    /** Throws if a node's accounts do not fit heap_mebibytes. Without that setting, only each machine knows its heap. */
    private static void checkHeaps(ClusterConfig cluster, RestorePoint point, Archive target) {
        long heapMebibytes = cluster.settings().getLong(SettingKeys.HEAP_MEBIBYTES, 0);
        if (heapMebibytes == 0) {
            return;
        }
        List<Long> accountCounts = COPY_MAPPER.mapItems(
                cluster.ledgers(), code -> point.countAccounts(cluster.ledgers().indexOf(code), target));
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
}
