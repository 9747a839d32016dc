package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;

/** The undecoded operations of one input. */
public final class PlanInput extends Padded {
    private static final long BYTES_PER_OPERATION = 3 * Long.BYTES + 3 * Integer.BYTES;
    private static final byte[] NO_BYTES = {};

    public byte[] bytes = NO_BYTES;

    /** Whether the records are being replayed from this replica's history. */
    public boolean inHistory;

    /** The time from which the operations are overdue, if they are still undecided. */
    public long repairNanos;

    public int count;
    public long[] positions = new long[0];
    long[] timesMillis = new long[0];
    long[] historySlots = new long[0];
    int[] knownOutcomes = new int[0];
    int[] payloadOffsets = new int[0];
    int[] payloadLengths = new int[0];

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    public PlanInput reset(byte[] newBytes, boolean isInHistory, long newRepairNanos) {
        bytes = newBytes;
        inHistory = isInHistory;
        repairNanos = newRepairNanos;
        count = 0;
        return this;
    }

    /** Lets go of the message that held the operations. */
    public void releaseBytes() {
        bytes = NO_BYTES;
    }

    public void addOperation(long position, long timeMillis, int knownOutcome, int offset, int length) {
        if (count == positions.length) {
            resizeArrays(Math.max(8, 2 * count));
        }
        positions[count] = position;
        timesMillis[count] = timeMillis;
        knownOutcomes[count] = knownOutcome;
        payloadOffsets[count] = offset;
        payloadLengths[count++] = length;
    }

    /** Appends the operations to history unless they come from it. Decoding writes their payloads. */
    public void reserveRecords(History history) {
        if (!inHistory && count > 0) {
            history.reserveAll(positions, timesMillis, payloadLengths, count, historySlots);
        }
    }

    /** Returns the sum of {@link InputHash#hashRecord} over the operations. */
    public long sumInputHashes() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += InputHash.hashRecord(
                    positions[index], timesMillis[index], bytes, payloadOffsets[index], payloadLengths[index]);
        }
        return sum;
    }

    /** Frees the arrays of an empty input if they exceed maxBytes, and returns their size afterwards. */
    public long trimArrays(long maxBytes) {
        if (positions.length * BYTES_PER_OPERATION > maxBytes) {
            resizeArrays(0);
        }
        return positions.length * BYTES_PER_OPERATION;
    }

    private void resizeArrays(int capacity) {
        positions = Arrays.copyOf(positions, capacity);
        timesMillis = Arrays.copyOf(timesMillis, capacity);
        historySlots = Arrays.copyOf(historySlots, capacity);
        knownOutcomes = Arrays.copyOf(knownOutcomes, capacity);
        payloadOffsets = Arrays.copyOf(payloadOffsets, capacity);
        payloadLengths = Arrays.copyOf(payloadLengths, capacity);
    }
}
