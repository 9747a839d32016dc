package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers totals and account pages at an exact position: it captures the current accounts, one capture at a time, and
 * undoes the later operations. A capture keeps as many accounts as fit the heap, so a page may take several.
 */
final class CaptureQueries {
    /** A totals query whose capture is complete. */
    private record TotalsScan(PendingQuery pending, CapturedTotals totals, CaptureExtent extent) {}

    private final ReplicaView view;
    private final QueryQueues queues;
    private final ArrayDeque<PendingQuery> waiting = new ArrayDeque<>();
    private final List<TotalsScan> totalsScans = new ArrayList<>();
    private final CaptureCache cache;
    private final Supplier<BackgroundQueue> queueSelector;
    private final ObjLongConsumer<PendingQuery> onUndecided;
    private boolean isBusy;
    private boolean hasActivePass;

    /** onUndecided takes back a page that needs the outcome of the operation at a position. */
    CaptureQueries(
            ReplicaView view,
            QueryQueues queues,
            CaptureCache cache,
            Supplier<BackgroundQueue> queueSelector,
            ObjLongConsumer<PendingQuery> onUndecided) {
        this.queueSelector = queueSelector;
        this.cache = cache;
        this.view = view;
        this.queues = queues;
        this.onUndecided = onUndecided;
    }

    /** Adds a page whose position the replica has executed, or totals whose position it has decided; {@link #doWork} starts it. */
    void add(PendingQuery pending) {
        waiting.add(pending);
    }

    /** Returns whether a pass holds heap for accounts. */
    boolean hasActivePass() {
        return hasActivePass;
    }

    void doWork() {
        serveWaitingPages();
        if (!isBusy && !waiting.isEmpty()) {
            if (waiting.element().query instanceof Query.Accounts query) {
                startPass(query, null);
            } else {
                startTotals();
            }
        }
        if (!totalsScans.isEmpty()) {
            totalsScans.removeIf(scan -> scan.pending.isFinished() || tryStartScan(scan));
        }
    }

    private void serveWaitingPages() {
        if (!waiting.isEmpty()) {
            waiting.removeIf(pending -> pending.isFinished() || cache.servePage(pending) || tryDeferPage(pending));
        }
    }

    private boolean tryDeferPage(PendingQuery pending) {
        long awaitedPosition = pending.query instanceof Query.Accounts query ? cache.findAwaitedPosition(query) : 0;
        if (awaitedPosition != 0) {
            onUndecided.accept(pending, awaitedPosition);
        }
        return awaitedPosition != 0;
    }

    /** The passes continue after a timeout, so that the retry finds its page in the cache. */
    private void startPass(Query.Accounts query, @Nullable CapturedAccounts earlier) {
        int ledger = view.getLedger();
        AccountCollector collector = cache.createCollector(query, earlier);
        hasActivePass = true;
        startCapture(
                collector,
                captured -> view.getHistory()
                        .scan(
                                queueSelector.get(),
                                scanner -> {
                                    var accounts = new CapturedAccounts(query.position(), collector, earlier);
                                    accounts.undoOperations(scanner, ledger, captured, collector);
                                    return accounts;
                                },
                                accounts -> finishPass(query, accounts),
                                cause -> {
                                    waiting.stream()
                                            .filter(pending -> pending.query.position() == query.position())
                                            .forEach(pending -> fail(pending, cause));
                                    isBusy = false;
                                    hasActivePass = false;
                                }));
    }

    private void finishPass(Query.Accounts query, CapturedAccounts captured) {
        hasActivePass = false;
        if (captured.canAnswer(query)) {
            isBusy = false;
            cache.addCapture(captured);
            serveWaitingPages();
        } else {
            startPass(query, captured);
        }
    }

    /** Answers every waiting totals query from one capture. */
    private void startTotals() {
        List<PendingQuery> group = waiting.stream()
                .filter(pending -> pending.query instanceof Query.Totals)
                .toList();
        waiting.removeIf(pending -> pending.query instanceof Query.Totals);
        var totals = new CapturedTotals(view.getLedger(), view.getIssued(), view.getExecutedPosition());
        startCapture(totals, captured -> {
            isBusy = false;
            group.forEach(pending -> totalsScans.add(new TotalsScan(pending, totals, captured)));
        });
    }

    private boolean tryStartScan(TotalsScan scan) {
        PendingQuery pending = scan.pending;
        // A query for which the archive has failed still has its permit for the archive.
        if (!pending.readsArchive && !queues.totalsPermits.tryAcquire(pending)) {
            return false;
        }
        view.getHistory()
                .scan(
                        queueSelector.get(),
                        scanner -> pending.encodeAnswer(
                                () -> scan.totals.computeTotals(scanner, pending.query.position(), scan.extent)),
                        pending::finish,
                        cause -> fail(pending, cause));
        return true;
    }

    private static void fail(PendingQuery pending, HistoryUnavailableException cause) {
        pending.fail(ErrorCode.LEDGER_UNAVAILABLE, "the replica cannot read its history: " + cause.getMessage());
    }

    private void startCapture(AccountVisitor visitor, Consumer<CaptureExtent> onCaptured) {
        isBusy = true;
        view.captureAccounts(visitor, onCaptured);
    }
}
