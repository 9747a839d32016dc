package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Verifies a whole history at a limited rate, so that damage is repaired while the siblings are still intact. A pass
 * starts at a random position and wraps around, so frequent restarts leave no part unread. {@link History#doWork} throws
 * for the damage that it finds.
 */
public final class HistoryScrubber {
    private static final int STEP_BYTES = 256 << 10;
    private static final long MAX_FIRST_PAUSE_NANOS = 600_000_000_000L;
    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private record Step(long nextPosition, long byteCount) {}

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final History history;
    private final double nanosPerByte;
    private final long pauseNanos;

    /** Long.MAX_VALUE while a step runs, or if scrubbing is off. */
    private long nextStepNanos;

    // A pass reads [passStartPosition, passEndPosition], and then [1, passStartPosition).
    private long passStartPosition;
    private long passEndPosition;

    /** 0 between passes. */
    private long nextPosition;

    private long completedPassCount;

    public HistoryScrubber(NodeRuntime runtime, History history) {
        this.runtime = runtime;
        this.history = history;
        queue = runtime.createBackgroundQueue("history-scrub");
        Settings settings = runtime.getCluster().settings();
        long nodeBytesPerSecond = settings.getLong("history_scrub_bytes_per_second", 4 << 20);
        nanosPerByte = 1e9 * Math.max(1, runtime.getSelf().ledgers().size()) / nodeBytesPerSecond;
        pauseNanos = settings.getLong("history_scrub_pause_millis", 6 * 3_600_000) * 1_000_000;
        nextStepNanos = nodeBytesPerSecond == 0
                ? Long.MAX_VALUE
                : runtime.getNanoTime() + Math.min(pauseNanos, MAX_FIRST_PAUSE_NANOS);
    }

    public long getCompletedPassCount() {
        return completedPassCount;
    }

    /** Starts a due step, and returns when to call again. Every record through decidedPosition has an outcome. */
    public long doWork(long nowNanos, long decidedPosition) {
        if (nowNanos >= nextStepNanos) {
            nextStepNanos = Long.MAX_VALUE;
            if (nextPosition == 0) {
                passEndPosition = history.getEndPosition();
                passStartPosition = 1 + runtime.getRandom().nextLong(passEndPosition + 1);
                nextPosition = passStartPosition;
            }
            startStep(decidedPosition);
        }
        return nextStepNanos;
    }

    private void startStep(long decidedPosition) {
        long fromPosition = nextPosition;
        long throughPosition = passEndPosition;
        history.scan(
                queue,
                scanner -> verifyRecords(scanner, fromPosition, throughPosition, decidedPosition),
                this::finishStep,
                _ -> nextStepNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS);
    }

    private void finishStep(Step step) {
        nextPosition = step.nextPosition;
        nextStepNanos = runtime.getNanoTime() + (long) (step.byteCount * nanosPerByte);
        if (nextPosition > passEndPosition && passStartPosition > 1) {
            passEndPosition = passStartPosition - 1;
            passStartPosition = 1;
            nextPosition = 1;
        } else if (nextPosition > passEndPosition) {
            completedPassCount++;
            nextPosition = 0;
            nextStepNanos += pauseNanos;
        }
    }

    /** Verifies about STEP_BYTES of the records in [fromPosition, throughPosition], and the marks stored with them. */
    private static Step verifyRecords(
            HistoryScanner scanner, long fromPosition, long throughPosition, long decidedPosition) {
        HistoryRecord record = scanner.record;
        long byteCount = 0;
        boolean hasRecord = scanner.seekPosition(fromPosition);
        for (; hasRecord && record.position <= throughPosition; hasRecord = scanner.next()) {
            if (record.outcome == Outcome.UNDECIDED && record.position <= decidedPosition) {
                throw new CorruptDataException("the history lacks the outcome of position=" + record.position);
            }
            byteCount += record.payloadLength;
            if (scanner.isAtBlockEnd()) {
                scanner.findMark(record.position);
                if (byteCount >= STEP_BYTES) {
                    return new Step(record.position + 1, byteCount);
                }
            }
        }
        return new Step(throughPosition + 1, byteCount);
    }
}
