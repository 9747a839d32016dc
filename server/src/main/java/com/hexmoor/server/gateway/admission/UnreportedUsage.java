package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.gateway.sequencing.SequencerClient;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Counts the units of a replica's resource that this gateway has admitted, and that no report reflects yet. */
public final class UnreportedUsage {
    /** The units of one chunk. */
    public final class ChunkUnits {
        private final long appendNanos;
        private long unitCount;

        /** Once the chunk is placed, none of its positions exceeds this. */
        private long maxPosition;

        private ChunkUnits(long unitCount, long appendNanos) {
            this.unitCount = unitCount;
            this.appendNanos = appendNanos;
        }

        /** Stops counting the units. Further calls have no effect. */
        public void releaseUnits() {
            totalCount -= unitCount;
            unitCount = 0;
        }
    }

    private final SequencerClient sequencer;
    private final ArrayDeque<ChunkUnits> appended = new ArrayDeque<>();
    private final ArrayDeque<ChunkUnits> placed = new ArrayDeque<>();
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

    /** Returns null if the chunk has no units. */
    @Nullable
    ChunkUnits onChunkAppended(long nowNanos) {
        if (openChunkCount == 0) {
            return null;
        }
        appended.add(new ChunkUnits(openChunkCount, nowNanos));
        openChunkCount = 0;
        return appended.getLast();
    }

    /** Drops the units of the operations at or before reportedPosition. */
    void removeReported(long reportedPosition, long nowNanos) {
        long oldestUnplacedNanos = nowNanos - sequencer.getUnplacedAgeNanos(nowNanos);
        while (!appended.isEmpty() && appended.getFirst().appendNanos < oldestUnplacedNanos) {
            placed.add(appended.removeFirst());
            placed.getLast().maxPosition = sequencer.getCommittedPosition();
        }
        while (!placed.isEmpty() && placed.getFirst().maxPosition <= reportedPosition) {
            placed.removeFirst().releaseUnits();
        }
    }
}
