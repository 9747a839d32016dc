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
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the token table and the configuration in the archive, and reads the tokens that a restored cluster starts with. */
final class StateArchiver {
    private static final String STATE_KEY = "cluster/state";
    private static final String CONFIGURATION_KEY = "cluster/cluster.toml";

    /** The restore command's copy of the earlier cluster's STATE_KEY. */
    private static final String RESTORED_STATE_KEY = "cluster/restored-state";

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    /** The objects are compared this often, since they can be damaged, or overwritten by a deposed leader. */
    private static final long VERIFY_INTERVAL_NANOS = 30_000_000_000L;

    private final NodeRuntime runtime;
    private final @Nullable Archive archive;
    private final BackgroundQueue queue;
    private final long restoredPosition;
    private @Nullable TokenTable restoredTokens;
    private @Nullable TokenTable uploadedTokens;
    private long uploadedLayoutVersion;
    private long nextVerifyNanos;
    private long nextAttemptNanos;
    private @Nullable String failure;

    StateArchiver(NodeRuntime runtime) {
        this.runtime = runtime;
        archive = runtime.getArchive();
        queue = runtime.createBackgroundQueue("state-archive");
        restoredPosition = runtime.getCluster().settings().getLong("restored_position", 0);
    }

    /** Returns the state with which an empty log starts, or null while it has not been read from the archive. */
    @Nullable
    SequencerState loadInitialState() {
        if (restoredPosition == 0) {
            return new SequencerState();
        }
        if (restoredTokens != null) {
            return SequencerState.createRestored(
                    restoredPosition, runtime.getCluster().ledgers().size(), restoredTokens);
        }
        if (archive == null) {
            failure = "the setting restored_position needs archive_url";
        }
        startTask(store -> decodeTokens(store.readAll(RESTORED_STATE_KEY)), tokens -> restoredTokens = tokens);
        return null;
    }

    /** Uploads what has changed. Only a leader that has committed in its term calls it. */
    void uploadState(TokenTable tokens, long nowNanos) {
        ClusterConfig cluster = runtime.getCluster();
        if (archive == null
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
    private void startTask(Function<Archive, TokenTable> task, Consumer<TokenTable> onSuccess) {
        Archive store = archive;
        if (store == null || runtime.getNanoTime() < nextAttemptNanos) {
            return;
        }
        nextAttemptNanos = Long.MAX_VALUE;
        queue.<Runnable>compute(
                () -> {
                    try {
                        TokenTable tokens = task.apply(store);
                        return () -> {
                            finishTask(null);
                            onSuccess.accept(tokens);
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

    private static TokenTable decodeTokens(byte[] block) {
        if (block.length < ChecksummedBlock.HEADER_BYTES) {
            throw new CorruptDataException(RESTORED_STATE_KEY + " has only length=" + block.length);
        }
        ChecksummedBlock.verify(block, 0, block.length, RESTORED_STATE_KEY, 0);
        var in = new ByteReader(block);
        in.skip(ChecksummedBlock.HEADER_BYTES);
        return TokenTable.decode(in);
    }
}
