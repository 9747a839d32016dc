package com.hexmoor.server.sequencer.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.FinalState;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads a fence's notice, and acknowledges the fence once the log has committed it. It has its own queue, so that a slow store delays
 * the stop by single calls, and not by a whole {@link StorePoll}.
 */
final class FenceWatch {
    private static final long MAX_READ_INTERVAL_NANOS = 5_000_000_000L;

    private final BackgroundQueue queue;
    private final long readIntervalNanos;
    private final Consumer<String> onNotice;

    private volatile String successorId = "";
    private boolean isAcknowledged;
    private boolean isCalling;
    private long nextCallNanos;

    /** onNotice gets the successor's id. */
    FenceWatch(NodeRuntime runtime, long intervalNanos, Consumer<String> onNotice) {
        this.onNotice = onNotice;
        queue = runtime.createBackgroundQueue("fence-watch");
        readIntervalNanos = Math.min(intervalNanos / 3, MAX_READ_INTERVAL_NANOS);
    }

    void startCallIfDue(Archive store, SequencerState committedState, long nowNanos) {
        if (isCalling || isAcknowledged || nowNanos < nextCallNanos) {
            return;
        }
        if (successorId.isEmpty()) {
            startCall(nowNanos, () -> readNotice(store), () -> onNotice.accept(successorId));
        } else if (!committedState.getCatalog().getSuccessorId().isEmpty()) {
            FenceAcknowledgement acknowledgement = createAcknowledgement(committedState);
            BooleanSupplier write = () -> {
                FenceObjects.writeAcknowledgement(store, acknowledgement);
                return true;
            };
            startCall(nowNanos, write, () -> isAcknowledged = true);
        }
    }

    private static FenceAcknowledgement createAcknowledgement(SequencerState state) {
        FenceAcknowledgement.Builder acknowledgement =
                FenceAcknowledgement.newBuilder().setLogId(state.getLogId()).setPosition(state.getPosition());
        Layout layout = state.getLayout();
        if (layout != null && layout.clusterVersion() >= ClusterVersion.FENCE_FINAL_STATE) {
            LogCatalog catalog = state.getCatalog();
            acknowledgement.setFinalState(FinalState.newBuilder()
                    .addManifestHashes(catalog.getSummary().getHash())
                    .addManifestHashes(catalog.getManifest().getParentHash())
                    .setTimeMillis(state.getTimeMillis())
                    .setTokens(state.getTokens().toBytes())
                    .addAllAdminTokenHashes(state.getAdminTokenHashes())
                    .setLayout(ByteString.copyFrom(layout.toBytes()))
                    .setLineage(SchemaMessages.toField(state.getLineage().encode(new ByteWriter()))));
        }
        return acknowledgement.build();
    }

    private boolean readNotice(Archive store) {
        String notice = FenceObjects.readNotice(store);
        successorId = notice == null ? "" : notice;
        return notice != null;
    }

    /** The next call follows a success at once. {@link ManifestPublisher} reports a store that fails. */
    private void startCall(long nowNanos, BooleanSupplier call, Runnable onSuccess) {
        isCalling = true;
        queue.compute(
                () -> {
                    try {
                        return call.getAsBoolean();
                    } catch (ArchiveException | CorruptDataException _) {
                        return false;
                    }
                },
                hasSucceeded -> {
                    isCalling = false;
                    if (hasSucceeded) {
                        onSuccess.run();
                    } else {
                        nextCallNanos = nowNanos + readIntervalNanos;
                    }
                });
    }
}
