package com.hexmoor.server.engine.state;

import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.AccountTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Advances a snapshot of every shard in steps that are short enough to run between slices. */
public final class TableScan {
    /** The pause after each step, which leaves most of a single core to execution. */
    public static final long STEP_INTERVAL_NANOS = 500_000;

    private final List<AccountTable.Snapshot> snapshots = new ArrayList<>();

    public TableScan(Accounts accounts, Function<AccountTable, AccountTable.Snapshot> startSnapshot) {
        for (AccountShard shard : accounts.shards) {
            snapshots.add(startSnapshot.apply(shard.table));
        }
    }

    /** Visits about slotBudget slots, and returns whether the scan is complete. */
    boolean advance(int slotBudget) {
        if (!snapshots.isEmpty() && snapshots.getFirst().advance(slotBudget)) {
            snapshots.removeFirst();
        }
        return snapshots.isEmpty();
    }

    /** Like {@link #advance}, in all shards at once. The visitors must accept any thread. */
    public boolean advanceOnWorkers(WorkerPool workers, int slotBudget) {
        int shardBudget = Math.ceilDiv(slotBudget, snapshots.size());
        workers.runAll(snapshots.size(), index -> snapshots.get(index).advance(shardBudget));
        return snapshots.stream().allMatch(AccountTable.Snapshot::isComplete);
    }
}
