package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Verifies a whole history at a limited rate, so that damage is repaired while the siblings are still intact. A pass
 * starts at a random segment and wraps around, so frequent restarts leave no part unread. {@link History#doWork} throws
 * for the damage that it finds.
 */
public final class HistoryScrubber {
    private static final int STEP_BYTES = 256 << 10;
    private static final long MAX_FIRST_PAUSE_NANOS = 600_000_000_000L;

    private final NodeRuntime runtime;
    private final History history;
    private final double nanosPerByte;
    private final long pauseNanos;

    /** Long.MAX_VALUE while a step runs, or if scrubbing is off. */
    private long nextStepNanos;

    private long passEndLocation;
    private long passDecidedPosition;
    private long nextLocation;
    private long remainingBytes;
    private long completedPassCount;

    public HistoryScrubber(NodeRuntime runtime, History history) {
        this.runtime = runtime;
        this.history = history;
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
            if (remainingBytes > 0) {
                startStep();
            } else {
                startPass(decidedPosition);
            }
        }
        return nextStepNanos;
    }

    private void startPass(long decidedPosition) {
        passDecidedPosition = decidedPosition;
        passEndLocation = history.getMarkLocation();
        long randomValue = runtime.getRandom().nextLong();
        history.flush(() -> history.scan(
                scanner -> {
                    scanner.seekSegment(Math.floorMod(randomValue, scanner.getFullSegmentCount() + 1));
                    return scanner.getNextLocation();
                },
                startLocation -> {
                    remainingBytes = passEndLocation;
                    finishStep(startLocation, 0);
                }));
    }

    private void startStep() {
        long fromLocation = nextLocation;
        long toLocation = Math.min(passEndLocation, fromLocation + Math.min(remainingBytes, STEP_BYTES));
        long decidedPosition = passDecidedPosition;
        history.scan(
                scanner -> verifyRecords(scanner, fromLocation, toLocation, decidedPosition),
                endLocation -> finishStep(endLocation, endLocation - fromLocation));
    }

    private void finishStep(long endLocation, long byteCount) {
        nextLocation = endLocation < passEndLocation ? endLocation : 0;
        remainingBytes -= byteCount;
        boolean isComplete = remainingBytes <= 0;
        completedPassCount += isComplete ? 1 : 0;
        nextStepNanos = runtime.getNanoTime() + (isComplete ? pauseNanos : (long) (byteCount * nanosPerByte));
    }

    /** Verifies the records that start in [fromLocation, toLocation), and returns the location of the next one. */
    private static long verifyRecords(
            HistoryScanner scanner, long fromLocation, long toLocation, long decidedPosition) {
        HistoryRecord record = scanner.record;
        scanner.seekRecord(fromLocation);
        while (scanner.getNextLocation() < toLocation && scanner.next()) {
            // The outcome is outside the checksum, and a damaged one reads as UNDECIDED.
            if (!record.isMark() && record.outcome == Outcome.UNDECIDED && record.position <= decidedPosition) {
                throw new CorruptDataException("the history lacks the outcome of position=" + record.position);
            }
        }
        return scanner.getNextLocation();
    }
}
