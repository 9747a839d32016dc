package com.hexmoor.server.relay.evaluation;

import java.util.Arrays;
import org.agrona.collections.LongLongConsumer;

/** The recent ranges of positions in which one copy has committed every operation on its ledger alone. */
final class CommittedRanges {
    /** The first and the last position of each range, ascending. */
    private long[] positions = {};

    private int rangeCount;

    int getRangeCount() {
        return rangeCount;
    }

    /** Also removes the ranges that do not precede the new one, which the copy has executed again. */
    void addRange(long firstPosition, long lastPosition) {
        rangeCount = findRange(firstPosition);
        if (2 * rangeCount == positions.length) {
            positions = Arrays.copyOf(positions, Math.max(16, 2 * positions.length));
        }
        positions[2 * rangeCount] = firstPosition;
        positions[2 * rangeCount + 1] = lastPosition;
        rangeCount++;
    }

    boolean containsPosition(long position) {
        int index = findRange(position);
        return index < rangeCount && positions[2 * index] <= position;
    }

    /** Passes consumer the first and last position of each intersection with [firstPosition, lastPosition]. */
    void visitIntersections(long firstPosition, long lastPosition, LongLongConsumer consumer) {
        for (int index = findRange(firstPosition);
                index < rangeCount && positions[2 * index] <= lastPosition;
                index++) {
            consumer.accept(
                    Math.max(firstPosition, positions[2 * index]), Math.min(lastPosition, positions[2 * index + 1]));
        }
    }

    void removeOlderHalf() {
        int keptCount = rangeCount / 2;
        positions = Arrays.copyOfRange(positions, 2 * (rangeCount - keptCount), 2 * rangeCount);
        rangeCount = keptCount;
    }

    /** Returns the index of the first range that ends at or after position, or rangeCount. */
    private int findRange(long position) {
        int index = Arrays.binarySearch(positions, 0, 2 * rangeCount, position);
        return (index < 0 ? ~index : index) / 2;
    }
}
