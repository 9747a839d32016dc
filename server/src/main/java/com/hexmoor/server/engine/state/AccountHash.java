package com.hexmoor.server.engine.state;

import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.storage.AccountTable;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * The exact hash of a ledger's accounts at one position, although operations before it may be undecided. It is the
 * table's hash, with each queued account's term replaced once its queue has been decided up to that position.
 */
public final class AccountHash implements BalanceObserver {
    private final LongConsumer onCaptured;
    private long sum;
    private int waitingCount;

    private AccountHash(long tableHash, int waitingCount, LongConsumer onCaptured) {
        sum = tableHash;
        this.waitingCount = waitingCount;
        this.onCaptured = onCaptured;
    }

    /** Passes the hash after the last executed operation to onCaptured, now or in a later drain of the graph. */
    public static void capture(Accounts accounts, LongConsumer onCaptured) {
        LongArrayList queuedAccounts = accounts.listQueuedAccounts();
        var hash = new AccountHash(accounts.getHash(), queuedAccounts.size(), onCaptured);
        hash.completeIfDecided();
        queuedAccounts.forEachOrderedLong(account -> {
            hash.sum -= accounts.table.getHash(accounts.table.find(account));
            accounts.observe(account, hash, 0);
        });
    }

    @Override
    public void onBalance(long itemId, long account, long balance, long overdraftLimit, int state) {
        sum += AccountTable.hashValues(account, balance, overdraftLimit, state);
        waitingCount--;
        completeIfDecided();
    }

    private void completeIfDecided() {
        if (waitingCount == 0) {
            onCaptured.accept(sum);
        }
    }
}
