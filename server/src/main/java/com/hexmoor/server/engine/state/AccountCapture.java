package com.hexmoor.server.engine.state;

import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.storage.AccountVisitor;
import org.agrona.collections.LongHashSet;

/** One snapshot of all accounts for a query. An account with undecided operations is visited when they are decided. */
public final class AccountCapture {
    private static final int STEP_SLOTS = 65_536;

    private final Runnable onCaptured;
    private final AccountTable.Snapshot scan;
    private boolean scanned;
    private int waitingCount;

    public AccountCapture(Accounts accounts, AccountVisitor visitor, Runnable onCaptured) {
        this.onCaptured = onCaptured;
        var queuedAccounts = new LongHashSet();
        accounts.listQueuedAccounts().forEachOrderedLong(queuedAccounts::add);
        waitingCount = queuedAccounts.size();
        queuedAccounts.forEachLong(account -> accounts.observe(
                account,
                (itemId, number, balance, overdraftLimit, state) -> {
                    waitingCount--;
                    visitor.visitAccount(number, balance, overdraftLimit, state);
                },
                0));

        scan = accounts.table.startSnapshot(false, false, (number, balance, overdraftLimit, state) -> {
            if (!queuedAccounts.contains(number)) {
                visitor.visitAccount(number, balance, overdraftLimit, state);
            }
        });
    }

    boolean isScanning() {
        return !scanned;
    }

    /** Returns whether the capture has completed. */
    boolean advance() {
        if (!scanned && scan.advance(STEP_SLOTS)) {
            scanned = true;
        }
        if (scanned && waitingCount == 0) {
            onCaptured.run();
            return true;
        }
        return false;
    }
}
