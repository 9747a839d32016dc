package com.hexmoor.cli.io;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** Reports a long task's progress at a bounded rate. A task that ends within the first interval prints nothing. */
public final class Progress {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    private final PrintWriter out;
    private final String description;
    private final long totalCount;
    private long doneCount;
    private long lastReportNanos = System.nanoTime();

    /** The description names the items, as in "accounts opened"; totalCount is 0 if unknown. */
    public Progress(PrintWriter out, String description, long totalCount) {
        this.out = out;
        this.description = description;
        this.totalCount = totalCount;
    }

    public synchronized void addCount(long count) {
        doneCount += count;
        long nowNanos = System.nanoTime();
        if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            String total = totalCount == 0 ? "" : String.format(Locale.ROOT, " of %,d", totalCount);
            out.printf(Locale.ROOT, "%,d%s %s%n", doneCount, total, description);
            out.flush();
        }
    }
}
