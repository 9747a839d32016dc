package com.hexmoor.server.engine.state;

import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.wire.ReplicaReport;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The exact hash of a ledger's accounts at the start of a range of positions, which replicas can compare while
 * operations are undecided. It is the tables' hash, with each queued account's term replaced once its queue has been
 * decided up to that point.
 */
public final class AccountHash implements BalanceObserver {
    private final Accounts accounts;
    private final int rangeShift;
    private long position;
    private long sum;
    private int waitingCount;
    private ReplicaReport.@Nullable Hash completed;

    public AccountHash(Accounts accounts, int rangeShift) {
        this.accounts = accounts;
        this.rangeShift = rangeShift;
    }

    /** Returns the first position of the range after the one that holds executedPosition. */
    public long getNextRangeStart(long executedPosition) {
        return ((executedPosition >>> rangeShift) + 1) << rangeShift;
    }

    /** Returns the newest complete hash, or null. */
    public ReplicaReport.@Nullable Hash getCompleted() {
        return completed;
    }

    /** Call just before the first operation of a range. Skips the range if the previous capture is incomplete. */
    public void startCapture(long operationPosition) {
        if (waitingCount > 0) {
            return;
        }
        position = operationPosition >>> rangeShift << rangeShift;
        sum = accounts.getHash();
        LongArrayList queuedAccounts = accounts.listQueuedAccounts();
        waitingCount = queuedAccounts.size();
        completeIfDecided();
        queuedAccounts.forEachOrderedLong(account -> {
            AccountShard shard = accounts.getShard(account);
            sum -= shard.table.getHash(shard.table.find(account));
            shard.observe(account, this, 0);
        });
    }

    @Override
    public void onBalance(long token, long account, long balance, long overdraftLimit, int state) {
        sum += AccountTable.hashValues(account, balance, overdraftLimit, state);
        waitingCount--;
        completeIfDecided();
    }

    private void completeIfDecided() {
        if (waitingCount == 0) {
            completed = new ReplicaReport.Hash(position, ReplicaReport.Scope.ACCOUNTS, sum);
        }
    }
}
