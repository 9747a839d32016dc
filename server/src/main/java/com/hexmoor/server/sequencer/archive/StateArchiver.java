package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.StateLag;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the token table and the configuration in the archive, and reads the tokens that a restored cluster starts with. It
 * never replaces the state of another log, or a later state of this one: after a loss of the disks, that is the backup.
 * The leader uploads, and a follower does while the archive falls behind.
 */
public final class StateArchiver {
    /** A copy for operators to read. */
    private static final String CONFIGURATION_KEY = "cluster/cluster.toml";

    private static final long MAX_LAG_SECONDS = 60;

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private static final int KEPT_VERSION_COUNT = 2;

    private static final String ABANDONED_CAUSE =
            "it holds another history of this cluster id, which a rollback of the disks has"
                    + " abandoned, so nothing is uploaded; set another archive_url on every node";

    /** An immutable copy of what a background task uploads. */
    private record Upload(
            StateVersion version,
            ClusterConfig cluster,
            TokenTable tokens,
            long loggedLayoutVersion,
            List<String> adminTokenHashes,
            LogLineage lineage) {
        Upload(StateVersion version, ClusterConfig cluster, SequencerState state) {
            this(
                    version,
                    cluster,
                    state.getTokens(),
                    state.getLayoutVersion(),
                    state.getAdminTokenHashes(),
                    state.getLineage());
        }

        RollbackCheck.CommandVersions getCommandVersions() {
            return new RollbackCheck.CommandVersions(tokens.getVersion(), loggedLayoutVersion);
        }
    }

    private final NodeRuntime runtime;
    private final @Nullable Archive archive;
    private final BackgroundQueue queue;
    private final long restoredPosition;
    private final RollbackCheck rollbackCheck;
    private final StateLag lag = new StateLag();
    private final AbandonedRecordScan recordScan = new AbandonedRecordScan();

    /** The objects are renewed this often, since they can be damaged or lost. A new position waits for a third of it. */
    private final long intervalNanos;

    private @Nullable SequencerState restoredState;
    private @Nullable TokenTable uploadedTokens;
    private long uploadedLayoutVersion;

    /** The committed state at a follower's previous poll, which the archive should have by the next one. */
    private @Nullable StateVersion polledVersion;

    private long nextPollNanos;
    private long nextCheckNanos;
    private long firstUploadNanos;
    private long uploadedPosition;
    private long nextPositionNanos;
    private long nextVerifyNanos;
    private long nextAttemptNanos;
    private @Nullable String failure;

    /** As of the last upload. */
    private volatile @Nullable RestoreSource restoreSource;

    private volatile boolean isRestoreSourceLost;

    /** The position of the archived state at the last read or write. */
    private volatile long archivedPosition;

