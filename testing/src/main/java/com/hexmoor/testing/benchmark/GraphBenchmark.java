package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.scheduling.AccountQueue;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.QueuePool;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.Scheduling;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures queueing and resolving a batch on one core, with an array in place of the account table. Every transfer has two
 * legs and stays undecided until the whole batch is queued, as if each also waited for another ledger. As in a replica,
 * an account has a tag only while it has undecided legs, a transfer whose checks pass is answered by the relay's merged
 * read and any other by the other ledger's reads, and the graph is drained once for each group of inputs.
 */
public final class GraphBenchmark implements DependencyGraph.Listener, QueuePool.Owner, PendingSums.Store {
    private static final int TOTAL_TRANSFERS = 3_000_000;
    private static final int DRAIN_INTERVAL = 128;

    /** A read of one passing id check. */
    private static final byte[] REMOTE_READS = {1, 0};

    /** Two participants and two legs. */
    private static final int SHAPE = 2 | 2 << 6;

    private static final long PARTICIPANTS = Decision.packParticipants(new int[] {0, 1}, 0, 2);

    private final QueuePool pool = new QueuePool(Scheduling.DEFERRED, this);
    private final PendingSums sums = new PendingSums(pool, this);
    private final DependencyGraph graph = new DependencyGraph(pool, this);

    /** Each account's balance and then its tag, adjacent as in the account table. */
    private final long[] records;

    private long position;
    private long decidedCount;
    private long committedCount;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private GraphBenchmark(int accountCount, long balance) {
        records = new long[2 * accountCount];
        Arrays.setAll(records, index -> index % 2 == 0 ? balance : 0);
    }

    public static void main(String[] arguments) {
        for (int batchSize : new int[] {10_000, 1000, 10_000, 100_000}) {
            new GraphBenchmark(2 * batchSize, 1L << 40).measure("spread over accounts", batchSize);
            new GraphBenchmark(2, 1L << 40).measure("one funded pair", batchSize);
            new GraphBenchmark(2, 100).measure("one nearly empty pair", batchSize);
        }
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        decidedCount++;
        committedCount += outcome == Outcome.COMMITTED ? 1 : 0;
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        records[2 * (int) queue.getAccount()] = sums.releaseQueue(queue);
    }

    @Override
    public long getBalance(long account) {
        return records[2 * (int) account];
    }

    @Override
    public void findSlots(long[] accounts, long[] slots, int count) {
        long sum = 0;
        for (int item = 0; item < count; item++) {
            slots[item] = accounts[item];
            sum += loadAccount((int) accounts[item]);
        }
        prefetchSum += sum;
    }

    @Override
    public void addToBalance(long slot, long amount) {
        records[2 * (int) slot] += amount;
    }

    private void measure(String name, int batchSize) {
        var random = new SplittableRandom(1);
        int[] payers = random.ints(batchSize, 0, records.length / 2).toArray();
        long[] amounts = random.longs(batchSize, 1, 100).toArray();
        long[] expectedRecords = records.clone();
        var batchNanos = new long[TOTAL_TRANSFERS / batchSize];
        for (int batch = 0; batch < batchNanos.length; batch++) {
            long startNanos = System.nanoTime();
            for (int start = 0; start < batchSize; start += DRAIN_INTERVAL) {
                addTransfers(payers, amounts, start, Math.min(start + DRAIN_INTERVAL, batchSize));
            }
            for (long first = position - batchSize + 1; first <= position; first += DRAIN_INTERVAL) {
                addRemoteReads(first, first + DRAIN_INTERVAL);
            }
            batchNanos[batch] = System.nanoTime() - startNanos;
            executeSerially(payers, amounts, expectedRecords);
        }
        if (IntStream.range(0, records.length / 2)
                .anyMatch(account -> records[2 * account] != expectedRecords[2 * account])) {
            throw new IllegalStateException("the balances differ from those of serial execution");
        }
        if (decidedCount != position) {
            throw new IllegalStateException("decidedCount=" + decidedCount + ", expected=" + position);
        }
        Arrays.sort(batchNanos);
        long medianNanos = batchNanos[batchNanos.length / 2];
        System.out.printf(
                "%,7d transfers, %-22s median %6.3f ms, %5.1f ns per leg, %3.0f%% committed%n",
                batchSize, name, medianNanos / 1e6, medianNanos / 2.0 / batchSize, 100.0 * committedCount / position);
    }

