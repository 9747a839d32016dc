package com.hexmoor.server.query;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.storage.AccountVisitor;
import com.hexmoor.server.storage.history.HistoryUnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers totals and account pages at an exact position: it captures the current accounts, one capture at a time, and
 * undoes the later operations. A capture keeps as many accounts as fit the heap, so a page may take several.
 */
final class SnapshotQueries {
    private static final long NO_CAPTURE = -1;
    private static final long STALL_NANOS = 200_000_000;

    /** A totals query whose capture is complete. */
    private record TotalsScan(PendingQuery pending, CapturedTotals totals, long capturedPosition) {}

    private final ReplicaView view;
    private final QueryQueues queues;
    private final ArrayDeque<PendingQuery> waiting = new ArrayDeque<>();
    private final List<TotalsScan> totalsScans = new ArrayList<>();
    private final SnapshotCache cache;
    private final Supplier<BackgroundQueue> queueSelector;
    private boolean isBusy;
    private long capturedPosition = NO_CAPTURE;
    private @Nullable LongConsumer onCaptureDecided;

    /** Of the pass in progress, unless that was abandoned. */
    private @Nullable AccountCollector passCollector;

    private long lastDecidedPosition = -1;
    private long lastProgressNanos;

    /** Whether a capture is in progress, and the decided position has not moved for STALL_NANOS. */
    private boolean isStalled;

    SnapshotQueries(
            ReplicaView view, QueryQueues queues, SnapshotCache cache, Supplier<BackgroundQueue> queueSelector) {
        this.queueSelector = queueSelector;
        this.cache = cache;
        this.view = view;
        this.queues = queues;
    }

    /** Adds a query whose position the replica has decided; {@link #doWork} starts it. */
    void add(PendingQuery pending) {
        pending.isStalled = () -> isStalled;
        waiting.add(pending);
    }

    /** Returns whether a complete capture waits for decisions, so that another replica may be faster. */
    boolean isWaitingForDecisions() {
        return capturedPosition != NO_CAPTURE;
    }

    /**
     * Returns whether no pass holds heap for accounts. It abandons one whose capture waits for a stalled operation, and that
     * pass starts again after the stall.
     */
    boolean tryReleaseHeap() {
        if (passCollector != null && onCaptureDecided != null && isStalled) {
            passCollector = null;
            onCaptureDecided = _ -> isBusy = false;
        }
        return passCollector == null;
    }

    void doWork(long nowNanos) {
        if (onCaptureDecided == null || hasDecidedMore()) {
            lastProgressNanos = nowNanos;
        }
        isStalled = nowNanos - lastProgressNanos >= STALL_NANOS;
        serveWaitingPages();
        if (!isBusy && !waiting.isEmpty()) {
            if (waiting.element().query instanceof Query.Accounts query) {
                startPass(query, null);
            } else {
                startTotals();
            }
        }
        if (onCaptureDecided != null && isWaitingForDecisions() && view.getDecidedPosition() >= capturedPosition) {
            onCaptureDecided.accept(capturedPosition);
            onCaptureDecided = null;
            capturedPosition = NO_CAPTURE;
        }
        if (!totalsScans.isEmpty()) {
            totalsScans.removeIf(scan -> scan.pending.isFinished() || tryStartScan(scan));
        }
    }

    /** Also returns true if nothing is undecided. */
    private boolean hasDecidedMore() {
        long previousPosition = lastDecidedPosition;
        lastDecidedPosition = view.getDecidedPosition();
        return lastDecidedPosition != previousPosition || lastDecidedPosition == view.getExecutedPosition();
    }

    private void serveWaitingPages() {
        if (!waiting.isEmpty()) {
            waiting.removeIf(pending -> pending.isFinished() || cache.servePage(pending));
        }
    }

    /** The passes continue after a timeout, so that the retry finds its page in the cache. */
    private void startPass(Query.Accounts query, @Nullable AccountSnapshot earlier) {
        int ledger = view.getLedger();
        AccountCollector collector = cache.createCollector(query, earlier);
        passCollector = collector;
        startCapture(
                this::collectAccount,
                captured -> view.getHistory()
                        .scan(
                                queueSelector.get(),
                                scanner -> {
                                    var snapshot = new AccountSnapshot(query.position(), collector, earlier);
                                    snapshot.undoOperations(scanner, ledger, captured, collector);
                                    return snapshot;
                                },
                                snapshot -> finishPass(query, snapshot),
                                cause -> {
                                    waiting.stream()
                                            .filter(pending -> pending.query.position() == query.position())
                                            .forEach(pending -> fail(pending, cause));
                                    isBusy = false;
                                    passCollector = null;
                                }));
    }

    private void collectAccount(long number, long balance, long overdraftLimit, int state) {
        if (passCollector != null) {
            passCollector.visitAccount(number, balance, overdraftLimit, state);
        }
    }

    private void finishPass(Query.Accounts query, AccountSnapshot snapshot) {
        passCollector = null;
        if (snapshot.canAnswer(query)) {
            isBusy = false;
            cache.addSnapshot(snapshot);
            serveWaitingPages();
        } else {
            startPass(query, snapshot);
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
                        scanner -> pending.encodeAnswer(() ->
                                scan.totals.computeTotals(scanner, pending.query.position(), scan.capturedPosition)),
                        pending::finish,
                        cause -> fail(pending, cause));
        return true;
    }

    private static void fail(PendingQuery pending, HistoryUnavailableException cause) {
        pending.fail(ErrorCode.LEDGER_UNAVAILABLE, "the replica cannot read its history: " + cause.getMessage());
    }

    private void startCapture(AccountVisitor visitor, LongConsumer onDecided) {
        isBusy = true;
        onCaptureDecided = onDecided;
        view.captureAccounts(visitor, position -> capturedPosition = position);
    }
}
