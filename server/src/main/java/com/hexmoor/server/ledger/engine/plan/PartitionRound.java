package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.server.ledger.engine.state.AccountPartition;
import com.hexmoor.server.ledger.engine.state.PartitionedChecks;
import com.hexmoor.server.ledger.engine.state.PlanChecks;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Takes consecutive decoded plans of one input through both phases of every {@link AccountPartition}. Any thread may do any
 * partition's phase, so a thread that has not started delays nothing.
 */
final class PartitionRound {
    private static final int FIND_PHASE = 0;
    private static final int PHASE_COUNT = 2;

    private final List<AccountPartition> partitions;
    private final List<PartitionedChecks> plans;

    /** For each partition, the number of phases that have started. */
    private final AtomicIntegerArray startedCounts;

    /** The completed phases of all partitions. A phase starts once every partition has completed the previous one. */
    private final AtomicInteger completedCount = new AtomicInteger();

    private int copiedPlanCount;

    PartitionRound(List<AccountPartition> partitions, List<PartitionedChecks> plans) {
        this.partitions = partitions;
        this.plans = plans;
        startedCounts = new AtomicIntegerArray(partitions.size());
    }

    boolean isComplete() {
        return getPhase() == PHASE_COUNT;
    }

    boolean hasAvailablePhase() {
        int phase = getPhase();
        for (int partition = 0; phase < PHASE_COUNT && partition < partitions.size(); partition++) {
            if (startedCounts.get(partition) == phase) {
                return true;
            }
        }
        return false;
    }

    /** Runs one partition's phase, and returns false if none is available. preferredPartition's accounts are in the caller's cache. */
    boolean runNextPhase(int preferredPartition) {
        int phase = getPhase();
        for (int step = 0; phase < PHASE_COUNT && step < partitions.size(); step++) {
            int partition = (preferredPartition + step) % partitions.size();
            if (startedCounts.get(partition) == phase && startedCounts.compareAndSet(partition, phase, phase + 1)) {
                if (phase == FIND_PHASE) {
                    partitions.get(partition).findAccounts(plans, partition);
                } else {
                    partitions.get(partition).addLegs();
                }
                completedCount.incrementAndGet();
                return true;
            }
        }
        return false;
    }

    /** Must follow the last phase on the running thread. */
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

    private int getPhase() {
        return completedCount.get() / partitions.size();
    }
}
