package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.scheduling.DependencyGraph;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The captures of a ledger's accounts that are in progress. Their completion callbacks run in {@link #doWork}. */
public final class AccountCaptures {
    private static final long POLL_INTERVAL_NANOS = 5_000_000;

    private final Accounts accounts;
    private final DependencyGraph graph;
    private final List<AccountCapture> captures = new ArrayList<>();
    private final List<DecidedCapture> decidedCaptures = new ArrayList<>();
    private final ArrayDeque<Runnable> completedHashCallbacks = new ArrayDeque<>();
    private long nextStepNanos;

    public AccountCaptures(Accounts accounts, DependencyGraph graph) {
        this.graph = graph;
        this.accounts = accounts;
    }

    public void captureAccounts(AccountVisitor visitor, Runnable onCaptured) {
        captures.add(new AccountCapture(accounts, graph, visitor, onCaptured));
    }

    public void captureDecidedAccounts(AccountVisitor visitor, Consumer<long[]> onCaptured) {
        decidedCaptures.add(new DecidedCapture(accounts, graph, visitor, onCaptured));
    }

    public OptionalLong readDecidedBalance(long account) {
        return DecidedCapture.readBalance(accounts, graph, account);
    }

    public void captureHash(LongConsumer onCaptured) {
        AccountHash.capture(accounts, graph, hash -> completedHashCallbacks.add(() -> onCaptured.accept(hash)));
    }

    /** An eviction drops the reads that exact captures wait for, so those end without a callback. */
    public void abandonExactCaptures() {
        captures.forEach(AccountCapture::abandon);
    }

    /** Returns a deadline. */
    public long doWork(long nowNanos) {
        while (!completedHashCallbacks.isEmpty()) {
            completedHashCallbacks.remove().run();
        }
        if (captures.isEmpty() && decidedCaptures.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextStepNanos) {
            // The list is copied, because a completion callback may start another capture.
            List.copyOf(captures).stream().filter(AccountCapture::advance).forEach(captures::remove);
            List.copyOf(decidedCaptures).stream()
                    .filter(DecidedCapture::advanceScan)
                    .forEach(decidedCaptures::remove);
            boolean scanning = !decidedCaptures.isEmpty() || captures.stream().anyMatch(AccountCapture::isScanning);
            nextStepNanos = nowNanos + (scanning ? AccountTable.Snapshot.STEP_INTERVAL_NANOS : POLL_INTERVAL_NANOS);
        }
        return nextStepNanos;
    }
}