    public StateArchiver(NodeRuntime runtime, RollbackCheck rollbackCheck) {
        this.rollbackCheck = rollbackCheck;
        this.runtime = runtime;
        archive = runtime.getArchive();
        intervalNanos = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS) * 1_000_000;
        queue = runtime.createBackgroundQueue("state-archive");
        restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
        if (archive != null) {
            runtime.registerMetric(
                    "hexmoor_sequencer_archive_lag_seconds",
                    "The age of the oldest position that the archived tokens and configuration do not cover.",
                    () -> lag.getLagSeconds(runtime.getNanoTime()));
        }
    }

    /** Returns the state with which an empty log starts, or null while it has not been read from the archive. */
    public @Nullable SequencerState loadInitialState() {
        if (restoredPosition == 0) {
            return new SequencerState();
        }
        if (restoredState != null) {
            return restoredState.createCopy();
        }
        if (archive == null) {
            failure = "the setting restored_position needs archive_url";
        }
        int ledgerCount = runtime.getCluster().ledgers().size();
        startTask(
                store -> RestoredState.readState(store, restoredPosition, ledgerCount), state -> restoredState = state);
        return null;
    }

    /** Reads the archived state until the rollback check has an answer. A follower does too, since it may lead next. */
    public void startCheckRead() {
        Archive store = archive;
        if (store == null || rollbackCheck.hasArchiveAnswered() || runtime.getNanoTime() < nextCheckNanos) {
            return;
        }
        nextCheckNanos = Long.MAX_VALUE;
        queue.compute(
                () -> {
                    try {
                        rollbackCheck.readHead(store, ArchiveHead::read);
                        return rollbackCheck.getStoreState() == Archive.StoreState.PERMANENT;
                    } catch (ArchiveException unavailable) {
                        // Each upload reads it again, and reports the failure.
                        return false;
                    }
                },
                isAnswered -> nextCheckNanos = isAnswered ? 0 : runtime.getNanoTime() + RETRY_INTERVAL_NANOS);
    }

    /** Delays the first upload, which would compete with the election's backlog, unless the ledger nodes need a new branch's state. */
    public void onElected(boolean startsBranch) {
        firstUploadNanos = runtime.getNanoTime() + (startsBranch ? 0 : RETRY_INTERVAL_NANOS);
        if (startsBranch) {
            nextVerifyNanos = 0;
        }
    }

    /** Uploads what has changed through the entry at entryIndex. Only a leader that has committed in its term calls it. */
    public void uploadState(SequencerState committed, long entryIndex, long nowNanos) {
        TokenTable tokens = committed.getTokens();
        long position = committed.getPosition();
        ClusterConfig cluster = runtime.getCluster();
        lag.recordPositions(position, archivedPosition, nowNanos);
        if (archive == null
                || nowNanos < firstUploadNanos
                || !isLayoutAdopted(committed)
                || (tokens.equals(uploadedTokens)
                        && (position == uploadedPosition || nowNanos < nextPositionNanos)
                        && cluster.layout().version() == uploadedLayoutVersion
                        && nowNanos < nextVerifyNanos)) {
            return;
        }
        var version = new StateVersion(committed, entryIndex);
        var upload = new Upload(version, cluster, committed);
        startTask(
                store -> {
                    uploadAsLeader(store, upload);
                    return tokens;
                },
                uploaded -> {
                    uploadedTokens = uploaded;
                    uploadedPosition = position;
                    nextPositionNanos = nowNanos + intervalNanos / 3;
                    uploadedLayoutVersion = cluster.layout().version();
                    nextVerifyNanos = nowNanos + intervalNanos;
                });
    }

    /** Uploads a follower's state if the leader does not, as when only its machine cannot reach the archive. */
    public void uploadIfStale(SequencerState committed, long entryIndex, long nowNanos) {
        lag.recordPositions(committed.getPosition(), archivedPosition, nowNanos);
        if (archive == null || nowNanos < nextPollNanos || !isLayoutAdopted(committed)) {
            return;
        }
        nextPollNanos = nowNanos + intervalNanos * 2 / 3;
        StateVersion expected = polledVersion;
        var version = new StateVersion(committed, entryIndex);
        polledVersion = version;
        var upload = new Upload(version, runtime.getCluster(), committed);
        startTask(
                store -> {
                    ArchiveHead head = rollbackCheck.readHead(store, ArchiveHead::readVersions);
                    long scannedPosition = rollbackCheck.pollScannedPosition();
                    archivedPosition = head.listOwners().equals(List.of(version.logId())) ? head.getPosition() : 0;
                    if (expected != null && head.versions.stream().allMatch(stored -> stored.isBefore(expected))) {
                        head = rollbackCheck.readHead(store, ArchiveHead::read);
                        if (head.listOwners().equals(List.of(version.logId()))
                                && head.getPosition() <= version.position()
                                && !rollbackCheck.hasNewerArchivedCommands(version.logId(), upload.getCommandVersions())
                                && head.compareLineage(upload.lineage) != ArchiveHead.BranchStatus.ABANDONED) {
                            verifyRecords(store, head, upload, scannedPosition);
                            writeVersion(store, head, version, createState(store, head, upload));
                        }
                    }
                    return head;
                },
                _ -> {});
    }

    private boolean isLayoutAdopted(SequencerState committed) {
        return committed.getLayoutVersion() <= runtime.getCluster().layout().version();
    }

    private void uploadAsLeader(Archive store, Upload upload) {
        StateVersion version = upload.version;
        if (rollbackCheck.mayCreateStore()) {
            store.createProvisionalStore();
        }
        ArchiveHead head = rollbackCheck.readHead(store, ArchiveHead::read);
        long scannedPosition = rollbackCheck.pollScannedPosition();
        if (head.listOwners().stream().anyMatch(owner -> owner != version.logId())
                || rollbackCheck.hasLaterLeaderUploaded()) {
            throw new CorruptDataException("it holds another history of this cluster id, so nothing is uploaded;"
                    + " restore from it, or set another archive_url");
        }
        if (rollbackCheck.isAwaitingArchive()
                || rollbackCheck.getArchivedPosition() > version.position()
                || rollbackCheck.hasNewerArchivedCommands(version.logId(), upload.getCommandVersions())) {
            return;
        }
        if (head.compareLineage(upload.lineage) == ArchiveHead.BranchStatus.ABANDONED) {
            throw new CorruptDataException(ABANDONED_CAUSE);
        }
        verifyRecords(store, head, upload, scannedPosition);
        ArchivedState state = createState(store, head, upload);
        writeVersion(store, head, version, state);
        rollbackCheck.onLeaderUpload(version.position());
        state.write(store, ArchivedState.KEY);
        replaceIfDifferent(store, CONFIGURATION_KEY, state.configuration().getBytes(StandardCharsets.UTF_8));
        if (restoredPosition > 0) {
            restoreSource = RestoreSource.repair(store, restoreSource);
            isRestoreSourceLost = restoreSource == null;
        }
    }

    /** Throws if a ledger's record in store is not of this log. A branch's first state lets the ledger nodes extend those records. */
    private void verifyRecords(Archive store, ArchiveHead head, Upload upload, long scannedPosition) {
        long position = upload.version.position();
        // A branch without a batch excludes every later record. If the log has advanced meanwhile, the next attempt
        // passes.
        LogLineage lineage = upload.lineage.addBatch(position, Long.MAX_VALUE);
        AbandonedRecordScan.Conflict conflict = recordScan.findConflict(store, head, lineage, scannedPosition);
        if (conflict != null) {
            String evidence = conflict.record().key() + " has a record at position "
                    + conflict.record().position();
            throw new CorruptDataException(
                    conflict.forkPosition() == position
                            ? evidence + ", but the log ends at " + position + ", so nothing is uploaded"
                            : ABANDONED_CAUSE + " (" + evidence + " that this log lacks)");
        }
    }

    private ArchivedState createState(Archive store, ArchiveHead head, Upload upload) {
        ClusterConfig cluster = upload.cluster;
        ArchivedState previous = head.leaderState == null && restoredPosition > 0
                ? ArchivedState.readIfIntact(store, ArchivedState.INITIAL_KEY)
                : head.leaderState;
        List<Long> creationBounds = IntStream.range(0, cluster.ledgers().size())
                .mapToObj(ledger -> previous == null ? 0 : previous.getCreationBound(ledger))
                .toList();
        return new ArchivedState(
                upload.version.logId(),
                upload.version.position(),
                cluster.layout(),
                formatConfiguration(cluster),
                upload.tokens,
                creationBounds,
                upload.loggedLayoutVersion,
                upload.adminTokenHashes,
                upload.lineage);
    }

    /** The running configuration has this node's overrides, and the addresses as of its start. */
    private String formatConfiguration(ClusterConfig running) {
        ClusterConfig stored = runtime.readClusterFile();
        return ClusterToml.format(running.withLayout(running.layout().withAddressesOf(stored.layout()))
                .withSettings(FixedSettings.copyValues(running.settings(), stored.settings())));
    }

    /** Deletes only versions that are older than the one it has written. */
    private void writeVersion(Archive store, ArchiveHead head, StateVersion version, ArchivedState state) {
        state.write(store, version.getKey());
        archivedPosition = version.position();
        head.versions.reversed().stream()
                .filter(stored -> stored.isBefore(version))
                .skip(KEPT_VERSION_COUNT - 1)
                .forEach(stored -> store.delete(stored.getKey()));
    }

    public List<String> listWarnings(boolean isLeader) {
        var warnings = new ArrayList<String>();
        long lagSeconds = lag.getLagSeconds(runtime.getNanoTime());
        if (archive != null && lagSeconds > MAX_LAG_SECONDS) {
            warnings.add("the archive lags: its tokens and configuration are " + lagSeconds
                    + " s behind the log, and a restore cannot pass them");
        }
        RestoreSource source = restoreSource;
        if (isLeader && source != null && !source.isCopied()) {
            warnings.add("the cluster needs the old archive " + source.url()
                    + " until hexmoor restore, or restore --resume, has copied it");
        }
        if (isLeader && isRestoreSourceLost) {
            warnings.add("both copies of the archive object " + RestoreSource.KEY
                    + " are missing or damaged, so the cluster may still need the old archive");
        }
        if (rollbackCheck.getStoreState() == Archive.StoreState.PROVISIONAL) {
            warnings.add(
                    "the archive's directory disappeared, so the backup is provisional and the disks grow: mount its volume,"
                            + " or delete " + runtime.getCluster().clusterId() + "/" + Archive.PROVISIONAL_MARKER
                            + " in it and run chmod -t on that directory if the store was replaced");
        }
        return warnings;
    }

    public void addProblems(List<String> problems, boolean isLeader) {
        if (isLeader) {
            rollbackCheck.addProblems(problems);
        }
        if (failure != null && !(isLeader && rollbackCheck.isArchiveAhead())) {
            problems.add("Cannot use the archive for the tokens and the configuration: " + failure);
        }
    }

    /** Runs task in the background, unless another is running or one has just failed. */
    private <T> void startTask(Function<Archive, T> task, Consumer<T> onSuccess) {
        Archive store = archive;
        if (store == null || runtime.getNanoTime() < nextAttemptNanos) {
            return;
        }
        nextAttemptNanos = Long.MAX_VALUE;
        queue.<Runnable>compute(
                () -> {
                    try {
                        T result = task.apply(store);
                        return () -> {
                            finishTask(null);
                            onSuccess.accept(result);
                        };
                    } catch (ArchiveException | CorruptDataException e) {
                        return () -> finishTask(String.valueOf(e.getMessage()));
                    }
                },
                Runnable::run);
    }

    private void finishTask(@Nullable String cause) {
        failure = cause;
        nextAttemptNanos = cause == null ? 0 : runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
    }

    private static void replaceIfDifferent(Archive store, String key, byte[] content) {
        if (store.getSize(key) != content.length || !Arrays.equals(store.readAll(key), content)) {
            store.replace(key, ArchiveContent.of(content));
        }
    }
}
