package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.HistoryRecord;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Answers balance reads at the position that a relay gave them.
 *
 * <p>The relay that feeds this replica puts its reads in the feed, so the replica is exactly at their position and
 * needs no old versions. Another relay's reads may find it ahead; they are then corrected from the history.
 */
final class BalanceReader {
    private static final int MAX_WAITING_READS_PER_ACCOUNT = 4096;
    private static final int MAX_WAITING_READS = 200_000;
    private static final int MAX_EARLY_REQUESTS = 1024;
    private static final int MAX_CORRECTIONS = 16;
    private static final int MAX_CORRECTION_BYTES = 4 << 20;

    /** The reads of one message; their answers go to out. */
    record Request(long position, ByteReader items, ResultStream out) {}

    private record Balance(long token, long account, long balance, long overdraftLimit, int state) {}

    private final int ledger;
    private final Executor executor;
    private final History history;
    private final List<Request> earlyRequests = new ArrayList<>();
    private final List<LateRead> lateReads = new ArrayList<>();
    private int waitingCount;
    private int correctionCount;

    BalanceReader(int ledger, Executor executor, History history) {
        this.ledger = ledger;
        this.executor = executor;
        this.history = history;
    }

    void read(Request request) {
        if (request.position > executor.getCursor().position()) {
            if (earlyRequests.size() == MAX_EARLY_REQUESTS) {
                earlyRequests.removeFirst();
            }
            earlyRequests.add(request);
            return;
        }
        BalanceObserver observer = executor.getLastOperationPosition() > request.position
                ? new LateRead(request, executor.getLastOperationPosition())
                : (token, account, balance, overdraftLimit, state) -> {
                    waitingCount--;
                    request.out.addBalance(token, request.position, state, balance, overdraftLimit);
                };
        while (request.items.hasRemaining()) {
            long token = request.items.readVarint();
            long account = request.items.readVarint();
            AccountShard shard = executor.accounts.getShard(account);
            int accountWaitingCount = shard.countWaitingReads(account);
            if (accountWaitingCount >= (waitingCount < MAX_WAITING_READS ? MAX_WAITING_READS_PER_ACCOUNT : 1)) {
                request.out.addBalance(token, request.position, ResultStream.STATE_RETRY, 0, 0);
            } else {
                waitingCount++;
                shard.observe(account, observer, token);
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
        executor.graph.drain();
        lateReads.forEach(LateRead::startCorrection);
        lateReads.clear();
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
        public void onBalance(long token, long account, long balance, long overdraftLimit, int state) {
            waitingCount--;
            if (uncorrected.isEmpty()) {
                lateReads.add(this);
            }
            uncorrected.add(new Balance(token, account, balance, overdraftLimit, state));
        }

        void startCorrection() {
            List<Balance> balances = uncorrected;
            uncorrected = new ArrayList<>();
            if (correctionCount == MAX_CORRECTIONS) {
                correct(balances, new byte[0]);
                return;
            }
            correctionCount++;
            history.fetchAfter(request.position, MAX_CORRECTION_BYTES, records -> {
                correctionCount--;
                correct(balances, records);
            });
        }

        /** Subtracts the later transfers. An account that was opened or updated since is read again instead. */
        private void correct(List<Balance> balances, byte[] records) {
            var laterAmounts = new Long2LongHashMap(0);
            var administered = new LongHashSet();
            var record = new HistoryRecord();
            var operation = new Operation();
            var reader = new ByteReader();
            for (int offset = 0; offset < records.length && record.position < capturedPosition; ) {
                offset = record.parse(records, offset);
                if (!record.isMark() && record.outcome == Outcome.COMMITTED) {
                    reader.wrap(records, record.payloadOffset, record.payloadLength)
                            .readVarint();
                    OperationCodec.decode(reader, operation);
                    addEffects(operation, laterAmounts, administered);
                }
            }
            for (Balance read : balances) {
                boolean exact = record.position >= capturedPosition && !administered.contains(read.account);
                request.out.addBalance(
                        read.token,
                        request.position,
                        exact ? read.state : ResultStream.STATE_RETRY,
                        read.balance - laterAmounts.get(read.account),
                        read.overdraftLimit);
            }
        }

        private void addEffects(Operation operation, Long2LongHashMap amounts, LongHashSet administered) {
            if (operation.type != Operation.TRANSFER) {
                administered.add(operation.account);
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == ledger) {
                    long account = operation.legAccounts[leg];
                    long sum = amounts.remove(account) + operation.legAmounts[leg];
                    if (sum != 0) {
                        amounts.put(account, sum);
                    }
                }
            }
        }
    }
}
