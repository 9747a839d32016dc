package com.hexmoor.server.gateway;

import com.hexmoor.server.sequencer.SequencerClient;
import java.util.ArrayDeque;

/** Counts the units of a replica's resource that this gateway has admitted, and that no report reflects yet. */
final class UnreportedUsage {
    private record Appended(long unitCount, long appendNanos) {}

    private record Placed(long unitCount, long maxPosition) {}

    private final SequencerClient sequencer;
    private final ArrayDeque<Appended> appended = new ArrayDeque<>();
    private final ArrayDeque<Placed> placed = new ArrayDeque<>();
    private long openChunkCount;
    private long totalCount;

    UnreportedUsage(SequencerClient sequencer) {
        this.sequencer = sequencer;
    }

    long getCount() {
        return totalCount;
    }

    void addUnits(long unitCount) {
        openChunkCount += unitCount;
        totalCount += unitCount;
    }

    void onChunkAppended(long nowNanos) {
        if (openChunkCount > 0) {
            appended.add(new Appended(openChunkCount, nowNanos));
            openChunkCount = 0;
        }
    }

    /** Drops the units of the operations at or before reportedPosition. */
    void removeReported(long reportedPosition, long nowNanos) {
        long oldestUnplacedNanos = nowNanos - sequencer.getUnplacedAgeNanos(nowNanos);
        while (!appended.isEmpty() && appended.getFirst().appendNanos < oldestUnplacedNanos) {
            placed.add(new Placed(appended.removeFirst().unitCount, sequencer.getCommittedPosition()));
        }
        while (!placed.isEmpty() && placed.getFirst().maxPosition <= reportedPosition) {
            totalCount -= placed.removeFirst().unitCount;
        }
    }
}
