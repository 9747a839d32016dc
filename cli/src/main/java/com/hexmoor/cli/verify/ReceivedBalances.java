package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** A uniform, bounded sample of the balance reads that a client received, to compare with a serial replay. */
public final class ReceivedBalances {
    private static final int MAX_SAMPLES = 100_000;

    private record Sample(long position, Request.AccountKey key, AccountRecord account) {}

    private final List<Sample> samples = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private long readCount;

    /** Adds the value of an account at position. Any thread may call it. */
    public synchronized void addRead(long position, Request.AccountKey key, AccountRecord account) {
        long index = random.nextLong(++readCount);
        if (samples.size() < MAX_SAMPLES) {
            samples.add(new Sample(position, key, account));
        } else if (index < MAX_SAMPLES) {
            samples.set((int) index, new Sample(position, key, account));
        }
    }

    public synchronized Comparison startComparison(SerialExecutor executor, Mismatches mismatches) {
        return new Comparison(
                samples.stream()
                        .sorted(Comparator.comparingLong(Sample::position))
                        .toList(),
                executor,
                mismatches);
    }

    /** One pass beside a replay. */
    public static final class Comparison {
        private final List<Sample> samples;
        private final SerialExecutor executor;
        private final Mismatches mismatches;
        private int comparedCount;

        private Comparison(List<Sample> samples, SerialExecutor executor, Mismatches mismatches) {
            this.samples = samples;
            this.executor = executor;
            this.mismatches = mismatches;
        }

        /** Call after each operation that the executor applies. */
        public void compareCurrentPosition() {
            while (comparedCount < samples.size()
                    && samples.get(comparedCount).position() <= executor.getLastPosition()) {
                Sample sample = samples.get(comparedCount++);
                AccountRecord read = sample.account();
                SerialLedger.Account actual = SerialLedger.Account.fromRecord(read);
                SerialLedger.Account expected = executor.getLedger(sample.key().ledger())
                        .findAccount(sample.key().account());
                if (expected == null ? read.state() != AccountRecord.STATE_NOT_FOUND : !expected.equals(actual)) {
                    mismatches.addMismatch("position " + sample.position() + ": a read of " + sample.key() + " gave "
                            + actual + ", but serial replay gives " + expected);
                }
            }
        }

        /** Call after the last operation. Returns the count of reads compared. */
        public int finishComparison() {
            if (comparedCount < samples.size()) {
                mismatches.addMismatch(
                        "a read has position " + samples.getLast().position()
                                + ", but the published order ends at position " + executor.getLastPosition());
            }
            return comparedCount;
        }
    }
}
