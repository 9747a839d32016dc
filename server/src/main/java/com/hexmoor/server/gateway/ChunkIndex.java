package com.hexmoor.server.gateway;

import java.util.Arrays;

/** What a chunk needs to apply the relays' short records: its entries by ledger, and the participants that passed. */
final class ChunkIndex {
    private static final int NO_ENTRY = -1;

    private final TrackedChunk chunk;

    /** By ledger: the first entry on that ledger alone that may be unanswered. */
    private final int[] firstEntries;

    /** By entry: for a single-ledger operation its ledger's next entry, and otherwise a bit for each passed participant. */
    private final int[] entryStates;

    ChunkIndex(TrackedChunk chunk) {
        this.chunk = chunk;
        entryStates = new int[chunk.getEntryCount()];
        int highestLedger = 0;
        for (int index = 0; index < entryStates.length; index++) {
            highestLedger = Math.max(highestLedger, chunk.getLedger(index, 0));
        }
        firstEntries = new int[highestLedger + 1];
        Arrays.fill(firstEntries, NO_ENTRY);
        for (int index = entryStates.length - 1; index >= 0; index--) {
            int ledger = chunk.getLedger(index, 0);
            if (ledger == chunk.getLedger(index, 1)) {
                entryStates[index] = firstEntries[ledger];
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
        return entryStates[index];
    }

    /** Adds a merge to a multi-ledger entry, and returns whether every participant has now passed. */
    boolean addMerge(int index, int pendingParticipants) {
        entryStates[index] |= ~pendingParticipants;
        return ~entryStates[index] == 0;
    }
}
