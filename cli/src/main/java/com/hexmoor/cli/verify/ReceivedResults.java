package com.hexmoor.cli.verify;

import static com.hexmoor.cli.verify.Fingerprints.appendValue;

import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * The final results that a client received, kept so that they can be compared with the published order: one bit for
 * each position reported, and the sum of the results' fingerprints. A result that repeats a position is kept whole,
 * because the sum counts each position once. Any thread may add results.
 */
public final class ReceivedResults {
    private static final int PAGE_SHIFT = 22;
    private static final int MAX_PAGES = 1 << 16;

    private final long startPosition;
    private final AtomicReferenceArray<AtomicLongArray> pages = new AtomicReferenceArray<>(MAX_PAGES);
    private final LongAdder fingerprintSum = new LongAdder();
    /** Pairs of position and fingerprint. The builder grows without copying, so it never pauses a connection. */
    private final LongStream.Builder repeats = LongStream.builder();

    private long lowestRepeatedPosition = Long.MAX_VALUE;

    /** startPosition is the end of the log before the first submission. */
    public ReceivedResults(long startPosition) {
        this.startPosition = startPosition;
    }

    /**
     * Adds the result of the operation whose {@link Fingerprints#hashContent} is content. Returns true if it is the
     * first result of a new operation; a result with isRetry is never the first.
     */
    public boolean addResult(long content, int outcome, long position, long timeMillis, boolean isRetry) {
        long fingerprint = hashResult(content, outcome & ~Outcome.markDuplicate(0), position, timeMillis);
        if (!isRetry && position > startPosition && markPosition(position)) {
            fingerprintSum.add(fingerprint);
            return true;
        }
        synchronized (repeats) {
            repeats.add(position).add(fingerprint);
            lowestRepeatedPosition = Math.min(lowestRepeatedPosition, position);
        }
        return false;
    }

    /** Returns the content of a resolution's result, which lacks the legs that the gateway copies from the hold. */
    public static long hashResolution(HoldState requestedState, long idHigh, long idLow, long holdPosition) {
        return appendValue(
                appendValue(appendValue(Fingerprints.mixBits(~requestedState.getWireValue()), idHigh), idLow),
                holdPosition);
    }

    /** Ends the adding of results. */
    public Comparison startComparison(Mismatches mismatches) {
        synchronized (repeats) {
            return new Comparison(repeats.build().toArray(), mismatches);
        }
    }

    private static long hashResult(long content, int outcome, long position, long timeMillis) {
        return appendValue(appendValue(appendValue(content, outcome), position), timeMillis);
    }

    private boolean markPosition(long position) {
        long index = position - startPosition;
        int pageIndex = Math.toIntExact(index >>> PAGE_SHIFT);
        if (pages.get(pageIndex) == null) {
            pages.compareAndSet(pageIndex, null, new AtomicLongArray((1 << PAGE_SHIFT) / Long.SIZE));
        }
        AtomicLongArray page = Objects.requireNonNull(pages.get(pageIndex));
        long bit = 1L << index;
        return (page.getAndAccumulate(getWordIndex(index), bit, (word, mask) -> word | mask) & bit) == 0;
    }

    private boolean isMarked(long position) {
        long index = position - startPosition;
        AtomicLongArray page = index <= 0 ? null : pages.get((int) (index >>> PAGE_SHIFT));
        return page != null && (page.get(getWordIndex(index)) & 1L << index) != 0;
    }

    private static int getWordIndex(long index) {
        return (int) (index & ((1 << PAGE_SHIFT) - 1)) / Long.SIZE;
    }

    /** One pass over the published order. */
    public final class Comparison {
        private static final int FINGERPRINT = 1;

        private final RecordTable repeatsByPosition = new RecordTable(2);
        private final Mismatches mismatches;
        private long publishedSum;
        private long foundRepeatCount;

        private Comparison(long[] repeatPairs, Mismatches mismatches) {
            this.mismatches = mismatches;
            for (int index = 0; index < repeatPairs.length; index += 2) {
                long position = repeatPairs[index];
                int record = repeatsByPosition.findRecord(position);
                if (record == RecordTable.NOT_FOUND) {
                    record = repeatsByPosition.findOrInsertRecord(position);
                    repeatsByPosition.setField(record, FINGERPRINT, repeatPairs[index + 1]);
                } else if (repeatsByPosition.getField(record, FINGERPRINT) != repeatPairs[index + 1]) {
                    mismatches.addMismatch("position " + position + ": the client received two different results");
                }
            }
        }

        /** Returns the position after which the pass must start, at the latest. */
        public long getStartPosition() {
            return Math.max(0, Math.min(startPosition, lowestRepeatedPosition - 1));
        }

        /** Returns true if the client received a result with this record's position. */
        public boolean compareRecord(LogRecord record) {
            boolean isFirstResult = isMarked(record.position);
            int repeat = repeatsByPosition.findRecord(record.position);
            if (!isFirstResult && repeat == RecordTable.NOT_FOUND) {
                return false;
            }
            Operation operation = record.operation;
            long content = operation.resolvesHold()
                    ? hashResolution(
                            operation.getRequestedState(), operation.idHigh, operation.idLow, operation.holdPosition)
                    : Fingerprints.hashContent(operation);
            long fingerprint = hashResult(content, record.outcome, record.position, record.timeMillis);
            publishedSum += isFirstResult ? fingerprint : 0;
            if (repeat != RecordTable.NOT_FOUND) {
                foundRepeatCount++;
                if (repeatsByPosition.getField(repeat, FINGERPRINT) != fingerprint) {
                    mismatches.addMismatch(
                            "position " + record.position + ": the result of a retry differs from the published order");
                }
            }
            return true;
        }

        /** Call after the last record. */
        public void finishComparison() {
            if (publishedSum != fingerprintSum.sum()) {
                mismatches.addMismatch("the results that the client received differ from the published order");
            }
            if (foundRepeatCount != repeatsByPosition.getSize()) {
                mismatches.addMismatch((repeatsByPosition.getSize() - foundRepeatCount)
                        + " retries have a position that the published order lacks");
            }
        }
    }
}
