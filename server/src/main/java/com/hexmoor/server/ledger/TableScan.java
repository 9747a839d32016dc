package com.hexmoor.server.ledger;

import com.hexmoor.server.storage.AccountTable;
import java.util.ArrayDeque;
import java.util.function.Function;

/** Advances a snapshot of every shard in steps that are short enough to run between slices. */
final class TableScan {
    /** The pause after each step, which leaves most of a single core to execution. */
    static final long STEP_INTERVAL_NANOS = 500_000;

    private final ArrayDeque<AccountTable.Snapshot> snapshots = new ArrayDeque<>();

    TableScan(Accounts accounts, Function<AccountTable, AccountTable.Snapshot> startSnapshot) {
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
}
