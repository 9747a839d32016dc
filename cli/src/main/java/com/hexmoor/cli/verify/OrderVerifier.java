package com.hexmoor.cli.verify;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.verify.ClaimTable.Resolution;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.LogReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the published order has no gaps, that its time never decreases, and that it equals a serial replay. The
 * replay executes the operations that are published as first uses of their ids, and {@link IdVerifier} checks that exactly
 * those are first uses. The earliest wrong outcome fails one of the two, because both have correct input until then.
 */
public final class OrderVerifier {
    private static final int PREFETCH_GROUP_SIZE = 32;

    private final HexmoorClient client;
    private final long startPosition;
    private final @Nullable SerialExecutor executor;
    private final Mismatches mismatches;
    private final Consumer<LogRecord> onRecord;
    private final LogRecord[] group = new LogRecord[PREFETCH_GROUP_SIZE];
    private @Nullable Consumer<LogRecord> concurrentCheck;
    private long lastPosition;
    private long lastTimeMillis = Long.MIN_VALUE;
    private long trustedConflictCount;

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
        this.startPosition = afterPosition;
        this.lastPosition = afterPosition;
        this.executor = executor;
        this.mismatches = mismatches;
        this.onRecord = onRecord;
        Arrays.setAll(group, _ -> new LogRecord());
    }

    /** Also passes each record to check, in order, on another thread. It must not use the executor. */
    public void setConcurrentCheck(Consumer<LogRecord> check) {
        concurrentCheck = check;
    }

    /** Call once. A gap throws IllegalStateException, because nothing after it can be checked. */
    public void verifyThrough(long position, PrintWriter diagnostics) {
        verifyThrough(position, () -> position, diagnostics);
    }

    /** Also continues through the position that laterPosition returns when the replay has reached position. */
    public void verifyThrough(long position, LongSupplier laterPosition, PrintWriter diagnostics) {
        verifyLog(position, replayThrough -> replayThrough.accept(laterPosition.getAsLong()), diagnostics);
    }

    /** Also follows the log while each round halves the lag, and then runs onReplayed, before the slow check of the ids. */
    void verifyThroughCurrent(long position, Runnable onReplayed, PrintWriter diagnostics) {
        verifyLog(
                position,
                replayThrough -> {
                    long maxLag = (position - startPosition) / 2;
                    for (long lag = fetchLag(); lag > 0 && lag <= maxLag; lag = fetchLag()) {
                        replayThrough.accept(lastPosition + lag);
                        maxLag = lag / 2;
                    }
                    onReplayed.run();
                },
                diagnostics);
    }

    private long fetchLag() {
        return HexmoorClient.await(client.readPosition()) - lastPosition;
    }

    /** onPositionReached gets a function that continues the replay through a later position. */
    private void verifyLog(long position, Consumer<LongConsumer> onPositionReached, PrintWriter diagnostics) {
        if (lastPosition != startPosition) {
            throw new IllegalStateException("the verification has ended at lastPosition=" + lastPosition);
        }
        var originals = new OriginalVerifier(client, mismatches);
        try (var ids = new IdVerifier(startPosition, IdVerifier.Limits.DEFAULTS, mismatches);
                var idPipeline = new RecordPipeline(record -> {
                    if (record.originalPosition > 0 && record.originalPosition <= startPosition) {
                        originals.addDuplicate(record);
                    } else {
                        ids.addRecord(record);
                    }
                });
                var checkPipeline = concurrentCheck == null ? null : new RecordPipeline(concurrentCheck)) {
            Consumer<RecordPage> onPage = page -> {
                if (executor != null) {
                    idPipeline.addPage(page);
                }
                if (checkPipeline != null) {
                    checkPipeline.addPage(page);
                }
                replayPage(page);
            };
            readPages(position, onPage, diagnostics);
            onPositionReached.accept(laterPosition -> readPages(laterPosition, onPage, diagnostics));
            if (checkPipeline != null) {
                checkPipeline.awaitAllPages();
            }
            idPipeline.awaitAllPages();
            originals.checkRepeats();
            ids.verifyIds(diagnostics);
            trustedConflictCount = ids.getTrustedConflictCount();
        }
    }

    long getTrustedConflictCount() {
        return trustedConflictCount;
    }

    private void readPages(long position, Consumer<RecordPage> onPage, PrintWriter diagnostics) {
        var progress = new Progress(diagnostics, "operations checked", position - lastPosition);
        LogReader log = client.openLogReader(lastPosition + 1, position);
        for (RecordPage page = log.readPage(); page != null; page = log.readPage()) {
            onPage.accept(page);
            progress.addCount(page.getRecordCount());
        }
        if (lastPosition < position) {
            throw new IllegalStateException("the published order ends at position " + lastPosition
                    + ", but the sequencer has committed position " + position);
        }
    }

    private void replayPage(RecordPage page) {
        RecordPage.Cursor cursor = page.openCursor();
        for (int count = readGroup(cursor); count > 0; count = readGroup(cursor)) {
            if (executor != null) {
                executor.prefetchAccounts(group, count);
            }
            for (int index = 0; index < count; index++) {
                checkSequence(group[index]);
                if (executor != null) {
                    replayRecord(executor, group[index]);
                }
                onRecord.accept(group[index]);
            }
        }
    }

    private int readGroup(RecordPage.Cursor cursor) {
        int count = 0;
        while (count < group.length && cursor.readNext()) {
            group[count++].copyFrom(cursor);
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
        Operation operation = record.operation;
        boolean hasId = switch (operation.type) {
            case TRANSFER, UPDATE_ACCOUNT, HOLD, POST_HOLD, VOID_HOLD, EXPIRE_HOLD -> true;
            case OPEN_ACCOUNT, CREATE_LEDGER -> false;
        };
        if (hasId && (Outcome.isDuplicate(record.outcome) || record.outcome == Outcome.ID_CONFLICT)) {
            serial.skipOperation(record.position, record.timeMillis);
            return;
        }
        int expected = serial.executeFirstUse(operation, record.position, record.timeMillis);
        if (expected != record.outcome
                && !(expected == Outcome.ACCOUNT_EXISTS && Outcome.isDuplicate(record.outcome))) {
            mismatches.addOutcomeMismatch(
                    record.position,
                    new Resolution(record.outcome, record.originalPosition),
                    new Resolution(expected, 0));
        }
    }
}
