package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FenceAcknowledgement;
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
            FenceAcknowledgement acknowledgement = FenceAcknowledgement.newBuilder()
                    .setLogId(committedState.getLogId())
                    .setPosition(committedState.getPosition())
                    .build();
            BooleanSupplier write = () -> {
                FenceObjects.writeAcknowledgement(store, acknowledgement);
                return true;
            };
            startCall(nowNanos, write, () -> isAcknowledged = true);
        }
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
