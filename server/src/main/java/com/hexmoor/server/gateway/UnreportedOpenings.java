package com.hexmoor.server.gateway;

import com.hexmoor.server.sequencer.SequencerClient;
import java.util.ArrayDeque;

/**
 * Counts this gateway's account openings that the replicas' reports of free accounts do not yet reflect. Ledgers share
 * their node's heap, so one count covers all of them.
 */
final class UnreportedOpenings {
    private record Appended(int openingCount, long appendNanos) {}

    private record Placed(int openingCount, long maxPosition) {}

    private final SequencerClient sequencer;
    private final ArrayDeque<Appended> appended = new ArrayDeque<>();
    private final ArrayDeque<Placed> placed = new ArrayDeque<>();
    private int openChunkCount;
    private long totalCount;

    UnreportedOpenings(SequencerClient sequencer) {
        this.sequencer = sequencer;
    }

    long getCount() {
        return totalCount;
    }

    void addOpening() {
        openChunkCount++;
        totalCount++;
    }

    void onChunkAppended(long nowNanos) {
        if (openChunkCount > 0) {
            appended.add(new Appended(openChunkCount, nowNanos));
            openChunkCount = 0;
        }
    }

    /** Drops the openings at or before reportedPosition, which every ledger's report has reached. */
    void removeReported(long reportedPosition, long nowNanos) {
        long oldestUnplacedNanos = nowNanos - sequencer.getUnplacedAgeNanos(nowNanos);
        while (!appended.isEmpty() && appended.getFirst().appendNanos < oldestUnplacedNanos) {
            placed.add(new Placed(appended.removeFirst().openingCount, sequencer.getCommittedPosition()));
        }
        while (!placed.isEmpty() && placed.getFirst().maxPosition <= reportedPosition) {
            totalCount -= placed.removeFirst().openingCount;
        }
    }
}
