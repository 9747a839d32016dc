package com.hexmoor.testing.audit;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;

/** The open loop of an audit. It prints one line a second. */
final class LoadGenerator implements Runnable {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_BATCH_SIZE = 2000;
    /** About this many operations share a batch, within the bounds of the tick. */
    private static final int TARGET_BATCH_SIZE = 20;

    private final Audit.Options options;
    private final Submitter submitter;
    private final ReadSender reader;
    private final Recording recording;
    private final PrintWriter diagnostics;
    private volatile boolean isStopping;
    private long longestGapNanos;
    private long longestGapSecond;
    private long reportedAcknowledgements;

    LoadGenerator(
            Audit.Options options,
            Submitter submitter,
            ReadSender reader,
            Recording recording,
            PrintWriter diagnostics) {
        this.options = options;
        this.submitter = submitter;
        this.reader = reader;
        this.recording = recording;
        this.diagnostics = diagnostics;
    }

    @Override
    public void run() {
        long tickNanos = Math.clamp(TARGET_BATCH_SIZE * SECOND_NANOS / options.rate(), 1_000_000, 20_000_000);
        long startNanos = System.nanoTime();
        long sentCount = 0;
        long readCount = 0;
        long second = 0;
        while (!isStopping) {
            double elapsedSeconds = (double) (System.nanoTime() - startNanos) / SECOND_NANOS;
            while (sentCount < (long) (elapsedSeconds * options.rate())) {
                int count = (int) Math.min(MAX_BATCH_SIZE, (long) (elapsedSeconds * options.rate()) - sentCount);
                submitter.submitMix(count);
                sentCount += count;
            }
            for (; readCount < (long) (elapsedSeconds * options.readRate()); readCount++) {
                reader.sendRandomRead();
            }
            if (elapsedSeconds >= second + 1) {
                second = (long) elapsedSeconds;
                reader.sendScans();
                reportSecond(second);
            }
            LockSupport.parkNanos(tickNanos);
        }
        reportSecond(second + 1);
    }

    void requestStop() {
        isStopping = true;
    }

    /** Valid once {@link #run} has returned. */
    String describeLongestGap() {
        return String.format(
                Locale.ROOT,
                "longest acknowledgement gap: %,d ms, ending in second %d",
                longestGapNanos / 1_000_000,
                longestGapSecond);
    }

    private void reportSecond(long second) {
        long gapNanos = recording.takeLongestGapNanos();
        if (gapNanos > longestGapNanos) {
            longestGapNanos = gapNanos;
            longestGapSecond = second;
        }
        long acknowledgedCount = recording.getAcknowledgedCount();
        diagnostics.printf(
                Locale.ROOT,
                "%tT second %d: %,d acknowledged, longest gap %,d ms, %,d unanswered so far%n",
                LocalTime.now(ZoneOffset.UTC),
                second,
                acknowledgedCount - reportedAcknowledgements,
                gapNanos / 1_000_000,
                recording.getUnansweredCount());
        diagnostics.flush();
        reportedAcknowledgements = acknowledgedCount;
    }
}
