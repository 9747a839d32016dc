package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.scheduling.BalanceObserver;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.Arrays;

/**
 * Follows the accounts that have undecided operations at one position, until those are decided. An account with a queue gets a
 * balance read. The table's balance of any other one is exact but for its legs that are rejected later, so it needs no queue.
 * A queue that holds only clients' reads counts as none, because a read here would keep it after those are cancelled.
 */
abstract class UndecidedAccounts implements BalanceObserver, DependencyGraph.LegObserver {
    /** Sorted. */
    final long[] queuedAccounts;

    private int waitingAccountCount;
    private long waitingLegCount;

    UndecidedAccounts(Accounts accounts, DependencyGraph graph) {
        graph.resolveDecidedChecks();
        accounts.sums.storeReadQueueBalances();
        queuedAccounts = accounts.sums.listAccounts(true);
        waitingAccountCount = queuedAccounts.length;
        waitingLegCount = accounts.sums.countLegsWithoutQueue();
    }

    /** Receives the exact values of one of queuedAccounts. */
    abstract void onQueuedAccount(AccountRecord account);

    /** The table's balance of account, which is not in queuedAccounts, included an amount that does not commit. */
    abstract void onRejectedLeg(long account, long amount);

    abstract void onDecided();

    /** Must follow the constructor before any operation is executed or decided. */
    final void startObserving(Accounts accounts, DependencyGraph graph) {
        completeIfDecided();
        if (waitingLegCount > 0) {
            graph.observeLoggedLegs(this);
        }
        for (long account : queuedAccounts) {
            accounts.observe(account, this, 0);
        }
    }

    final boolean isQueued(long account) {
        return Arrays.binarySearch(queuedAccounts, account) >= 0;
    }

    @Override
    public final boolean isCapture() {
        return true;
    }

    @Override
    public final void onBalance(long itemId, AccountRecord account) {
        onQueuedAccount(account);
        waitingAccountCount--;
        completeIfDecided();
    }

    @Override
    public final boolean onLegDecided(long account, long amount, boolean committed) {
        if (!isQueued(account)) {
            if (!committed) {
                onRejectedLeg(account, amount);
            }
            waitingLegCount--;
            completeIfDecided();
        }
        return waitingLegCount == 0;
    }

    private void completeIfDecided() {
        if (waitingAccountCount == 0 && waitingLegCount == 0) {
            onDecided();
        }
    }
}
