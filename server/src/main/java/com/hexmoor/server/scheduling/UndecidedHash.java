package com.hexmoor.server.scheduling;

import org.agrona.collections.LongHashSet;

/**
 * Hashes what a checkpoint stores of its undecided operations, and no replay computes again: their verdicts, their unsettled checks,
 * and their effects. Two correct replicas reach equal values once both have settled the same checks.
 */
public final class UndecidedHash {
    private UndecidedHash() {}

    /** Covers the operations through lastPosition. Must follow {@link DependencyGraph#resolveDecidedChecks}. */
    public static long computeHash(DependencyGraph graph, long lastPosition) {
        var hash = new long[1];
        var rejectedPositions = new LongHashSet();
        for (Decision decision = graph.getOldest();
                decision != null && decision.position <= lastPosition;
                decision = graph.getNewer(decision)) {
            hash[0] += hashValues(
                    decision.position, decision.getFailure(), decision.getOwnPassedLow(), decision.getOwnPassedHigh());
            if (decision.getFailure() != Decision.NO_FAILURE) {
                rejectedPositions.add(decision.position);
            }
            for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
                hash[0] += hashEntry(decision, entry);
            }
        }
        UndecidedLegs.visitLegs(graph, (position, account, amount) -> {
            if (amount != 0 && position <= lastPosition && !rejectedPositions.contains(position)) {
                hash[0] += hashValues(~position, account, amount, 0);
            }
        });
        return hash[0];
    }

    /** A settled check has no term, because one replica may keep it in an entry and another as an unordered leg. */
    private static long hashEntry(Decision decision, Entry entry) {
        long seed = hashValues(decision.position, entry.queue.account, entry.rank, 0);
        long hash = 0;
        if (entry.getCode() != Entry.SETTLED
                && entry.getCode() != Entry.UNBOUND
                && entry.rank < decision.getFailedRank()) {
            hash += hashValues(seed, entry.getCode(), entry.getMinimum(), entry.getMaximum());
        }
        if (entry.isUpdate && decision.getFailure() == Decision.NO_FAILURE) {
            hash += hashValues(~seed, entry.getDetail().overdraftLimit, entry.getDetail().state, 0);
        }
        return hash;
    }

    private static long hashValues(long first, long second, long third, long fourth) {
        return mixValue(mixValue(mixValue(mixValue(0, first), second), third), fourth);
    }

    private static long mixValue(long hash, long value) {
        long product = (hash ^ value) * 0x9E37_79B9_7F4A_7C15L;
        return product ^ (product >>> Integer.SIZE);
    }
}
