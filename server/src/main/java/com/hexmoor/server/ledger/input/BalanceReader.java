package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.query.UndoLog;
import com.hexmoor.server.ledger.query.UndoLogReader;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.scheduling.BalanceObserver;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.QueuePool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers balance reads at the position that a relay gave them.
 *
 * <p>A read runs after the first slice that reaches its position, ahead of any later input. For the relay that feeds this replica,
 * that slice ends at the position. Another relay's reads may find the replica further ahead; they are then corrected from the
 * history, or refused with STATE_RETRY if that would take much work.
 *
 * <p>A read that waits for undecided operations keeps nothing of its message. At the limit on such reads the oldest are
 * refused, since those are the ones that wait for a stalled ledger.
 */
public final class BalanceReader {
    private static final int MAX_WAITING_READS_PER_ACCOUNT = 4096;
    private static final int MAX_WAITING_READS = 8192;

    /** Gateways repeat an unanswered read at least this often, so more reads of a stalled account need not be kept. */
    private static final long MAX_STALL_NANOS = 1_000_000_000;

    private static final int MAX_QUEUED_REQUESTS = 1024;
    private static final int MAX_CORRECTIONS = 2;

    /** About 256 KiB of history. */
    private static final int MAX_CORRECTION_RECORDS = 8192;

    /** The reads of one message; their answers go to out. */
    public record Request(long position, ByteReader items, ResultStream out, long receivedNanos) {}

    private record QueuedRequest(Request request, long number) {}

    private record Balance(long itemId, AccountRecord account) {}

    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private final BackgroundQueue correctionQueue;
    private final HeapBudget.Share memory;
    private final UndoLogReader recentChanges;
    private final PriorityQueue<QueuedRequest> queuedRequests =
            new PriorityQueue<>(Comparator.comparingLong((QueuedRequest queued) -> queued.request.position)
                    .thenComparingLong(QueuedRequest::number));

    /** The requests that have waiting reads, oldest first. */
    private final LinkedHashSet<Reads> waitingRequests = new LinkedHashSet<>();

    private final List<LateRead> lateReads = new ArrayList<>();
    /** By account: when a read first found another one waiting, since the last answer. */
    private final Map<Long, Long> stallStartNanos = new HashMap<>();

    private long queuedBytes;
    private long requestCount;
    private int waitingCount;
    /** The handles of waitingRequests. A request keeps all of them until its last read is answered. */
    private int handleCount;

    private int correctionCount;

    public BalanceReader(
            int ledger,
            LedgerEngine engine,
            History history,
            BackgroundQueue correctionQueue,
            HeapBudget.Share memory) {
        this.memory = memory;
        this.correctionQueue = correctionQueue;
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
        recentChanges = new UndoLogReader(ledger, MAX_CORRECTION_RECORDS);
    }

    /** Returns what the waiting reads add to the engine's estimate of its heap. */
    long estimateWaitingBytes() {
        return (long) waitingCount * QueuePool.ENTRY_BYTES + estimateQueueBytes();
    }

    /**
     * Returns the part of creditBytes that gateways may use. A leg behind a waiting read keeps the read's queue, which then counts as
     * the operation's, although gateways charge a leg that cannot wait only for an entry.
     */
    long reserveQueueAllowance(long creditBytes) {
        int legBytes = DependencyGraph.UNORDERED_LEG_BYTES + QueuePool.ENTRY_BYTES;
        return Math.max(
                creditBytes - estimateQueueBytes(), creditBytes * legBytes / (legBytes + QueuePool.QUEUE_BYTES));
    }

    private long estimateQueueBytes() {
        return (long) engine.getReads().getReadQueueCount() * QueuePool.QUEUE_BYTES;
    }

    private void startReads(Request request) {
        Reads reads = engine.getLastOperationPosition() > request.position
                ? new LateRead(request, engine.getLastOperationPosition())
                : new Reads(request);
        long maxWaitingCount = memory.getMaxWaitingReadCount();
        while (request.items.hasRemaining()) {
            long itemId = request.items.readVarint();
            long account = request.items.readVarint();
            if (admitRead(account, request.receivedNanos)) {
                reads.startRead(itemId, account);
            } else {
                reads.refuseRead(itemId);
            }
            cancelReadsAbove(maxWaitingCount);
        }
        memory.setWaitingReadCount(waitingCount);
    }

    /** Starts the reads whose position the engine has reached. A worker may call it between two slices. */
    void startDueReads() {
        while (!queuedRequests.isEmpty()
                && queuedRequests.element().request.position
                        <= engine.getCursor().position()) {
            Request request = queuedRequests.remove().request;
            queuedBytes -= request.items.getRemaining();
            startReads(request);
        }
    }

    /** Continues the reads that waited for input or for the history. */
    void doWork() {
        startDueReads();
        lateReads.forEach(LateRead::startCorrection);
        lateReads.clear();
        if (handleCount > 0 && memory.isStalled()) {
            cancelReadsAbove(memory.getMaxWaitingReadCount());
        }
        memory.setWaitingReadCount(waitingCount);
    }

