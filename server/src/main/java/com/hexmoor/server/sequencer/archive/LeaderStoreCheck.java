package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the leader's uploads do not appear in this node's store. A restore needs the objects of all nodes in one store.
 * URLs cannot show that: one store can have several, and one path can name a different volume on each machine.
 */
public final class LeaderStoreCheck {
    private static final long MIN_POLL_INTERVAL_MILLIS = 15_000;
    private static final int MAX_STALE_READ_COUNT = 3;

    private final Archive archive;
    private final Node node;
    private final BackgroundQueue queue;
    private final long intervalNanos;
    private long nextPollNanos;
    private boolean isReading;

    /** A committed position, which does not advance until the store has it. */
    private long expectedPosition;

    private long storedPosition;
    private int staleReadCount;

    public LeaderStoreCheck(NodeRuntime runtime, Archive archive, Node node) {
        this.archive = archive;
        this.node = node;
        queue = runtime.createBackgroundQueue("store-check");
        long uploadIntervalMillis = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS);
        intervalNanos = Math.max(MIN_POLL_INTERVAL_MILLIS, uploadIntervalMillis) * 1_000_000;
        nextPollNanos = runtime.getNanoTime() + intervalNanos;
    }

    /** Returns when to call again. */
    public long doWork(long nowNanos) {
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + intervalNanos;
            if (storedPosition >= expectedPosition) {
                NodeStatus status = node.getStatus();
                expectedPosition = status.replicas().stream()
                        .mapToLong(NodeStatus.Replica::position)
                        .reduce(status.position(), Math::max);
            }
            if (storedPosition < expectedPosition && !isReading) {
                isReading = true;
                queue.compute(this::readLeaderPosition, this::finishRead);
            }
        }
        return nextPollNanos;
    }

    public @Nullable String getProblem() {
        return staleReadCount <= MAX_STALE_READ_COUNT
                ? null
                : "its archive has the leader's state only through position " + storedPosition + " of "
                        + expectedPosition
                        + ": the nodes' archive_url values name different stores, or the leader does not upload";
    }

    /** Returns no value during an outage, which the uploaders report. It blocks. */
    private OptionalLong readLeaderPosition() {
        try {
            ArchivedState state = ArchivedState.readIfIntact(archive, ArchivedState.KEY);
            return OptionalLong.of(state == null ? 0 : state.position());
        } catch (ArchiveException | CorruptDataException unreadable) {
            return OptionalLong.empty();
        }
    }

    private void finishRead(OptionalLong position) {
        isReading = false;
        if (position.isPresent()) {
            storedPosition = position.getAsLong();
            staleReadCount = storedPosition < expectedPosition ? staleReadCount + 1 : 0;
        }
    }
}
