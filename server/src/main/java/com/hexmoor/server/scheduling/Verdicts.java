package com.hexmoor.server.scheduling;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The verdicts of the operations that are undecided at one moment, with their {@link UndecidedHash}. Immutable. */
public final class Verdicts {
    /** Ascending. The other arrays have the same indexes. */
    final long[] positions;

    final int[] failures;
    final int[] knownOutcomes;
    final long[] ownPassedLow;
    final long[] ownPassedHigh;
    private final long hash;

    private record LocalCheck(int index, int rank) {}

    private final Set<LocalCheck> waitingLocalChecks = new HashSet<>();

    /** Captures the operations through lastPosition, except evicted ones. graph must be drained. */
    public Verdicts(DependencyGraph graph, long lastPosition) {
        positions = Arrays.stream(graph.listResidentPositions())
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
            for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
                if (entry.rank >= Rank.FIRST_LOCAL && entry.getCode() != Entry.SETTLED) {
                    waitingLocalChecks.add(new LocalCheck(index, entry.rank));
                }
            }
            failures[index] = decision.getFailure();
            knownOutcomes[index] = decision.knownOutcome;
            ownPassedLow[index] = decision.getOwnPassedLow();
            ownPassedHigh[index++] = decision.getOwnPassedHigh();
        }
        hash = UndecidedHash.computeHash(graph, lastPosition);
    }

    /** Returns whether the check at rank of the operation at index has not passed. */
    boolean isWaiting(int index, int rank) {
        return rank >= Rank.FIRST_LOCAL
                ? waitingLocalChecks.contains(new LocalCheck(index, rank))
                : ((rank < Long.SIZE ? ownPassedLow : ownPassedHigh)[index] >>> rank & 1) == 0;
    }

    public long getHash() {
        return hash;
    }
}
