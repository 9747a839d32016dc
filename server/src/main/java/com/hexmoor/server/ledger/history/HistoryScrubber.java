package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Verifies a local history at a limited rate, so that damage is repaired while the siblings are still intact. A pass
 * starts at a random position and wraps around, so frequent restarts leave no part unread. A damaged sealed segment
 * is then repaired; for other damage, {@link History#doWork} throws.
 */
final class HistoryScrubber {
    private static final int STEP_BYTES = 1 << 20;

    private record Step(long nextPosition, long byteCount) {}

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final History history;
    private final ScrubSchedule schedule;

    // A pass reads [passStartPosition, passEndPosition], and then [1, passStartPosition).
    private long passStartPosition;
    private long passEndPosition;

    /** 0 between passes. */
    private long nextPosition;

    private long completedPassCount;

    HistoryScrubber(NodeRuntime runtime, History history) {
        this.runtime = runtime;
        this.history = history;
        queue = runtime.createBackgroundQueue("history-scrub");
        schedule = new ScrubSchedule(runtime);
    }

    long getCompletedPassCount() {
        return completedPassCount;
    }

    /** Starts a due step, and returns when to call again. Every record through decidedPosition has an outcome. */
    long doWork(long nowNanos, long decidedPosition) {
        if (schedule.startStepIfDue(nowNanos)) {
            if (nextPosition == 0) {
                passEndPosition = history.getEndPosition();
                passStartPosition = 1 + runtime.getRandom().nextLong(history.getLocalPosition(), passEndPosition + 1);
                nextPosition = passStartPosition;
            }
            startStep(decidedPosition);
        }
        return schedule.getDeadlineNanos();
    }

    private void startStep(long decidedPosition) {
        long fromPosition = Math.max(nextPosition, history.getLocalPosition() + 1);
        long throughPosition = passEndPosition;
        boolean startsPass = nextPosition == passStartPosition;
        history.scan(
                queue,
                scanner -> {
                    if (startsPass) {
                        // No step reads the entries of the deleted segments, but snapshots copy them.
                        scanner.store.digests.verifyEntries(scanner.store.deleted.segmentCount());
                    }
                    return verifyRecords(scanner, fromPosition, throughPosition, decidedPosition);
                },
                this::finishStep,
                _ -> schedule.retryStep());
    }

    private void finishStep(Step step) {
        nextPosition = step.nextPosition;
        if (nextPosition > passEndPosition && passStartPosition > 1) {
            passEndPosition = passStartPosition - 1;
            passStartPosition = 1;
            nextPosition = 1;
        } else if (nextPosition > passEndPosition) {
            completedPassCount++;
            nextPosition = 0;
        }
        schedule.finishStep(step.byteCount, nextPosition == 0);
    }

    /** Verifies the sealed segment with fromPosition, or else about STEP_BYTES of the records from there through throughPosition. */
    private static Step verifyRecords(
            HistoryScanner scanner, long fromPosition, long throughPosition, long decidedPosition) {
        HistoryRecord record = scanner.record;
        long byteCount = 0;
        // Opening the segment again also verifies its index and footer.
        scanner.store.evictSegment(scanner.store.findSegment(fromPosition));
        if (fromPosition <= scanner.getSealedPosition()) {
            SegmentRange range = scanner.findSealedSegment(fromPosition);
            scanner.store.verifyDigest(range.number());
            return new Step(range.lastPosition() + 1, scanner.getSegmentBytes());
        }
        boolean hasRecord = scanner.seekPosition(fromPosition);
        for (; hasRecord && record.position <= throughPosition; hasRecord = scanner.next()) {
            if (record.outcome == Outcome.UNDECIDED && record.position <= decidedPosition) {
                throw new CorruptDataException("the history lacks the outcome of position=" + record.position);
            }
            byteCount += record.payloadLength;
            if (scanner.isAtBlockEnd() && byteCount >= STEP_BYTES) {
                return new Step(record.position + 1, byteCount);
            }
        }
        return new Step(throughPosition + 1, byteCount);
    }
}
