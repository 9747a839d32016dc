package com.hexmoor.server.relay;

/**
 * Merges the passing reads of recent multi-ledger operations, in a ring of four longs each. Most FX transfers need no
 * more than this, so they never enter the relay's graph.
 */
final class ReadMerges {
    /** The location of an operation whose entry has been reused. */
    static final long FORGOTTEN = -1;

    private static final int POSITION = 0;

    /** The ring offset of the operation's record; in a compact merge, it may be a {@link CheckLayout} instead. */
    private static final int LOCATION = 1;

    private static final int LEDGERS = 2;

    /** The tightest read above the bit set of the participants that have passed. */
    private static final int READS = 3;

    private static final int ENTRY_LONGS = 4;
    private static final int LEDGER_BITS = 12;
    private static final int MAX_PARTICIPANTS = 5;
    private static final int COUNT_SHIFT = LEDGER_BITS * MAX_PARTICIPANTS;
    private static final long MAX_READ = Long.MAX_VALUE >>> 8 & ~0xFL;

    private final long[] entries;
    private int nextMerge;

    ReadMerges(int capacity) {
        entries = new long[Math.max(1, capacity) * ENTRY_LONGS];
    }

    /** Returns the ledgers in one long, or 0 if they do not fit. */
    static long packLedgers(int[] ledgers, int ledgerCount) {
        long packedLedgers = (long) ledgerCount << COUNT_SHIFT;
        int ledgerBits = 0;
        for (int index = 0; index < ledgerCount; index++) {
            packedLedgers |= (long) ledgers[index] << (index * LEDGER_BITS);
            ledgerBits |= ledgers[index];
        }
        return ledgerCount <= MAX_PARTICIPANTS && ledgerBits >>> LEDGER_BITS == 0 ? packedLedgers : 0;
    }

    /** Starts the merge of an operation, reusing the oldest entry, and returns its handle. */
    int start(long position, long location, long packedLedgers) {
        int merge = nextMerge;
        nextMerge = merge + ENTRY_LONGS == entries.length ? 0 : merge + ENTRY_LONGS;
        entries[merge + POSITION] = position;
        entries[merge + LOCATION] = location;
        entries[merge + LEDGERS] = packedLedgers;
        entries[merge + READS] = MAX_READ << 8;
        return merge;
    }

    /** Returns whether merge still belongs to position, and holds all of its participants. */
    boolean isCompact(int merge, long position) {
        return entries[merge + POSITION] == position && entries[merge + LEDGERS] != 0;
    }

    long findLocation(int merge, long position) {
        return entries[merge + POSITION] == position ? entries[merge + LOCATION] : FORGOTTEN;
    }

    /** Adds a participant's reads to a compact merge, and returns whether every participant's are now in. */
    boolean addPassed(int merge, int participantIndex, long tightestRead) {
        int passed = getPassedParticipants(merge) | 1 << participantIndex;
        entries[merge + READS] = Math.min(getTightestRead(merge), tightestRead) << 8 | passed;
        return Integer.bitCount(passed) == entries[merge + LEDGERS] >>> COUNT_SHIFT;
    }

    int getPassedParticipants(int merge) {
        return (int) entries[merge + READS] & 0xFF;
    }

    long getTightestRead(int merge) {
        return entries[merge + READS] >>> 8;
    }

    /** Copies a compact merge's ledgers to target, and returns their count. */
    int copyParticipants(int merge, int[] target) {
        long packedLedgers = entries[merge + LEDGERS];
        for (int index = 0; index < MAX_PARTICIPANTS; index++) {
            target[index] = (int) (packedLedgers >>> (index * LEDGER_BITS)) & ((1 << LEDGER_BITS) - 1);
        }
        return (int) (packedLedgers >>> COUNT_SHIFT);
    }
}
