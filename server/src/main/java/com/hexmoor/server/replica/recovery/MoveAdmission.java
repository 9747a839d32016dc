package com.hexmoor.server.replica.recovery;

import com.hexmoor.server.replica.input.HeapBudget;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import org.jspecify.annotations.Nullable;

/** Keeps the target of a move empty until it has reserved the heap for the ledger's accounts. */
public final class MoveAdmission {
    /** Follows the ledger's code in the problem of a target that refuses the move. */
    public static final String REFUSAL = " does not fit in the heap: ";

    private static final long POLL_INTERVAL_NANOS = 1_000_000_000;
    private static final long UNKNOWN = -1;

    private final NodeRuntime runtime;
    private final int ledger;
    private final HeapBudget.Share memory;
    private final PeerLinks peers;
    private boolean isAdmitted;
    private boolean isRefused;
    /** The highest count that a sibling has reported. Accounts are never deleted. */
    private long accountCount = UNKNOWN;

    private long nextPollNanos;

    public MoveAdmission(NodeRuntime runtime, int ledger, HeapBudget.Share memory, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.memory = memory;
        this.peers = peers;
    }

    /** Returns whether the replica may take input. One that has executed any was admitted before a restart. */
    public boolean pollAdmission(long nowNanos, long executedPosition) {
        isAdmitted = isAdmitted
                || executedPosition > 0
                || !runtime.getCluster().layout().isMoveTarget(runtime.getSelf().index(), ledger);
        if (!isAdmitted && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            // No sibling may be ready, and the move may be the repair.
            if (accountCount != UNKNOWN) {
                reserveAccounts();
            }
            SiblingPositions.requestStatuses(runtime, ledger, peers);
        }
        return isAdmitted;
    }

    public void onSiblingStatus(SiblingStatus status) {
        accountCount = Math.max(accountCount, status.accountCount());
        if (!isAdmitted && status.isReady()) {
            reserveAccounts();
        }
    }

    public @Nullable String getProblem() {
        return isAdmitted || !isRefused
                ? null
                : runtime.getCluster().ledgers().get(ledger) + REFUSAL + "it has " + accountCount
                        + " accounts, and the node has memory for " + memory.getMaxAccountCount();
    }

    private void reserveAccounts() {
        isAdmitted = memory.tryReserveAccounts(accountCount);
        isRefused = !isAdmitted;
    }
}
