package com.hexmoor.server.engine.plan;

import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;

/** The undecoded operations of one input. */
public final class PlanInput extends Padded {
    public byte[] bytes = new byte[0];

    /** Whether the records are being replayed from this replica's history. */
    public boolean inHistory;

    /** The number of operations whose cache lines the workers hold. */
    int sharedCount;

    public int count;
    public long[] positions = new long[0];
    long[] timesMillis = new long[0];
    long[] historySlots = new long[0];
    int[] knownOutcomes = new int[0];
    int[] payloadOffsets = new int[0];
    int[] payloadLengths = new int[0];

    /** Takes the previous operations' cache lines back from the workers. The input must be empty. */
    public void acquireLines() {
        Arrays.fill(positions, 0, sharedCount, 0);
        Arrays.fill(timesMillis, 0, sharedCount, 0);
        Arrays.fill(historySlots, 0, sharedCount, 0);
        Arrays.fill(knownOutcomes, 0, sharedCount, 0);
        Arrays.fill(payloadOffsets, 0, sharedCount, 0);
        Arrays.fill(payloadLengths, 0, sharedCount, 0);
        sharedCount = 0;
    }

    /** Loads a range of operations with their payloads. The caller must consume the result. */
    long loadOperations(int start, int limit) {
        return start == limit
                ? 0
                : CacheLines.load(positions, start, limit)
                        + CacheLines.load(timesMillis, start, limit)
                        + CacheLines.load(historySlots, start, limit)
                        + CacheLines.load(knownOutcomes, start, limit)
                        + CacheLines.load(payloadOffsets, start, limit)
                        + CacheLines.load(payloadLengths, start, limit)
                        + CacheLines.load(bytes, payloadOffsets[start], payloadOffsets[limit - 1]);
    }

    public void addOperation(
            long position, long timeMillis, long historySlot, int knownOutcome, int offset, int length) {
        if (count == positions.length) {
            growArrays(Math.max(8, 2 * count));
        }
        positions[count] = position;
        timesMillis[count] = timeMillis;
        historySlots[count] = historySlot;
        knownOutcomes[count] = knownOutcome;
        payloadOffsets[count] = offset;
        payloadLengths[count++] = length;
    }

    private void growArrays(int capacity) {
        positions = Arrays.copyOf(positions, capacity);
        timesMillis = Arrays.copyOf(timesMillis, capacity);
        historySlots = Arrays.copyOf(historySlots, capacity);
        knownOutcomes = Arrays.copyOf(knownOutcomes, capacity);
        payloadOffsets = Arrays.copyOf(payloadOffsets, capacity);
        payloadLengths = Arrays.copyOf(payloadLengths, capacity);
    }
}
