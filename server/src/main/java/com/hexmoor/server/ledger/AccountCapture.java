package com.hexmoor.server.ledger;

import com.hexmoor.server.storage.AccountVisitor;
import java.util.function.LongConsumer;
import org.agrona.collections.LongHashSet;

/** One snapshot of all accounts for a query. An account with undecided operations is visited when they are decided. */
final class AccountCapture {
    private static final int STEP_SLOTS = 65_536;

    private final Executor executor;
    private final LongConsumer onCaptured;
    private final long position;
    private final TableScan scan;
    private boolean scanned;
    private int waitingCount;

    AccountCapture(Executor executor, AccountVisitor visitor, LongConsumer onCaptured) {
        this.executor = executor;
        this.onCaptured = onCaptured;
        position = executor.getCursor().position();
        var queuedAccounts = new LongHashSet();
        executor.accounts.listQueuedAccounts().forEachOrderedLong(queuedAccounts::add);
        waitingCount = queuedAccounts.size();
        queuedAccounts.forEachLong(account -> executor.accounts
                .getShard(account)
                .observe(
                        account,
                        (token, number, balance, overdraftLimit, state) -> {
                            waitingCount--;
                            visitor.visitAccount(number, balance, overdraftLimit, state);
                        },
                        0));
        // A write visits the record that it replaces, and visitor may run only on the node thread.
        executor.inlineHolds++;
        scan = new TableScan(
                executor.accounts,
                table -> table.startSnapshot(false, false, (number, balance, overdraftLimit, state) -> {
                    if (!queuedAccounts.contains(number)) {
                        visitor.visitAccount(number, balance, overdraftLimit, state);
                    }
                }));
    }

    boolean isScanning() {
        return !scanned;
    }

    /** Returns whether the capture has completed. */
    boolean advance() {
        if (!scanned && scan.advance(STEP_SLOTS)) {
            scanned = true;
            executor.inlineHolds--;
        }
        if (scanned && waitingCount == 0) {
            onCaptured.accept(position);
            return true;
        }
        return false;
    }
}
