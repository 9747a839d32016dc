package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.function.LongConsumer;

/**
 * The exact hash of a ledger's accounts at one position, although operations before it may be undecided. It is the
 * table's hash, corrected as those are decided.
 */
public final class AccountHash extends UndecidedAccounts {
    private final LongConsumer onCaptured;
    private long sum;

    private AccountHash(Accounts accounts, DependencyGraph graph, LongConsumer onCaptured) {
        super(accounts, graph);
        this.onCaptured = onCaptured;
        sum = accounts.getHash();
        for (long account : queuedAccounts) {
            sum -= accounts.table.getHash(accounts.table.find(account));
        }
    }

    /** Passes the hash after the last executed operation to onCaptured, now or when the graph decides an operation. */
    public static void capture(Accounts accounts, DependencyGraph graph, LongConsumer onCaptured) {
        new AccountHash(accounts, graph, onCaptured).startObserving(accounts, graph);
    }

    @Override
    void onQueuedAccount(AccountRecord account) {
        sum += AccountTable.hashValues(account);
    }

    @Override
    void onRejectedLeg(long account, long amount) {
        sum -= StateHashes.hashAmount(account, amount);
    }

    @Override
    void onDecided() {
        onCaptured.accept(sum);
    }
}
