package com.hexmoor.cli.verify;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that the published order has no gaps, that its time never decreases, and that it equals a serial replay. */
public final class OrderVerifier {
    private static final int PREFETCH_GROUP_SIZE = 32;

    private final HexmoorClient client;
    private final @Nullable SerialExecutor executor;
    private final Mismatches mismatches;
    private final Consumer<LogRecord> onRecord;
    private final LogRecord[] group = new LogRecord[PREFETCH_GROUP_SIZE];
    private @Nullable IdWindow idWindow;
    private long lastPosition;
    private long lastTimeMillis = Long.MIN_VALUE;

    /**
     * Starts after afterPosition, which must be executor's last position; a null executor skips the replay. onRecord
     * sees each record after its replay.
     */
    public OrderVerifier(
            HexmoorClient client,
            long afterPosition,
            @Nullable SerialExecutor executor,
            Mismatches mismatches,
            Consumer<LogRecord> onRecord) {
        this.client = client;
        this.lastPosition = afterPosition;
        this.executor = executor;
        this.mismatches = mismatches;
        this.onRecord = onRecord;
        Arrays.setAll(group, _ -> new LogRecord());
    }

    /** Continues through position. A gap throws IllegalStateException, because nothing after it can be checked. */
    public void verifyThrough(long position, PrintWriter diagnostics) {
        Progress progress = new Progress(diagnostics, "operations checked", position - lastPosition);
        LogReader log = client.openLogReader(lastPosition + 1, position);
        for (int count = readGroup(log); count > 0; count = readGroup(log)) {
            if (executor != null) {
                executor.prefetch(group, count);
            }
            for (int index = 0; index < count; index++) {
                checkSequence(group[index]);
                if (executor != null && (idWindow == null || !idWindow.handleRecord(group[index]))) {
                    replayRecord(executor, group[index]);
                }
                onRecord.accept(group[index]);
            }
            progress.addCount(count);
        }
        if (lastPosition < position) {
            throw new IllegalStateException("the published order ends at position " + lastPosition
                    + ", but the sequencer has committed position " + position);
        }
    }

    void setIdWindow(IdWindow window) {
        idWindow = window;
    }

    private int readGroup(LogReader log) {
        int count = 0;
        while (count < group.length && log.readNext()) {
            group[count++].copyFrom(log.getRecord());
        }
        return count;
    }

    private void checkSequence(LogRecord record) {
        if (record.position != lastPosition + 1) {
            throw new IllegalStateException(
                    "the published order has position " + record.position + " after position " + lastPosition);
        }
        if (record.timeMillis < lastTimeMillis) {
            mismatches.addMismatch("position " + record.position + ": time=" + record.timeMillis
                    + " ms is before the previous time=" + lastTimeMillis + " ms");
        }
        lastPosition = record.position;
        lastTimeMillis = record.timeMillis;
    }

    private void replayRecord(SerialExecutor serial, LogRecord record) {
        int expected = serial.execute(record.operation, record.principal, record.position, record.timeMillis);
        if (expected != record.outcome || serial.getOriginalPosition() != record.originalPosition) {
            mismatches.addMismatch("position " + record.position + ": the published outcome is "
                    + describeOutcome(record.outcome, record.originalPosition) + ", but serial replay gives "
                    + describeOutcome(expected, serial.getOriginalPosition()));
        }
    }

    private static String describeOutcome(int outcome, long originalPosition) {
        int leg = Outcome.getLegIndex(outcome);
        int condition = Outcome.getConditionIndex(outcome);
        return ResultCode.fromOutcome(outcome)
                + (leg < 0 ? "" : " on leg " + leg)
                + (condition < 0 ? "" : " on condition " + condition)
                + (Outcome.isDuplicate(outcome) ? " (duplicate of position " + originalPosition + ")" : "");
    }
}
