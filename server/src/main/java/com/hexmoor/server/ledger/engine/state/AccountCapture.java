package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.Arrays;

/** One snapshot of all accounts for a common checkpoint. An account with undecided operations is visited when they are decided. */
public final class AccountCapture extends UndecidedAccounts {
    static final int STEP_SLOTS = 65_536;

    private final AccountVisitor visitor;
    private final Runnable onCaptured;
    private final AccountTable.Snapshot scan;
    // The accounts that have unordered legs but no queue, sorted by number.
    private final long[] numbers;
    private final long[] balances;
    private final long[] overdraftLimits;
    private final byte[] states;

    private boolean scanned;
    private boolean isDecided;

    AccountCapture(Accounts accounts, DependencyGraph graph, AccountVisitor visitor, Runnable onCaptured) {
        super(accounts, graph);
        this.visitor = visitor;
        this.onCaptured = onCaptured;
        numbers = accounts.sums.listAccounts(false);
        balances = new long[numbers.length];
        overdraftLimits = new long[numbers.length];
        states = new byte[numbers.length];
        startObserving(accounts, graph);
        scan = accounts.table.startSnapshot(false, false, this::onScannedAccount);
    }

    @Override
    void onQueuedAccount(long account, long balance, long overdraftLimit, int state) {
        visitor.visitAccount(account, balance, overdraftLimit, state);
    }

    @Override
    void onRejectedLeg(long account, long amount) {
        balances[Arrays.binarySearch(numbers, account)] -= amount;
    }

    @Override
    void onDecided() {
        isDecided = true;
    }

    boolean isScanning() {
        return !scanned;
    }

    /** Returns whether the capture has completed. */
    boolean advance() {
        if (!scanned && scan.advance(STEP_SLOTS)) {
            scanned = true;
        }
        if (scanned && isDecided) {
            for (int index = 0; index < numbers.length; index++) {
                visitor.visitAccount(numbers[index], balances[index], overdraftLimits[index], states[index]);
            }
            onCaptured.run();
            return true;
        }
        return false;
    }

    private void onScannedAccount(long number, long balance, long overdraftLimit, int state) {
        int index = Arrays.binarySearch(numbers, number);
        if (index >= 0) {
            balances[index] += balance;
            overdraftLimits[index] = overdraftLimit;
            states[index] = (byte) state;
        } else if (!isQueued(number)) {
            visitor.visitAccount(number, balance, overdraftLimit, state);
        }
    }
}
