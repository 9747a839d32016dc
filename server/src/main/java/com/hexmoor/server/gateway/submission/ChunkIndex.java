package com.hexmoor.server.gateway.submission;

import java.util.Arrays;

/** What a chunk needs to apply the relays' committed ranges: its single-ledger entries by ledger. */
final class ChunkIndex {
    private static final int NO_ENTRY = -1;

    private final TrackedChunk chunk;

    /** By ledger: the first entry on that ledger alone that may be unanswered. */
    private final int[] firstEntries;

    /** By entry: the next entry on the same ledger alone. */
    private final int[] nextEntries;

    ChunkIndex(TrackedChunk chunk) {
        this.chunk = chunk;
        nextEntries = new int[chunk.getEntryCount()];
        int highestLedger = 0;
        for (int index = 0; index < nextEntries.length; index++) {
            highestLedger = Math.max(highestLedger, chunk.getLedger(index, 0));
        }
        firstEntries = new int[highestLedger + 1];
        Arrays.fill(firstEntries, NO_ENTRY);
        for (int index = nextEntries.length - 1; index >= 0; index--) {
            int ledger = chunk.getLedger(index, 0);
            if (ledger == chunk.getLedger(index, 1)) {
                nextEntries[index] = firstEntries[ledger];
                firstEntries[ledger] = index;
            }
        }
    }

    /** Returns the first unanswered entry on ledger alone, or a negative number. */
    int findFirstEntry(int ledger) {
        if (ledger >= firstEntries.length) {
            return NO_ENTRY;
        }
        while (firstEntries[ledger] != NO_ENTRY && chunk.getSubmission(firstEntries[ledger]) == null) {
            firstEntries[ledger] = findNextEntry(firstEntries[ledger]);
        }
        return firstEntries[ledger];
    }

    /** Returns the next entry of the same ledger, answered or not, or a negative number. */
    int findNextEntry(int index) {
        return nextEntries[index];
    }
}
