package com.hexmoor.server.scheduling;

import java.util.Arrays;

/** The verdicts of the operations that are undecided at one moment, with their {@link UndecidedHash}. Immutable. */
public final class Verdicts {
    /** Ascending. The other arrays have the same indexes. */
    final long[] positions;

    final int[] failures;
    final int[] knownOutcomes;
    final long[] ownPassedLow;
    final long[] ownPassedHigh;
    private final long hash;

    /** Captures the operations through lastPosition. graph must be drained. */
    public Verdicts(DependencyGraph graph, long lastPosition) {
        positions = Arrays.stream(graph.listUndecidedPositions())
                .takeWhile(position -> position <= lastPosition)
                .toArray();
        failures = new int[positions.length];
        knownOutcomes = new int[positions.length];
        ownPassedLow = new long[positions.length];
        ownPassedHigh = new long[positions.length];
        int index = 0;
        for (Decision decision = graph.getOldest();
                decision != null && index < positions.length;
                decision = graph.getNewer(decision)) {
            failures[index] = decision.getFailure();
            knownOutcomes[index] = decision.knownOutcome;
            ownPassedLow[index] = decision.getOwnPassedLow();
            ownPassedHigh[index++] = decision.getOwnPassedHigh();
        }
        hash = UndecidedHash.computeHash(graph, lastPosition);
    }

    public long getHash() {
        return hash;
    }
}
