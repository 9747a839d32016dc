package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** One thread of load. Each tick it sends everything that is due through its {@link Sender}. */
final class LoadDriver {
    static final int OPEN_LOOP = 0;

    private static final int MAX_BATCH_SIZE = 4096;
    private static final long POLL_NANOS = 200_000;
    /** The code of a transfer that was already past its deadline when the generator reached it. */
    private static final String NOT_SENT = "not_sent";

    /**
     * How a driver sends.
     *
     * @param window the most unanswered calls of a closed loop, or OPEN_LOOP
     * @param splitLedger the ledger by which results are split, or -1
     * @param batchesReads whether one request carries all the reads of a tick
     */
    record Settings(long tickNanos, long timeoutNanos, int window, int splitLedger, boolean batchesReads) {}

    private record Read(Request.AccountKey account, long dueNanos) {}

    private final Settings settings;
    private final Sender sender;
    private final Traffic traffic;
    private final PoissonArrivals extraReads;
    private final Measurements measurements;
    private final RunVerifier verifier;
    private final AtomicLong answeredCount = new AtomicLong();
    private final Operation transfer = new Operation();
    private final long[] batchDueNanos = new long[MAX_BATCH_SIZE];
    private final long[] batchContents = new long[MAX_BATCH_SIZE];
    private final List<Read> reads = new ArrayList<>();
    private SentBatch batch = new SentBatch();
    private int batchCount;
    private long sentCount;
    private long startNanos;

    LoadDriver(
            Settings settings,
            Sender sender,
            Traffic traffic,
            PoissonArrivals extraReads,
            Measurements measurements,
            RunVerifier verifier) {
        this.settings = settings;
        this.sender = sender;
        this.traffic = traffic;
        this.extraReads = extraReads;
        this.measurements = measurements;
        this.verifier = verifier;
    }

    Measurements getMeasurements() {
        return measurements;
    }

