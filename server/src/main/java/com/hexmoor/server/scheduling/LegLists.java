package com.hexmoor.server.scheduling;

import java.util.Arrays;

/** Numbered lists of legs in flat arrays, for regrouping a graph's legs by account or by operation. */
final class LegLists {
    @FunctionalInterface
    interface Visitor {
        void visitLeg(int reference, int rank, long amount);
    }

    // Leg 0 ends a list.
    private final int[] lastLegs;
    private int[] previousLegs;
    private int[] references;
    private byte[] ranks;
    private long[] amounts;
    private int legCount;

    LegLists(int listCount, int expectedLegCount) {
        lastLegs = new int[listCount];
        previousLegs = new int[expectedLegCount + 1];
        references = new int[expectedLegCount + 1];
        ranks = new byte[expectedLegCount + 1];
        amounts = new long[expectedLegCount + 1];
    }

    /** reference is any value by which the caller identifies the leg. */
    void addLeg(int listIndex, int reference, int rank, long amount) {
        int leg = ++legCount;
        if (leg == amounts.length) {
            previousLegs = Arrays.copyOf(previousLegs, 2 * leg);
            references = Arrays.copyOf(references, 2 * leg);
            ranks = Arrays.copyOf(ranks, 2 * leg);
            amounts = Arrays.copyOf(amounts, 2 * leg);
        }
        previousLegs[leg] = lastLegs[listIndex];
        references[leg] = reference;
        ranks[leg] = (byte) rank;
        amounts[leg] = amount;
        lastLegs[listIndex] = leg;
    }

    /** Visits the legs of a list, the last one first. */
    void visitLegs(int listIndex, Visitor visitor) {
        for (int leg = lastLegs[listIndex]; leg != 0; leg = previousLegs[leg]) {
            visitor.visitLeg(references[leg], ranks[leg], amounts[leg]);
        }
    }
}
