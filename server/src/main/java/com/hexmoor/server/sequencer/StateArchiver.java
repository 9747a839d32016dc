package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.ClusterToml;
import com.hexmoor.server.config.Layout;
import com.hexmoor.server.raft.SegmentLog;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import com.hexmoor.server.storage.archive.RestoreSource;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the token table and the configuration in the archive, and reads the tokens that a restored cluster starts with. It
 * never replaces the state of another log, or a later state of this one: after a loss of the disks, that is the backup.
 */
public final class StateArchiver {
    /** A copy for operators to read. */
    private static final String CONFIGURATION_KEY = "cluster/cluster.toml";

    /** The batch time at the restored position, and the earlier cluster's tokens. */
    private static final String RESTORED_STATE_KEY = "cluster/restored-state";

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    /** The objects are renewed this often, since they can be damaged, or overwritten by a deposed leader. */
    private static final long VERIFY_INTERVAL_NANOS = 30_000_000_000L;

    private final NodeRuntime runtime;
    private final @Nullable Archive archive;
    private final BackgroundQueue queue;
    private final long restoredPosition;
    private final long positionIntervalNanos;
    private @Nullable SequencerState restoredState;
    private @Nullable TokenTable uploadedTokens;
    private long uploadedLayoutVersion;

    /** What the archive held at the last read. */
    private volatile @Nullable ArchivedState archivedState;

    // An archived position above both of these is from no earlier leader of this log, nor from this one.
    private volatile long positionAtElection;
    private volatile long lastWrittenPosition;

    private boolean hasStartedFirstRead;
    private volatile boolean hasReadState;
    private long firstUploadNanos;
    private long uploadedPosition;
    private long nextPositionNanos;
    private long nextVerifyNanos;
    private long nextAttemptNanos;
    private @Nullable String failure;

    /** As of the last upload. */
    private volatile @Nullable RestoreSource restoreSource;

    StateArchiver(NodeRuntime runtime) {
        this.runtime = runtime;
        archive = runtime.getArchive();
        positionIntervalNanos =
                runtime.getCluster().settings().getLong("archive_interval_millis", 15_000) * 1_000_000 / 3;
        queue = runtime.createBackgroundQueue("state-archive");
        restoredPosition = runtime.getCluster().settings().getLong("restored_position", 0);
    }

    /** Makes the cluster of target start with tokens, and keeps its batch times at or after timeMillis. It blocks. */
    public static void writeRestoredState(Archive target, TokenTable tokens, long timeMillis) {
        ChecksummedObjects.write(target, RESTORED_STATE_KEY, tokens.encode(new ByteWriter().writeVarint(timeMillis)));
    }

    /** Returns the state with which an empty log starts, or null while it has not been read from the archive. */
    @Nullable
    SequencerState loadInitialState() {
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
                store -> {
                    ByteReader in = readObject(store, RESTORED_STATE_KEY);
                    return SequencerState.createRestored(
                            restoredPosition, in.readVarint(), ledgerCount, TokenTable.decode(in));
                },
                state -> restoredState = state);
        return null;
    }

    /** Reads the archived state once, so that it is known by the time that this node leads. */
    void startFirstRead() {
        Archive store = archive;
        if (store != null && !hasStartedFirstRead) {
            hasStartedFirstRead = true;
            Runnable task = () -> {
                try {
                    readState(store);
                } catch (ArchiveException unavailable) {
                    // Each upload reads it again, and reports the failure.
                }
            };
            queue.execute(task, () -> {});
        }
    }

    /** Returns whether this leader must admit nothing, because its log may lack operations that were acknowledged. */
    boolean mayLogBeLost() {
        return isArchiveAhead() || isAwaitingFirstRead();
    }

    /** Only the archive tells a new cluster, whose log has just the ledgers' creations, from one that has lost every disk. */
    private boolean isAwaitingFirstRead() {
        return archive != null
                && !hasReadState
                && positionAtElection
                        <= Math.max(
                                restoredPosition, runtime.getCluster().ledgers().size());
    }

    private @Nullable ArchivedState readState(Archive store) {
        ArchivedState archived = ArchivedState.readIfIntact(store);
        archivedState = archived;
        hasReadState = true;
        return archived;
    }

    private boolean isArchiveAhead() {
        ArchivedState archived = archivedState;
        return archived != null && archived.position() > Math.max(positionAtElection, lastWrittenPosition);
    }

    /** Must precede a new leader's first entry. It delays the first upload, which would compete with the election's backlog. */
    void onElected(SegmentLog log) {
        positionAtElection = log.getLastIndex() == 0 ? restoredPosition : log.getLastPosition();
        firstUploadNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
    }

    /** Uploads what has changed. Only a leader that has committed in its term calls it. */
    void uploadState(SequencerState committed, long nowNanos) {
        TokenTable tokens = committed.getTokens();
        long position = committed.getPosition();
        Layout committedLayout = committed.getLayout();
        ClusterConfig cluster = runtime.getCluster();
        if (archive == null
                || nowNanos < firstUploadNanos
                || (committedLayout != null
                        && committedLayout.version() > cluster.layout().version())
                || (tokens.equals(uploadedTokens)
                        && (position == uploadedPosition || nowNanos < nextPositionNanos)
                        && cluster.layout().version() == uploadedLayoutVersion
                        && nowNanos < nextVerifyNanos)) {
            return;
        }
        long logId = committed.getLogId();
        startTask(
                store -> {
                    ArchivedState archived = readState(store);
                    if (archived != null && (archived.logId() != logId || isArchiveAhead())) {
                        throw new CorruptDataException(
                                "it holds another history of this cluster id, so nothing is uploaded;"
                                        + " restore from it, or set another archive_url");
                    }
                    // A write that fails may still take effect.
                    lastWrittenPosition = position;
                    String configuration = ClusterToml.format(cluster);
                    new ArchivedState(logId, position, cluster.layout(), configuration, tokens).write(store);
                    replaceIfDifferent(store, CONFIGURATION_KEY, configuration.getBytes(StandardCharsets.UTF_8));
                    if (restoredPosition > 0) {
                        restoreSource = RestoreSource.read(store);
                    }
                    return tokens;
                },
                uploaded -> {
                    uploadedTokens = uploaded;
                    uploadedPosition = position;
                    nextPositionNanos = nowNanos + positionIntervalNanos;
                    uploadedLayoutVersion = cluster.layout().version();
                    nextVerifyNanos = nowNanos + VERIFY_INTERVAL_NANOS;
                });
    }

    List<String> listWarnings() {
        RestoreSource source = restoreSource;
        return source == null || source.isCopied()
                ? List.of()
                : List.of("the cluster needs the old archive " + source.url()
                        + " until hexmoor restore, or restore --resume, has copied it");
    }

    void addProblems(List<String> problems, boolean isLeader) {
        ArchivedState archived = archivedState;
        if (isLeader && isAwaitingFirstRead()) {
            problems.add(
                    "A new log admits nothing until the archive has answered, because that may hold an earlier one.");
        }
        if (isLeader && archived != null && isArchiveAhead()) {
            problems.add(
                    "The archive reaches position " + archived.position() + ", but the log ended at "
                            + positionAtElection
                            + ": the sequencers have lost data, and admit nothing. Restore from the archive, or set another archive_url to abandon it.");
        } else if (failure != null) {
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

    static ByteReader readObject(Archive store, String key) {
        ByteReader in = ChecksummedObjects.read(store, key);
        if (in == null) {
            throw new CorruptDataException("archive object " + key + " is missing or damaged");
        }
        return in;
    }
}