    /** Starts at the System.nanoTime value runStartNanos, and returns when every call has its answer. */
    void runLoad(long runStartNanos) {
        startNanos = runStartNanos;
        sleepUntil(0);
        while (findNextDueNanos() < measurements.schedule.endNanos()) {
            long nowNanos = getElapsedNanos();
            int capacity = getBatchCapacity();
            int takenCount = collectTransfers(nowNanos, capacity);
            collectExtraReads(nowNanos);
            boolean hasDeferred = sendTransfers();
            sendReads();
            if (takenCount < MAX_BATCH_SIZE) {
                long nextDueNanos = hasDeferred ? nowNanos : Math.min(traffic.getDueNanos(), extraReads.getDueNanos());
                long tickNanos = capacity <= 0 ? Math.max(POLL_NANOS, settings.tickNanos()) : settings.tickNanos();
                if (findNextDueNanos() < measurements.schedule.endNanos()) {
                    sleepUntil(Math.max(nowNanos + tickNanos, nextDueNanos));
                }
            }
        }
        // Every call has a deadline, so this ends.
        while (answeredCount.get() < sentCount) {
            sender.sendTransfers();
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private long findNextDueNanos() {
        long dueNanos = traffic.getDueNanos();
        return settings.window() == OPEN_LOOP ? dueNanos : Math.max(dueNanos, getElapsedNanos());
    }

    private int getBatchCapacity() {
        return settings.window() == OPEN_LOOP
                ? MAX_BATCH_SIZE
                : (int) Math.min(MAX_BATCH_SIZE, settings.window() - (sentCount - answeredCount.get()));
    }

    private int collectTransfers(long nowNanos, int capacity) {
        long lastDueNanos = Math.min(nowNanos, measurements.schedule.endNanos() - 1);
        int count = 0;
        for (; count < capacity && traffic.getDueNanos() <= lastDueNanos; count++) {
            long dueNanos = settings.window() == OPEN_LOOP ? traffic.getDueNanos() : lastDueNanos;
            int flags = traffic.takeTransfer(transfer);
            int category = categorizeTransfer(flags);
            if (nowNanos - dueNanos > settings.timeoutNanos()) {
                if ((flags & Traffic.RETRY) == 0) {
                    measurements.addFailure(category, dueNanos, nowNanos, NOT_SENT, false);
                }
                continue;
            }
            int index = batchCount++;
            batchDueNanos[index] = dueNanos;
            batchContents[index] = Fingerprints.hashContent(transfer);
            sender.addTransfer(transfer, SentBatch.createTag(index, category, (flags & Traffic.RETRY) != 0), batch);
            if ((flags & Traffic.WITH_READ) != 0) {
                reads.add(new Read(traffic.sampleAccount(), dueNanos));
            }
        }
        return count;
    }

    private int categorizeTransfer(int flags) {
        int category = (flags & Traffic.MARKET_MAKER) == 0 ? 0 : Measurements.MARKET_MAKER;
        transfer.collectParticipants();
        category |= transfer.participantCount > 1 ? Measurements.FX : 0;
        return category
                | (transfer.findParticipant(settings.splitLedger()) < 0 ? 0 : Measurements.TOUCHES_SPLIT_LEDGER);
    }

    private void collectExtraReads(long nowNanos) {
        for (; extraReads.getDueNanos() <= nowNanos && reads.size() < MAX_BATCH_SIZE; extraReads.advanceArrival()) {
            reads.add(new Read(traffic.sampleAccount(), extraReads.getDueNanos()));
        }
    }

    /** Returns whether the sender has deferred a transfer. */
    private boolean sendTransfers() {
        if (batchCount == 0) {
            return sender.sendTransfers();
        }
        sentCount += batchCount;
        batch.dueNanos = Arrays.copyOf(batchDueNanos, batchCount);
        batch.contents = Arrays.copyOf(batchContents, batchCount);
        boolean hasDeferred = sender.sendTransfers();
        measurements.addSendLag(batchDueNanos[0], getElapsedNanos());
        batch = new SentBatch();
        batchCount = 0;
        return hasDeferred;
    }

    private void sendReads() {
        int readsPerRequest = settings.batchesReads() ? reads.size() : 1;
        for (int start = 0; start < reads.size(); start += readsPerRequest) {
            sendReadRequest(List.copyOf(reads.subList(start, start + readsPerRequest)));
        }
        reads.clear();
    }

    private void sendReadRequest(List<Read> requestReads) {
        HexmoorClient connection =
                sender.getReadConnection(requestReads.getFirst().account());
        List<Request.AccountKey> accounts = new ArrayList<>(requestReads.size());
        requestReads.forEach(read -> accounts.add(read.account()));
        long seenPosition = connection.getHighestPosition();
        sentCount++;
        var _ = connection
                .sendRequest(new Request.ReadBalances(Request.LATEST, accounts), Reply.Balances.class)
                .whenComplete((reply, error) -> {
                    long nowNanos = getElapsedNanos();
                    try {
                        requestReads.forEach(read -> measurements.addRead(read.dueNanos(), nowNanos, error == null));
                        if (error == null) {
                            verifier.addBalances(accounts, reply, seenPosition);
                        }
                    } finally {
                        answeredCount.incrementAndGet();
                    }
                });
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    private void sleepUntil(long elapsedNanos) {
        for (long now = getElapsedNanos(); now < elapsedNanos; now = getElapsedNanos()) {
            LockSupport.parkNanos(elapsedNanos - now);
        }
    }

    /** Receives the results of one batch. A tag holds a transfer's index, category and retry flag. */
    private final class SentBatch implements ResultListener {
        private static final int CATEGORY_MASK = 0xFF;
        private static final int RETRY_BIT = 0x100;
        private static final int INDEX_SHIFT = 16;

        // Both are set before the batch is sent.
        long[] dueNanos = {};
        long[] contents = {};

        static long createTag(int index, int category, boolean isRetry) {
            return (long) index << INDEX_SHIFT | (isRetry ? RETRY_BIT : 0) | category;
        }

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            int index = (int) (tag >> INDEX_SHIFT);
            if (verifier.addResult(contents[index], outcome, position, timeMillis, (tag & RETRY_BIT) != 0)) {
                boolean isCommitted = Outcome.getCode(outcome) == Outcome.COMMITTED;
                measurements.addOutcome((int) tag & CATEGORY_MASK, dueNanos[index], getElapsedNanos(), isCommitted);
            } else {
                measurements.addRepeat(dueNanos[index], getElapsedNanos());
            }
            answeredCount.incrementAndGet();
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            boolean isUnknown = code == ResultCode.TIMEOUT;
            if (isUnknown) {
                verifier.addUnknownResult();
            }
            if ((tag & RETRY_BIT) == 0) {
                long due = dueNanos[(int) (tag >> INDEX_SHIFT)];
                measurements.addFailure((int) tag & CATEGORY_MASK, due, getElapsedNanos(), code.toString(), isUnknown);
            }
            answeredCount.incrementAndGet();
        }
    }
}
