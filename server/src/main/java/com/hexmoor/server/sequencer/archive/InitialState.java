package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.sequencer.state.SequencerState;
import org.jspecify.annotations.Nullable;

/** Loads the state with which an empty log starts. In a restored cluster it comes from the manifest that restore has written. */
final class InitialState {
    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    /** Exactly one field is set. */
    private record ReadResult(
            @Nullable Manifest manifest, @Nullable String failure) {}

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final long restoredPosition;
    private @Nullable Manifest manifest;
    private @Nullable String failure;
    private long nextReadNanos;

    InitialState(NodeRuntime runtime, BackgroundQueue queue, long restoredPosition) {
        this.runtime = runtime;
        this.queue = queue;
        this.restoredPosition = restoredPosition;
    }

    /** Returns null until the manifest has been read. */
    @Nullable
    SequencerState loadState() {
        if (restoredPosition == 0) {
            return new SequencerState();
        }
        if (manifest != null) {
            return SequencerState.createRestored(
                    restoredPosition, runtime.getCluster().ledgers().size(), manifest);
        }
        Archive store = runtime.getArchive();
        if (store == null) {
            failure = "the setting restored_position needs archive_url";
        } else if (runtime.getNanoTime() >= nextReadNanos) {
            nextReadNanos = Long.MAX_VALUE;
            queue.compute(() -> readManifest(store, restoredPosition), result -> {
                manifest = result.manifest;
                failure = result.failure;
                nextReadNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
            });
        }
        return null;
    }

    @Nullable
    String getFailure() {
        return failure;
    }

    /** A store with only later manifests means that the log exists: this sequencer catches up with it, or the {@link RollbackCheck} finds its loss. */
    private static ReadResult readManifest(Archive store, long restoredPosition) {
        try {
            Manifest first = ManifestStore.readManifest(store, Manifests.FIRST_NUMBER);
            ManifestStore.Head head = first == null ? ManifestStore.findHead(store) : null;
            Manifest found = head == null ? first : head.manifest();
            if (found == null) {
                return new ReadResult(
                        null,
                        "archive object " + ManifestStore.formatKey(Manifests.FIRST_NUMBER) + " is missing or damaged");
            }
            if (found.getLogId() == 0 && found.getPosition() != restoredPosition) {
                return new ReadResult(
                        null,
                        "it was restored at position " + found.getPosition() + ", but restored_position="
                                + restoredPosition);
            }
            return new ReadResult(found, null);
        } catch (ArchiveException unavailable) {
            return new ReadResult(null, String.valueOf(unavailable.getMessage()));
        }
    }
}
