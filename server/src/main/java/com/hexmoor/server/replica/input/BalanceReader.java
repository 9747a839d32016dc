package com.hexmoor.server.replica.input;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.engine.LedgerEngine;
import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.query.UndoLog;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Answers balance reads at the position that a relay gave them.
 *
 * <p>The relay that feeds this replica puts its reads in the feed, so the replica is exactly at their position and
 * needs no old versions. Another relay's reads may find it ahead; they are then corrected from the history in the
 * background, or refused with STATE_RETRY if that would take much work.
 */
public final class BalanceReader {
    private static final int MAX_WAITING_READS_PER_ACCOUNT = 4096;
    private static final int MAX_WAITING_READS = 8192;

    /** Gateways repeat an unanswered read at least this often, so more reads of a stalled account need not be kept. */
    private static final long MAX_STALL_NANOS = 1_000_000_000;

    private static final int MAX_EARLY_REQUESTS = 1024;
    private static final int MAX_CORRECTIONS = 2;

    /** About 256 KiB of history. */
    private static final int MAX_CORRECTION_RECORDS = 8192;

    /** The reads of one message; their answers go to out. */
    public record Request(long position, ByteReader items, ResultStream out, long receivedNanos) {}

    private record Balance(long itemId, long account, long balance, long overdraftLimit, int state) {}

    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private final BackgroundQueue correctionQueue;
    private final List<Request> earlyRequests = new ArrayList<>();
    private final List<LateRead> lateReads = new ArrayList<>();

    /** By account: when a read first found another one waiting, since the last answer. */
    private final Long2LongHashMap stallStartNanos = new Long2LongHashMap(Long.MIN_VALUE);

    private int waitingCount;
    private int correctionCount;

    public BalanceReader(int ledger, LedgerEngine engine, History history, BackgroundQueue correctionQueue) {
        this.correctionQueue = correctionQueue;
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
    }

    void read(Request request) {
        if (request.position > engine.getCursor().position()) {
            if (earlyRequests.size() == MAX_EARLY_REQUESTS) {
                earlyRequests.removeFirst();
            }
            earlyRequests.add(request);
            return;
        }
        BalanceObserver observer = engine.getLastOperationPosition() > request.position
                ? new LateRead(request, engine.getLastOperationPosition())
                : (itemId, account, balance, overdraftLimit, state) -> {
                    onAnswered(account);
                    request.out.addBalance(itemId, request.position, state, balance, overdraftLimit);
                };
        while (request.items.hasRemaining()) {
            long itemId = request.items.readVarint();
            long account = request.items.readVarint();

            if (!admitRead(account, request.receivedNanos)) {
                request.out.addBalance(itemId, request.position, ResultStream.STATE_RETRY, 0, 0);
            } else {
                waitingCount++;
                engine.observeAccount(account, observer, itemId);
            }
        }
    }

    /** Continues the reads that waited for input or for the history. */
    void doWork() {
        if (!earlyRequests.isEmpty()) {
            List<Request> requests = List.copyOf(earlyRequests);
            earlyRequests.clear();
            requests.forEach(this::read);
        }

        lateReads.forEach(LateRead::startCorrection);
        lateReads.clear();
    }

    /** Returns whether a read of account may wait behind the present ones. */
    private boolean admitRead(long account, long nowNanos) {
        int accountWaitingCount = engine.countWaitingObservers(account);
        return accountWaitingCount == 0
                || (waitingCount < MAX_WAITING_READS
                        && accountWaitingCount < MAX_WAITING_READS_PER_ACCOUNT
                        && nowNanos - stallStartNanos.computeIfAbsent(account, (long _) -> nowNanos) < MAX_STALL_NANOS);
    }

    private void onAnswered(long account) {
        waitingCount--;
        stallStartNanos.remove(account);
    }

    /** Reads taken at capturedPosition for a request at a lower position. */
    private final class LateRead implements BalanceObserver {
        private final Request request;
        private final long capturedPosition;
        private List<Balance> uncorrected = new ArrayList<>();

        LateRead(Request request, long capturedPosition) {
            this.request = request;
            this.capturedPosition = capturedPosition;
        }

        @Override
        public void onBalance(long itemId, long account, long balance, long overdraftLimit, int state) {
            onAnswered(account);
            if (uncorrected.isEmpty()) {
                lateReads.add(this);
            }
            uncorrected.add(new Balance(itemId, account, balance, overdraftLimit, state));
        }

        void startCorrection() {
            List<Balance> balances = uncorrected;
            uncorrected = new ArrayList<>();
            if (correctionCount == MAX_CORRECTIONS) {
                refuseReads(balances);
                return;
            }
            correctionCount++;
            var accounts = new LongHashSet();
            balances.forEach(read -> accounts.add(read.account));
            history.scan(
                    correctionQueue,
                    scanner -> Optional.ofNullable(UndoLog.readForAccounts(
                            scanner,
                            ledger,
                            request.position,
                            capturedPosition,
                            accounts::contains,
                            MAX_CORRECTION_RECORDS)),
                    undoLog -> {
                        correctionCount--;
                        undoLog.ifPresentOrElse(log -> answerReads(balances, log), () -> refuseReads(balances));
                    },
                    _ -> {
                        correctionCount--;
                        refuseReads(balances);
                    });
        }

        private void answerReads(List<Balance> balances, UndoLog undoLog) {
            for (Balance read : balances) {
                if (undoLog.isOpenedLater(read.account)) {
                    request.out.addBalance(read.itemId, request.position, ResultStream.STATE_NOT_FOUND, 0, 0);
                } else {
                    undoLog.createVisitor((_, balance, overdraftLimit, state) -> request.out.addBalance(
                                    read.itemId, request.position, state, balance, overdraftLimit))
                            .visitAccount(read.account, read.balance, read.overdraftLimit, read.state);
                }
            }
        }

        private void refuseReads(List<Balance> balances) {
            for (Balance read : balances) {
                request.out.addBalance(read.itemId, request.position, ResultStream.STATE_RETRY, 0, 0);
            }
        }
    }
}
