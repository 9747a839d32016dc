package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.engine.state.AccountPartition;
import com.hexmoor.server.ledger.engine.state.PartitionedChecks;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes consecutive decoded plans of one input through every {@link AccountPartition}. Any thread may take any partition, so a
 * thread that has not started delays nothing.
 */
final class PartitionRound {
    private final List<AccountPartition> partitions;
    private final List<PartitionedChecks> plans;

    /** A bit for each partition that no thread has taken. */
    private final AtomicInteger availableBits;

    private final AtomicInteger completedCount = new AtomicInteger();
    private int copiedPlanCount;

    /** The running thread creates a round, and uses no account until it is complete. */
    PartitionRound(List<AccountPartition> partitions, List<PartitionedChecks> plans) {
        this.partitions = partitions;
        this.plans = plans;
        availableBits = new AtomicInteger((1 << partitions.size()) - 1);
        for (int partition = 0; partition < partitions.size(); partition++) {
            partitions.get(partition).reserveTags(plans, partition);
        }
    }

    boolean isComplete() {
        return completedCount.get() == partitions.size();
    }

    boolean hasAvailablePartition() {
        return availableBits.get() != 0;
    }

    /** Adds one partition's legs, and returns false if all are taken. preferredPartition's hot accounts are in the caller's cache. */
    boolean runNextPartition(int preferredPartition) {
        for (int bits = availableBits.get(); bits != 0; bits = availableBits.get()) {
            int partition =
                    (bits >>> preferredPartition & 1) != 0 ? preferredPartition : Integer.numberOfTrailingZeros(bits);
            if (availableBits.compareAndSet(bits, bits & ~(1 << partition))) {
                partitions.get(partition).addLegs(plans, partition);
                completedCount.incrementAndGet();
                return true;
            }
        }
        return false;
    }

    /** Must follow the round's completion on the running thread. */
    void releaseUnusedTags() {
        partitions.forEach(AccountPartition::releaseUnusedTags);
    }

    /** Tells the checks of the next plan which of them are serial, on the running thread. */
    void copyNextResults(PlanChecks checks) {
        checks.markAllEarly();
        for (AccountPartition partition : partitions) {
            partition.copyResults(copiedPlanCount, checks);
        }
        copiedPlanCount++;
    }
}
