package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/** Keeps the target of a move empty until it has reserved the heap for the ledger's accounts. */
public final class MoveAdmission {
    /** Follows the ledger's code in the problem of a target that refuses the move. */
    public static final String REFUSAL = " does not fit in the heap: ";

    private static final long POLL_INTERVAL_NANOS = 1_000_000_000;
    /** After this many polls without an answer, a target continues if it has executed input, as it may be the last copy. So does that of a repair, which the leader has checked against the logged account count. */
    private static final int MAX_UNANSWERED_POLL_COUNT = 3;

    private static final long UNKNOWN = -1;

    private final NodeRuntime runtime;
    private final int ledger;
    private final HeapBudget.Share memory;
    private final ReplicaClient siblings;
    private boolean isAdmitted;
    private boolean isRefused;
    /** The highest count that a sibling has reported. Accounts are never deleted. */
    private long accountCount = UNKNOWN;

    private long nextPollNanos;
    private long pollCount;

    public MoveAdmission(NodeRuntime runtime, int ledger, HeapBudget.Share memory, ReplicaClient siblings) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.memory = memory;
        this.siblings = siblings;
    }

    /** Returns whether the replica may take input. Its files are no reservation, because they may have only some of the accounts. */
    public boolean pollAdmission(long nowNanos, long executedPosition) {
        memory.markLoaded();
        if (!runtime.getCluster().layout().isMoveTarget(runtime.getSelf().index(), ledger)) {
            // The admission is reset, because a node that starts with an old layout can still become a target.
            isAdmitted = false;
            isRefused = false;
            accountCount = UNKNOWN;
            pollCount = 0;
            return true;
        }
        isAdmitted |= accountCount == UNKNOWN
                && pollCount > MAX_UNANSWERED_POLL_COUNT
                && (executedPosition > 0 || isRepair());
        if (!isAdmitted && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            pollCount++;
            // No sibling may be ready, and the move may be the repair.
            if (accountCount != UNKNOWN) {
                reserveAccounts();
            }
            SiblingPositions.requestStatuses(siblings, ledger);
        }
        return isAdmitted;
    }

    public void onSiblingStatus(SiblingStatus status) {
        accountCount = Math.max(accountCount, status.report().accountCount());
        if (!isAdmitted && pollCount > 0 && status.isReady()) {
            reserveAccounts();
        }
    }

    public boolean isRefused() {
        return isRefused;
    }

    public @Nullable String getProblem() {
        if (isAdmitted || pollCount == 0) {
            return null;
        }
        String code = runtime.getCluster().ledgers().get(ledger);
        return isRefused
                ? code + REFUSAL + "it has " + accountCount + " accounts, and the node has memory for "
                        + memory.getMaxAccountCount()
                : code
                        + (accountCount == UNKNOWN
                                ? " waits for another replica to report its number of accounts"
                                : " waits to reserve heap until the node's other ledgers have loaded");
    }

    private boolean isRepair() {
        Layout layout = runtime.getCluster().layout();
        return layout.findMove(ledger)
                .filter(move -> layout.repair().isReplaced(move.source()))
                .isPresent();
    }

    private void reserveAccounts() {
        if (memory.isNodeLoaded()) {
            isAdmitted = memory.tryReserveAccounts(accountCount);
            isRefused = !isAdmitted;
        }
    }
}
