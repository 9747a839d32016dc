package com.hexmoor.server.query;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.storage.AccountVisitor;
import com.hexmoor.server.storage.history.HistoryUnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers totals and account pages at an exact position: it captures the current accounts, one capture at a time, and
 * undoes the later operations. Sorted snapshots stay cached while they are being paged.
 */
final class SnapshotQueries {
    private static final int MAX_CACHED_SNAPSHOTS = 3;
    private static final long CACHE_NANOS = 30_000_000_000L;
    private static final long CACHE_AFTER_LAST_PAGE_NANOS = 2_000_000_000;
    private static final long NO_CAPTURE = -1;

    private static final class CachedSnapshot {
        final AccountSnapshot snapshot;
        long expiryNanos;

        CachedSnapshot(AccountSnapshot snapshot, long expiryNanos) {
            this.snapshot = snapshot;
            this.expiryNanos = expiryNanos;
        }
    }

    private final ReplicaView view;
    private final QueryQueues queues;
    private final ArrayDeque<PendingQuery> waiting = new ArrayDeque<>();
    private final List<CachedSnapshot> cache = new ArrayList<>();
    private boolean isBusy;
    private long capturedPosition = NO_CAPTURE;
    private @Nullable LongConsumer onCaptureDecided;
    private @Nullable AccountSnapshot builtSnapshot;

    SnapshotQueries(ReplicaView view, QueryQueues queues) {
        this.view = view;
        this.queues = queues;
    }

    /** Adds a query whose position the replica has decided; {@link #doWork} starts it. */
    void add(PendingQuery pending) {
        waiting.add(pending);
    }

    /** Returns whether a complete capture waits for decisions, so that another replica may be faster. */
    boolean isWaitingForDecisions() {
        return capturedPosition != NO_CAPTURE;
    }

    long doWork(long nowNanos) {
        if (builtSnapshot != null) {
            addToCache(builtSnapshot, nowNanos);
            builtSnapshot = null;
        }
        if (!waiting.isEmpty()) {
            waiting.removeIf(pending -> pending.isFinished() || serveFromCache(pending, nowNanos));
        }
        if (!isBusy && !waiting.isEmpty()) {
            if (waiting.element().query instanceof Query.Totals) {
                startTotals();
            } else {
                startSnapshot(waiting.element().query.position());
            }
        }
        if (onCaptureDecided != null && isWaitingForDecisions() && view.getDecidedPosition() >= capturedPosition) {
            onCaptureDecided.accept(capturedPosition);
            onCaptureDecided = null;
            capturedPosition = NO_CAPTURE;
        }
        long deadlineNanos = Long.MAX_VALUE;
        for (int index = cache.size() - 1; index >= 0; index--) {
            if (cache.get(index).expiryNanos <= nowNanos) {
                cache.remove(index);
            } else {
                deadlineNanos = Math.min(deadlineNanos, cache.get(index).expiryNanos);
            }
        }
        return deadlineNanos;
    }

    void addToCache(AccountSnapshot snapshot, long nowNanos) {
        evictIfFull();
        cache.add(new CachedSnapshot(snapshot, nowNanos + CACHE_NANOS));
    }

    boolean serveFromCache(PendingQuery pending, long nowNanos) {
        for (CachedSnapshot cached : cache) {
            if (pending.query instanceof Query.Accounts query && cached.snapshot.getPosition() == query.position()) {
                cached.expiryNanos = nowNanos + CACHE_NANOS;
                var isLastPage = new boolean[1];
                queues.choosePageQueue()
                        .compute(
                                () -> pending.encodeAnswer(() -> {
                                    var page = cached.snapshot.readPage(query.ranges(), query.limit());
                                    isLastPage[0] = page.nextAccount() < 0;
                                    return page;
                                }),
                                message -> {
                                    if (isLastPage[0]) {
                                        cached.expiryNanos = nowNanos + CACHE_AFTER_LAST_PAGE_NANOS;
                                    }
                                    pending.finish(message);
                                });
                return true;
            }
        }
        return false;
    }

    private void evictIfFull() {
        if (cache.size() == MAX_CACHED_SNAPSHOTS) {
            cache.sort(Comparator.comparingLong(cached -> cached.expiryNanos));
            cache.removeFirst();
        }
    }

    private void startSnapshot(long position) {
        evictIfFull();
        int ledger = view.getLedger();
        var collector = new AccountSnapshot.Collector();
        startCapture(
                collector,
                captured -> view.getHistory()
                        .scan(
                                queues.snapshotQueue,
                                scanner -> new AccountSnapshot(
                                        position,
                                        collector,
                                        new UndoLog(scanner, ledger, position, captured)::createVisitor),
                                snapshot -> {
                                    builtSnapshot = snapshot;
                                    isBusy = false;
                                },
                                cause -> {
                                    waiting.stream()
                                            .filter(pending -> pending.query.position() == position)
                                            .forEach(pending -> fail(pending, cause));
                                    isBusy = false;
                                }));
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
            for (PendingQuery pending : group) {
                view.getHistory()
                        .scan(
                                queues.snapshotQueue,
                                scanner -> pending.encodeAnswer(
                                        () -> totals.computeTotals(scanner, pending.query.position(), captured)),
                                pending::finish,
                                cause -> fail(pending, cause));
            }
        });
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
