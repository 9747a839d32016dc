package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.Arrays;
import java.util.function.Consumer;

/** One snapshot of all accounts that omits the effects of the undecided operations, and so waits for no outcome. */
final class DecidedCapture {
    private final Consumer<long[]> onCaptured;
    private final long[] undecidedPositions;
    private final AccountTable.Snapshot scan;

    DecidedCapture(Accounts accounts, DependencyGraph graph, AccountVisitor visitor, Consumer<long[]> onCaptured) {
        this.onCaptured = onCaptured;
        graph.resolveDecidedChecks();
        undecidedPositions = graph.listUndecidedPositions();
        long[] numbers = accounts.sums.listAllAccounts();
        long[] balances =
                Arrays.stream(numbers).map(accounts::computeDecidedBalance).toArray();
        scan = accounts.table.startSnapshot(false, false, account -> {
            int index = Arrays.binarySearch(numbers, account.number());
            visitor.visitAccount(index >= 0 ? account.withAvailable(balances[index]) : account);
        });
    }

    /** Returns whether the capture has completed. */
    boolean advanceScan() {
        boolean isComplete = scan.advance(AccountCapture.STEP_SLOTS);
        if (isComplete) {
            onCaptured.accept(undecidedPositions);
        }
        return isComplete;
    }
}
