package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.frame.FrameLimits;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;

/**
 * Merges the records of a reader's ledgers into one page, by position. An event is added once every requested ledger of it has
 * been read that far. Otherwise its ledgers stop before it, and the others continue.
 */
final class EventMerge {
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** Bounds the time of a merge whose records are mostly other principals' rejections. */
    private static final int MAX_RECORD_COUNT = 2 * FrameLimits.MAX_ITEMS;

    private static final Comparator<EventSource> BY_POSITION =
            (first, second) -> first.getPosition() != second.getPosition()
                    ? Long.compare(first.getPosition(), second.getPosition())
                    : Integer.compare(first.ledger, second.ledger);

    /** For each ledger, the position through which its records are available. After the merge, the positions of the next cursor. */
    final long[] endPositions;

    /** The number of records that were decoded. */
    int recordCount;

    /** Whether a limit has ended the page before an available record. */
    boolean isTruncated;

    /** Whether a ledger has stopped at a record that the gateway cannot name yet. */
    boolean awaitsNames;

    private final long[] startPositions;
    private final BitSet requestedLedgers;
    private final PriorityQueue<EventSource> sources = new PriorityQueue<>(2, BY_POSITION);

    EventMerge(long[] startPositions, BitSet requestedLedgers) {
        this.startPositions = startPositions;
        this.requestedLedgers = requestedLedgers;
        endPositions = startPositions.clone();
    }

    /** Declares that ledger has no record for the reader through endPosition. */
    void skipLedgerThrough(int ledger, long endPosition) {
        endPositions[ledger] = Math.max(startPositions[ledger], endPosition);
    }

    /** chunks must have each record of subscription after the ledger's start position and through endPosition. */
    void addChunks(int ledger, List<EventChunk> chunks, Subscription subscription, long endPosition) {
        endPositions[ledger] = Math.max(startPositions[ledger], endPosition);
        advanceSource(new EventSource(ledger, chunks, subscription, startPositions[ledger]));
    }

    void writeEvents(EventPageWriter writer, int limit) {
        long lastEventPosition = 0;
        for (EventSource source = sources.poll(); source != null; source = sources.poll()) {
            long position = source.getPosition();
            if (position == lastEventPosition) {
                advanceSource(source);
                continue;
            }
            if (writer.getEventCount() == limit
                    || writer.getByteCount() >= MAX_PAGE_BYTES
                    || recordCount == MAX_RECORD_COUNT) {
                isTruncated = true;
                requestedLedgers.stream().forEach(ledger -> stopLedgerBefore(ledger, position));
                return;
            }
            recordCount++;
            if (!writer.loadRecord(source)) {
                advanceSource(source);
            } else if (!writer.canNameRecord()) {
                awaitsNames = true;
                stopLedgerBefore(source.ledger, position);
            } else if (hasEventLedger(writer, ledger -> startPositions[ledger] >= position)) {
                // The cursor has returned this event in a read of other ledgers.
                advanceSource(source);
            } else if (hasEventLedger(
                    writer, ledger -> requestedLedgers.get(ledger) && endPositions[ledger] < position)) {
                stopLedgerBefore(source.ledger, position);
            } else {
                writer.addEvent(source);
                lastEventPosition = position;
                advanceSource(source);
            }
        }
    }

    private static boolean hasEventLedger(EventPageWriter writer, IntPredicate condition) {
        for (int index = 0; index < writer.operation.participantCount; index++) {
            int ledger = writer.operation.participants[index];
            if (condition.test(ledger) && writer.isEventLedger(ledger)) {
                return true;
            }
        }
        return false;
    }

    private void advanceSource(EventSource source) {
        if (source.readNext()) {
            sources.add(source);
        }
    }

    private void stopLedgerBefore(int ledger, long position) {
        endPositions[ledger] = Math.max(startPositions[ledger], Math.min(endPositions[ledger], position - 1));
    }
}
