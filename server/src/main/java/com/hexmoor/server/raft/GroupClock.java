package com.hexmoor.server.raft;

import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.List;

/**
 * The median of the sequencers' wall clocks, which one wrong clock cannot move. Every Raft message has its sender's
 * time, and the monotonic clock extrapolates it. The previous median stands in for a silent peer, so it decides between
 * two clocks that disagree. Each clock is held as its offset from the monotonic clock, in milliseconds.
 */
final class GroupClock {
    private static final long UNKNOWN_OFFSET = Long.MIN_VALUE / 2;
    private static final long SAMPLE_LIFETIME_MILLIS = 1000;

    /** Delayed samples lower the time by at most 1 ms in this many, which still outruns the drift of a clock. */
    private static final long SLEW_INTERVAL_MILLIS = 256;

    /** The time steps back only after the median has been this much lower for longer than a delayed sample lives. */
    private static final long MIN_STEP_MILLIS = 50;

    private static final long STEP_DELAY_MILLIS = 2 * SAMPLE_LIFETIME_MILLIS;

    private final NodeRuntime runtime;
    private final List<Integer> peers;
    private final long[] peerOffsets;
    private final long[] sampleTimesMillis;
    private final long[] sortedOffsets;
    private long groupOffset = UNKNOWN_OFFSET;
    private long lastUpdateMillis;
    private long stepDueMillis = Long.MAX_VALUE;
    private boolean hasSampledAllPeers;

    GroupClock(NodeRuntime runtime, List<Integer> peers) {
        this.runtime = runtime;
        this.peers = peers;
        peerOffsets = new long[peers.size()];
        sampleTimesMillis = new long[peers.size()];
        sortedOffsets = new long[peers.size() + 1];
        Arrays.fill(peerOffsets, UNKNOWN_OFFSET);
    }

    void addSample(int peer, long epochMillis) {
        int slot = peers.indexOf(peer);
        if (slot >= 0) {
            long nowMillis = getMonotonicMillis();
            peerOffsets[slot] = epochMillis - nowMillis;
            sampleTimesMillis[slot] = nowMillis;
            updateOffset(nowMillis);
            hasSampledAllPeers =
                    hasSampledAllPeers || Arrays.stream(peerOffsets).min().orElseThrow() != UNKNOWN_OFFSET;
        }
    }

    /** Returns the group's time, or this node's before any sample. A leader has at least the sample of a vote. */
    long getEpochMillis() {
        long nowMillis = getMonotonicMillis();
        updateOffset(nowMillis);
        return groupOffset == UNKNOWN_OFFSET ? runtime.getEpochMillis() : nowMillis + groupOffset;
    }

    private void updateOffset(long nowMillis) {
        long ownOffset = runtime.getEpochMillis() - nowMillis;
        for (int slot = 0; slot < peerOffsets.length; slot++) {
            // A median can replace a sample only once it has been taken over every clock.
            boolean isExpired = hasSampledAllPeers && nowMillis - sampleTimesMillis[slot] > SAMPLE_LIFETIME_MILLIS;
            sortedOffsets[slot] = isExpired ? groupOffset : peerOffsets[slot];
        }
        sortedOffsets[peerOffsets.length] = ownOffset;
        Arrays.sort(sortedOffsets);
        long slewMillis = nowMillis / SLEW_INTERVAL_MILLIS - lastUpdateMillis / SLEW_INTERVAL_MILLIS;
        long medianOffset = sortedOffsets[peerOffsets.length / 2];
        // A delayed sample looks like a slow clock, so the time steps back only as far as this node's clock does.
        long stepOffset = Math.max(medianOffset, ownOffset);
        stepDueMillis = stepOffset > groupOffset - MIN_STEP_MILLIS
                ? Long.MAX_VALUE
                : Math.min(stepDueMillis, nowMillis + STEP_DELAY_MILLIS);
        groupOffset = nowMillis >= stepDueMillis ? stepOffset : Math.max(medianOffset, groupOffset - slewMillis);
        lastUpdateMillis = nowMillis;
    }

    private long getMonotonicMillis() {
        return runtime.getNanoTime() / 1_000_000;
    }
}
