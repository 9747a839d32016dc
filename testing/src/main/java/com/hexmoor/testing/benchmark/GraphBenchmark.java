package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.AccountQueue;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.Entry;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.graph.Scheduling;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures queueing and resolving a batch on one core, with arrays in place of the account table. Every transfer has two
 * legs and stays undecided until the whole batch is queued, as if each also waited for another ledger. As in a replica,
 * an account has a queue only while it has entries, and the graph is drained once for each group of inputs.
 */
public final class GraphBenchmark implements DependencyGraph.Listener, QueuePool.Owner {
    private static final int TOTAL_TRANSFERS = 3_000_000;
    private static final int DRAIN_INTERVAL = 128;

    /** A read of one passing id check. */
    private static final byte[] REMOTE_READS = {1, 0};

    /** Two participants and two legs. */
    private static final int SHAPE = 2 | 2 << 6;

    private final QueuePool pool = new QueuePool(Scheduling.DEFERRED, this);
    private final DependencyGraph graph = new DependencyGraph(List.of(pool), false, this);
    private final int[] queueIds;
    private final long[] balances;
    private long position;
    private long decidedCount;
    private long committedCount;

    private GraphBenchmark(int accountCount, long balance) {
        queueIds = new int[accountCount];
        balances = new long[accountCount];
        Arrays.fill(balances, balance);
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
        balances[(int) queue.getAccount()] = queue.getBalance();
        queueIds[(int) queue.getAccount()] = 0;
        pool.releaseQueue(queue);
    }

    @Override
    public void onClosed(AccountQueue queue, long overdraftLimit) {}

    private void measure(String name, int batchSize) {
        var random = new SplittableRandom(1);
        int[] payers = random.ints(batchSize, 0, balances.length).toArray();
        long[] amounts = random.longs(batchSize, 1, 100).toArray();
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

    private void addTransfers(int[] payers, long[] amounts, int start, int limit) {
        for (int index = start; index < limit; index++) {
            addTransfer(getOrCreateQueue(payers[index]), getOrCreateQueue(payers[index] ^ 1), amounts[index]);
        }
        graph.drain();
    }

    private void addRemoteReads(long firstPosition, long limitPosition) {
        for (long readPosition = firstPosition; readPosition < limitPosition; readPosition++) {
            Decision decision = graph.findDecision(readPosition);
            if (decision != null) {
                graph.addRemoteReads(decision, REMOTE_READS, 0, REMOTE_READS.length);
            }
        }
        graph.drain();
    }

    private AccountQueue getOrCreateQueue(int account) {
        if (queueIds[account] == 0) {
            queueIds[account] = pool.takeQueue(account, balances[account]).getId();
        }
        return pool.getQueue(queueIds[account]);
    }

    private void addTransfer(AccountQueue payer, AccountQueue payee, long amount) {
        Decision decision = graph.createDecision(++position);
        decision.setShape(SHAPE);
        graph.addOwnRead(decision, 0, LegRead.PASSED);
        addLeg(decision, payer, Rank.FIRST_LEG, -amount, amount, Long.MAX_VALUE, Outcome.INSUFFICIENT_FUNDS);
        addLeg(
                decision,
                payee,
                Rank.FIRST_LEG + 1,
                amount,
                Long.MIN_VALUE,
                Long.MAX_VALUE - amount,
                Outcome.BALANCE_OVERFLOW);
    }

    private void addLeg(
            Decision decision, AccountQueue queue, int rank, long amount, long minimum, long maximum, int code) {
        long read = queue.evaluate(minimum, maximum, code);
        boolean settled = read != LegRead.UNSETTLED;
        graph.attach(
                decision,
                queue.append(decision.position, amount, rank, settled ? Entry.SETTLED : code, minimum, maximum));
        if (settled) {
            graph.addOwnRead(decision, rank, read);
        }
    }
}
