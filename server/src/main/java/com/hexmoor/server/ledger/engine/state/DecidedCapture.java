package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.Arrays;
import java.util.OptionalLong;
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

    /** Returns the balance that a capture would give account now, or no value if that does not exist. */
    static OptionalLong readBalance(Accounts accounts, DependencyGraph graph, long account) {
        graph.resolveDecidedChecks();
        long slot = accounts.table.find(account);
        if (slot < 0) {
            return OptionalLong.empty();
        }
        AccountRecord stored = accounts.table.readAccount(slot);
        return OptionalLong.of(
                accounts.getTag(account, slot) == 0
                        ? stored.balance()
                        : stored.withAvailable(accounts.computeDecidedBalance(account))
                                .balance());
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
