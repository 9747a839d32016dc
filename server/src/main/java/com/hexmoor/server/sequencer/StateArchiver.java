package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.auth.TokenTable;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.ClusterToml;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.ChecksummedBlock;
import com.hexmoor.server.storage.archive.ChecksummedObjects;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the token table and the configuration in the archive, and reads the tokens that a restored cluster starts with. */
public final class StateArchiver {
    private static final String STATE_KEY = "cluster/state";
    public static final String CONFIGURATION_KEY = "cluster/cluster.toml";

    /** The batch time at the restored position, and the earlier cluster's tokens. */
    private static final String RESTORED_STATE_KEY = "cluster/restored-state";

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    /** The objects are compared this often, since they can be damaged, or overwritten by a deposed leader. */
    private static final long VERIFY_INTERVAL_NANOS = 30_000_000_000L;

    private final NodeRuntime runtime;
    private final @Nullable Archive archive;
    private final BackgroundQueue queue;
    private final long restoredPosition;
    private @Nullable SequencerState restoredState;
    private @Nullable TokenTable uploadedTokens;
    private long uploadedLayoutVersion;
    private long firstUploadNanos;
    private long nextVerifyNanos;
    private long nextAttemptNanos;
    private @Nullable String failure;

    StateArchiver(NodeRuntime runtime) {
        this.runtime = runtime;
        archive = runtime.getArchive();
        queue = runtime.createBackgroundQueue("state-archive");
        restoredPosition = runtime.getCluster().settings().getLong("restored_position", 0);
    }

    /** Gives the cluster of target the tokens in source, and keeps its batch times at or after timeMillis. It blocks. */
    public static void copyState(Archive source, Archive target, long timeMillis) {
        TokenTable tokens = TokenTable.decode(readObject(source, STATE_KEY));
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

    /** Delays a new leader's first upload, which would compete with the backlog of the election. */
    void onElected() {
        firstUploadNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
    }

    /** Uploads what has changed. Only a leader that has committed in its term calls it. */
    void uploadState(TokenTable tokens, long nowNanos) {
        ClusterConfig cluster = runtime.getCluster();
        if (archive == null
                || nowNanos < firstUploadNanos
                || (tokens.equals(uploadedTokens)
                        && cluster.layout().version() == uploadedLayoutVersion
                        && nowNanos < nextVerifyNanos)) {
            return;
        }
        startTask(
                store -> {
                    replaceIfDifferent(store, STATE_KEY, encodeTokens(tokens));
                    replaceIfDifferent(
                            store,
                            CONFIGURATION_KEY,
                            ClusterToml.format(cluster).getBytes(StandardCharsets.UTF_8));
                    return tokens;
                },
                uploaded -> {
                    uploadedTokens = uploaded;
                    uploadedLayoutVersion = cluster.layout().version();
                    nextVerifyNanos = nowNanos + VERIFY_INTERVAL_NANOS;
                });
    }

    void addProblems(List<String> problems) {
        if (failure != null) {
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

    private static byte[] encodeTokens(TokenTable tokens) {
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        ChecksummedBlock.seal(tokens.encode(out), offset, 0);
        return out.toByteArray();
    }

    private static ByteReader readObject(Archive store, String key) {
        ByteReader in = ChecksummedObjects.read(store, key);
        if (in == null) {
            throw new CorruptDataException("archive object " + key + " is missing or damaged");
        }
        return in;
    }
}
