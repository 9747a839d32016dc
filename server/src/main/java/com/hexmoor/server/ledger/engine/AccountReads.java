package com.hexmoor.server.ledger.engine;

import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.engine.state.AccountCaptures;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.scheduling.BalanceObserver;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads a {@link LedgerEngine}'s accounts, one at a time or all together. */
public final class AccountReads {
    private final Accounts accounts;
    private final DependencyGraph graph;
    private final InputExecutor inputs;
    private final AccountCaptures captures;

    AccountReads(Accounts accounts, DependencyGraph graph, InputExecutor inputs, AccountCaptures captures) {
        this.accounts = accounts;
        this.graph = graph;
        this.inputs = inputs;
        this.captures = captures;
    }

    public boolean hasAccount(long number) {
        return accounts.table.find(number) >= 0;
    }

    /** Reports account as of the cursor, now or once the operations on it are decided. Returns the handle of a read that waits, or else 0. */
    public int observeAccount(long account, BalanceObserver observer, long itemId) {
        return accounts.observe(account, observer, itemId);
    }

    /** Reports the unanswered ones of the reads with handles to observer, with STATE_RETRY, and frees their queues. */
    public void cancelObservations(int[] handles, BalanceObserver observer) {
        for (int handle : handles) {
            accounts.queues.cancelRead(handle, observer);
        }
        graph.drain();
    }

    /** Returns the number of queues that hold only reads from {@link #observeAccount}. */
    public int getReadQueueCount() {
        return accounts.queues.getReadQueueCount();
    }

    public int countWaitingObservers(long account) {
        return accounts.countWaitingReads(account);
    }

    /** Visits every account as of the cursor, in steps of {@link LedgerEngine#doWork}, and then passes that position to onCaptured. */
    public void captureAccounts(AccountVisitor visitor, LongConsumer onCaptured) {
        long position = inputs.getCursor().position();
        captures.captureAccounts(visitor, () -> onCaptured.accept(position));
    }

    /**
     * Like {@link #captureAccounts}, but omits the effects of the operations that are undecided now, and passes their ascending
     * positions to onCaptured. No account is missing, because an opening is undecided only if its account exists.
     */
    public void captureDecidedAccounts(AccountVisitor visitor, Consumer<long[]> onCaptured) {
        captures.captureDecidedAccounts(visitor, onCaptured);
    }

    /** Returns the balance of account without the effects of {@link #listUndecidedPositions}, or no value if it does not exist. */
    public OptionalLong readDecidedBalance(long account) {
        return captures.readDecidedBalance(account);
    }

    /** Returns them in ascending order. */
    public long[] listUndecidedPositions() {
        return graph.listUndecidedPositions();
    }

    /** Passes the hash of all accounts after the last executed operation to onCaptured, in a later {@link LedgerEngine#doWork}. */
    public void captureAccountHash(LongConsumer onCaptured) {
        captures.captureHash(onCaptured);
    }
}
