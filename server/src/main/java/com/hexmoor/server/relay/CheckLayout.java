package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.Operation;

/**
 * The participant of each of an operation's legs and conditions, in one long. A relay needs no more of an operation
 * than this and its ledgers, and decoding its record instead costs cache misses.
 *
 * <p>From the lowest bit: the leg count, the condition count, and a participant index for each check. A flag above them
 * distinguishes a layout from a ring offset.
 */
final class CheckLayout {
    static final long NOT_PACKED = 0;
    static final int MAX_CHECKS = 17;

    private static final long FLAG = 1L << 62;
    private static final int COUNT_BITS = 5;
    private static final int INDEX_BITS = 3;

    private CheckLayout() {}

    static boolean isLayout(long location) {
        return location >= FLAG;
    }

    /** Returns the layout of an operation with at most 8 participants, or NOT_PACKED if it has too many checks. */
    static long pack(Operation operation) {
        if (operation.legCount + operation.conditionCount > MAX_CHECKS) {
            return NOT_PACKED;
        }
        long indexes = 0;
        for (int condition = operation.conditionCount - 1; condition >= 0; condition--) {
            indexes = indexes << INDEX_BITS | operation.findParticipant(operation.conditionLedgers[condition]);
        }
        for (int leg = operation.legCount - 1; leg >= 0; leg--) {
            indexes = indexes << INDEX_BITS | operation.findParticipant(operation.legLedgers[leg]);
        }
        return FLAG | (indexes << COUNT_BITS | operation.conditionCount) << COUNT_BITS | operation.legCount;
    }

    /** Sets the counts and the ledgers of the legs and conditions of operation, whose participants must be set. */
    static void unpack(long layout, Operation operation) {
        operation.legCount = (int) layout & ((1 << COUNT_BITS) - 1);
        operation.conditionCount = (int) (layout >>> COUNT_BITS) & ((1 << COUNT_BITS) - 1);
        long indexes = layout >>> (2 * COUNT_BITS);
        for (int leg = 0; leg < operation.legCount; leg++, indexes >>>= INDEX_BITS) {
            operation.legLedgers[leg] = getLedger(indexes, operation);
        }
        for (int condition = 0; condition < operation.conditionCount; condition++, indexes >>>= INDEX_BITS) {
            operation.conditionLedgers[condition] = getLedger(indexes, operation);
        }
    }

    private static int getLedger(long indexes, Operation operation) {
        return operation.participants[(int) indexes & ((1 << INDEX_BITS) - 1)];
    }
}