    private static void executeSerially(int[] payers, long[] amounts, long[] serialRecords) {
        for (int index = 0; index < payers.length; index++) {
            if (serialRecords[2 * payers[index]] >= amounts[index]) {
                serialRecords[2 * payers[index]] -= amounts[index];
                serialRecords[2 * (payers[index] ^ 1)] += amounts[index];
            }
        }
    }

    private void addTransfers(int[] payers, long[] amounts, int start, int limit) {
        long sum = 0;
        for (int index = start; index < limit; index++) {
            sum += loadAccount(payers[index]) + loadAccount(payers[index] ^ 1);
        }
        prefetchSum += sum;
        for (int index = start; index < limit; index++) {
            addTransfer(payers[index], payers[index] ^ 1, amounts[index]);
        }
        graph.drain();
    }

    private void addRemoteReads(long firstPosition, long limitPosition) {
        for (long readPosition = firstPosition; readPosition < limitPosition; readPosition++) {
            if (graph.decidePassedOperation(readPosition, Outcome.COMMITTED)) {
                decidedCount++;
                committedCount++;
                continue;
            }
            Decision decision = graph.findDecision(readPosition);
            if (decision != null) {
                graph.addRemoteReads(decision, REMOTE_READS, 0, REMOTE_READS.length);
            }
        }
        graph.drain();
    }

    /** A replica also loads the accounts of a group before it uses them. */
    private long loadAccount(int account) {
        return records[2 * account];
    }

    private int getTag(int account) {
        return sums.resolveTag((int) records[2 * account + 1], account);
    }

    private int addAmount(int account, int rank, long amount) {
        int handle = sums.addPassedLeg(getOrCreateTag(account), records[2 * account], position, rank, amount);
        records[2 * account] += amount;
        return handle;
    }

    private int getOrCreateTag(int account) {
        if (getTag(account) == 0) {
            records[2 * account + 1] = sums.createTag(account);
        }
        return getTag(account);
    }

    private void addTransfer(int payer, int payee, long amount) {
        long debitRead = evaluateLeg(payer, -amount);
        long creditRead = evaluateLeg(payee, amount);
        position++;
        if ((debitRead | creditRead) >= 0) {
            graph.addPassedOperation(position, 0, SHAPE, 0, PARTICIPANTS, 0);
            addPassedLeg(payer, Rank.FIRST_LEG, -amount);
            addPassedLeg(payee, Rank.FIRST_LEG + 1, amount);
            return;
        }
        Decision decision = graph.createDecision(position);
        decision.setShape(SHAPE);
        graph.addOwnRead(decision, 0, LegRead.PASSED);
        enqueueLeg(decision, payer, Rank.FIRST_LEG, -amount, debitRead);
        enqueueLeg(decision, payee, Rank.FIRST_LEG + 1, amount, creditRead);
    }

    private long evaluateLeg(int account, long amount) {
        return sums.evaluate(
                getTag(account), records[2 * account], getMinimum(amount), getMaximum(amount), getCode(amount));
    }

    private void addPassedLeg(int account, int rank, long amount) {
        int handle = addAmount(account, rank, amount);
        graph.addPassedCheck(rank, handle, amount);
    }

    private void enqueueLeg(Decision decision, int account, int rank, long amount, long read) {
        if (read == LegRead.UNSETTLED) {
            AccountQueue queue = sums.getOrCreateQueue(getOrCreateTag(account), records[2 * account]);
            int code = getCode(amount);
            graph.attach(decision, queue.append(position, amount, rank, code, getMinimum(amount), getMaximum(amount)));
            return;
        }
        if (read >= 0) {
            int handle = addAmount(account, rank, amount);
            graph.attachCheck(decision, rank, handle, amount);
        }
        graph.addOwnRead(decision, rank, read);
    }

    private static long getMinimum(long amount) {
        return amount < 0 ? -amount : Long.MIN_VALUE;
    }

    private static long getMaximum(long amount) {
        return Long.MAX_VALUE - Math.max(amount, 0);
    }

    private static int getCode(long amount) {
        return amount < 0 ? Outcome.INSUFFICIENT_FUNDS : Outcome.BALANCE_OVERFLOW;
    }
}