    private void cancelReadsAbove(long maxWaitingCount) {
        while (handleCount > maxWaitingCount) {
            waitingRequests.getFirst().cancelReads();
        }
    }

    /** Queues request for {@link #startDueReads}. It drops the lowest requests that do not fit beside it; their gateways repeat them. */
    void addRequest(Request request) {
        queuedBytes += request.items.getRemaining();
        long maxBytes = memory.getMaxInboxBytes() / 2;
        while (!queuedRequests.isEmpty() && (queuedBytes > maxBytes || queuedRequests.size() == MAX_QUEUED_REQUESTS)) {
            queuedBytes -= queuedRequests.remove().request.items.getRemaining();
        }
        queuedRequests.add(new QueuedRequest(request, requestCount++));
    }

    /** Returns whether a read of account may wait behind the present ones. */
    private boolean admitRead(long account, long nowNanos) {
        int accountWaitingCount = engine.getReads().countWaitingObservers(account);
        return accountWaitingCount == 0
                || (waitingCount < MAX_WAITING_READS
                        && accountWaitingCount < MAX_WAITING_READS_PER_ACCOUNT
                        && nowNanos - stallStartNanos.computeIfAbsent(account, _ -> nowNanos) < MAX_STALL_NANOS);
    }

    /** The reads of one request. */
    private class Reads implements BalanceObserver {
        final long position;
        final ResultStream out;
        /** Of the reads that had to wait, including those that have been answered since. */
        private final IntArrayList handles = new IntArrayList();

        private int unansweredCount;

        Reads(Request request) {
            position = request.position;
            out = request.out;
        }

        @Override
        public void onBalance(long itemId, AccountRecord account) {
            waitingCount--;
            stallStartNanos.remove(account.number());
            if (--unansweredCount == 0 && !handles.isEmpty()) {
                handleCount -= handles.size();
                handles.clear();
                waitingRequests.remove(this);
            }
            if (account.state() == ResultStream.STATE_RETRY) {
                refuseRead(itemId);
            } else {
                answerRead(new Balance(itemId, account));
            }
        }

        void startRead(long itemId, long account) {
            unansweredCount++;
            waitingCount++;
            int handle = engine.getReads().observeAccount(account, this, itemId);
            if (handle != 0) {
                handleCount++;
                handles.addInt(handle);
                waitingRequests.add(this);
            }
        }

        void cancelReads() {
            engine.getReads().cancelObservations(handles.toIntArray(), this);
        }

        void answerRead(Balance read) {
            out.addBalance(read.itemId, position, read.account);
        }

        void refuseRead(long itemId) {
            out.addBalance(itemId, position, ResultStream.RETRY);
        }
    }

    /** Reads taken at capturedPosition for a request at a lower position. */
    private final class LateRead extends Reads {
        private final long capturedPosition;
        private List<Balance> uncorrected = new ArrayList<>();

        LateRead(Request request, long capturedPosition) {
            super(request);
            this.capturedPosition = capturedPosition;
        }

        @Override
        void answerRead(Balance read) {
            if (uncorrected.isEmpty()) {
                lateReads.add(this);
            }
            uncorrected.add(read);
        }

        void startCorrection() {
            List<Balance> balances = uncorrected;
            uncorrected = new ArrayList<>();
            var accounts = new LongHashSet(8 * balances.size());
            balances.forEach(read -> accounts.add(read.account.number()));
            if (history.isInMemory(position + 1)) {
                answerReads(
                        balances,
                        recentChanges.readFromMemory(history, position, capturedPosition, accounts::contains));
            } else if (correctionCount < MAX_CORRECTIONS) {
                startScan(balances, accounts);
            } else {
                refuseReads(balances);
            }
        }

        private void startScan(List<Balance> balances, LongHashSet accounts) {
            correctionCount++;
            history.scan(
                    correctionQueue,
                    scanner -> Optional.ofNullable(new UndoLogReader(ledger, MAX_CORRECTION_RECORDS)
                            .readFromFiles(scanner, position, capturedPosition, accounts::contains)),
                    undoLog -> {
                        correctionCount--;
                        answerReads(balances, undoLog.orElse(null));
                    },
                    _ -> {
                        correctionCount--;
                        refuseReads(balances);
                    });
        }

        /** Refuses the reads if undoLog is null. */
        private void answerReads(List<Balance> balances, @Nullable UndoLog undoLog) {
            if (undoLog == null) {
                refuseReads(balances);
                return;
            }
            for (Balance read : balances) {
                out.addBalance(read.itemId, position, undoLog.undoChanges(read.account));
            }
        }

        private void refuseReads(List<Balance> balances) {
            balances.forEach(read -> refuseRead(read.itemId));
        }
    }
}
