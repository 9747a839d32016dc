package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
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
    private final long[] rejectedAmounts;
    /** The encodings of those accounts, as the scan found them. */
    private final ByteWriter scannedAccounts = new ByteWriter();

    private boolean scanned;
    private boolean isDecided;
    private boolean isAbandoned;

    AccountCapture(Accounts accounts, DependencyGraph graph, AccountVisitor visitor, Runnable onCaptured) {
        super(accounts, graph);
        this.visitor = visitor;
        this.onCaptured = onCaptured;
        numbers = accounts.sums.listAccounts(false);
        rejectedAmounts = new long[numbers.length];
        startObserving(accounts, graph);
        scan = accounts.table.startSnapshot(false, false, this::onScannedAccount);
    }

    @Override
    void onQueuedAccount(AccountRecord account) {
        visitor.visitAccount(account);
    }

    @Override
    void onRejectedLeg(long account, long amount) {
        rejectedAmounts[Arrays.binarySearch(numbers, account)] += amount;
    }

    @Override
    void onDecided() {
        isDecided = true;
    }

    /** The scan continues without the visitor, because the table must finish it. */
    void abandon() {
        isAbandoned = true;
    }

    boolean isScanning() {
        return !scanned;
    }

    /** Returns whether the capture has completed. */
    boolean advance() {
        if (isAbandoned) {
            return scanned || scan.advance(STEP_SLOTS);
        }
        if (!scanned && !visitor.isBacklogged() && scan.advance(STEP_SLOTS)) {
            scanned = true;
        }
        if (scanned && isDecided) {
            ByteReader in = new ByteReader().wrap(scannedAccounts.getArray(), 0, scannedAccounts.getLength());
            while (in.hasRemaining()) {
                AccountRecord account = AccountRecord.decode(in);
                long rejectedAmount = rejectedAmounts[Arrays.binarySearch(numbers, account.number())];
                visitor.visitAccount(account.withAvailable(account.available() - rejectedAmount));
            }
            onCaptured.run();
            return true;
        }
        return false;
    }

    private void onScannedAccount(AccountRecord account) {
        if (Arrays.binarySearch(numbers, account.number()) >= 0) {
            account.encode(scannedAccounts);
        } else if (!isAbandoned && !isQueued(account.number())) {
            visitor.visitAccount(account);
        }
    }
}
