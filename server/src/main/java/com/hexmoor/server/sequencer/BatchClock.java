package com.hexmoor.server.sequencer;

import com.hexmoor.server.raft.Raft;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;

/**
 * The time of a new entry: the group's time at which a gateway sent the latest request. A short forward jump of this node's
 * monotonic clock moves the group's time until the next clock probes, and no local clock shows it. It also makes every
 * message look delayed by as much, so subtracting the delay removes it.
 *
 * <p>The delay is the excess over the gateway's fastest recent message, measured with both the monotonic clock and the group's
 * time. The smaller one counts: the first is too long once the probes have corrected a jump, and the second after the
 * group's time has stepped forward.
 */
final class BatchClock {
    /** A sample counts for one to two windows, which must outlast an interval of token checks plus one of clock probes. */
    private static final long WINDOW_NANOS = 500_000_000;

    /** The minimum of the values in the current and the previous window. */
    private static final class WindowedMinimum {
        private long windowIndex;
        private long current = Long.MAX_VALUE;
        private long previous = Long.MAX_VALUE;

        void addValue(long value, long nowNanos) {
            long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
            if (index != windowIndex) {
                previous = index == windowIndex + 1 ? current : Long.MAX_VALUE;
                current = Long.MAX_VALUE;
                windowIndex = index;
            }
            current = Math.min(current, value);
        }

        long getMinimum() {
            return Math.min(current, previous);
        }
    }

    /** The differences between the arrival times of one gateway's messages and their send times on its monotonic clock. */
    private record Offsets(WindowedMinimum monotonicNanos, WindowedMinimum epochMillis) {}

    private final NodeRuntime runtime;
    private final Raft raft;
    private final Map<Link, Offsets> offsetsByLink = new HashMap<>();

    // The latest send time, on this node's monotonic clock and in the group's time.
    private long lastSendNanos;
    private long lastSendEpochMillis;

    BatchClock(NodeRuntime runtime, Raft raft) {
        this.runtime = runtime;
        this.raft = raft;
        lastSendNanos = runtime.getNanoTime();
    }

    /** Notes a message that the gateway of link sent at sendNanos of its own monotonic clock. */
    void addSample(Link link, long sendNanos) {
        long epochMillis = raft.getEpochMillis();
        if (raft.isTimeStale()) {
            // A pause or a long jump has voided the offsets, and epochMillis may be behind.
            offsetsByLink.clear();
            return;
        }
        long nowNanos = runtime.getNanoTime();
        Offsets offsets =
                offsetsByLink.computeIfAbsent(link, _ -> new Offsets(new WindowedMinimum(), new WindowedMinimum()));
        offsets.monotonicNanos.addValue(nowNanos - sendNanos, nowNanos);
        offsets.epochMillis.addValue(epochMillis - sendNanos / 1_000_000, nowNanos);
        lastSendEpochMillis = Math.min(lastSendEpochMillis, epochMillis);
    }

    /** Like {@link #addSample}, for a chunk or a command, which no later entry's time may precede. */
    void addRequest(Link link, long sendNanos) {
        addSample(link, sendNanos);
        Offsets offsets = offsetsByLink.get(link);
        if (offsets == null) {
            addUntimedRequest();
            return;
        }
        lastSendNanos = Math.max(lastSendNanos, sendNanos + offsets.monotonicNanos.getMinimum());
        lastSendEpochMillis = Math.max(lastSendEpochMillis, sendNanos / 1_000_000 + offsets.epochMillis.getMinimum());
    }

    /** Notes a chunk or a command whose delay is unknown, and so counts as 0. */
    void addUntimedRequest() {
        lastSendNanos = runtime.getNanoTime();
    }

    void onClosed(Link link) {
        offsetsByLink.remove(link);
    }

    long getEpochMillis() {
        long nowNanos = runtime.getNanoTime();
        long epochMillis = raft.getEpochMillis();
        long delayMillis = Math.min((nowNanos - lastSendNanos) / 1_000_000, epochMillis - lastSendEpochMillis);
        return epochMillis - Math.clamp(delayMillis, 0, Raft.MIN_CLOCK_JUMP_MILLIS);
    }
}
