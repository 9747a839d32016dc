package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's account captures, which stay cached while they are being paged. It sizes them to fit the heap. */
final class CaptureCache {
    /**
     * The most that one row of a capture's size can take: 25 bytes in each of three cached captures, and those and up to 30
     * bytes of varints in the two that are being built, locally and from the archive.
     */
    static final int BYTES_PER_ROW = 3 * 25 + 2 * 55;

    private static final int MAX_CACHED_CAPTURES = 3;
    private static final long CACHE_NANOS = 30_000_000_000L;
    private static final long CACHE_AFTER_LAST_PAGE_NANOS = 2_000_000_000;

    private static final class CachedCapture {
        final CapturedAccounts captured;
        long expiryNanos;

        CachedCapture(CapturedAccounts captured, long expiryNanos) {
            this.captured = captured;
            this.expiryNanos = expiryNanos;
        }
    }

    private final NodeRuntime runtime;
    private final ReplicaView view;
    private final QueryQueues queues;
    private final List<CachedCapture> cache = new ArrayList<>();

    CaptureCache(NodeRuntime runtime, ReplicaView view, QueryQueues queues) {
        this.runtime = runtime;
        this.view = view;
        this.queues = queues;
    }

    /** Returns the collector for query's first pass, or for the one after earlier. A ledger that fits is collected whole. */
    AccountCollector createCollector(Query.Accounts query, @Nullable CapturedAccounts earlier) {
        int maxRowCount = Math.clamp(view.getCaptureBytes() / BYTES_PER_ROW, 1, 1 << 30);
        if (earlier != null) {
            return new AccountCollector(query.ranges(), earlier.getLastAccount() + 1, maxRowCount);
        }
        List<ScopeRange> allAccounts = List.of(new ScopeRange(view.getLedger(), 0, Long.MAX_VALUE));
        return new AccountCollector(
                view.getAccountCount() <= maxRowCount ? allAccounts : query.ranges(), 0, maxRowCount);
    }

    void addCapture(CapturedAccounts captured) {
        if (cache.size() == MAX_CACHED_CAPTURES) {
            cache.sort(Comparator.comparingLong(cached -> cached.expiryNanos));
            cache.removeFirst();
        }
        cache.add(new CachedCapture(captured, runtime.getNanoTime() + CACHE_NANOS));
    }

    /** Starts to answer pending, and returns false instead if no capture has its page. */
    boolean servePage(PendingQuery pending) {
        for (CachedCapture cached : cache) {
            if (pending.query instanceof Query.Accounts query
                    && ((pending.readsArchive && !query.namesNode()) || !cached.captured.isFromCheckpoint())
                    && cached.captured.canAnswer(query)
                    && cached.captured.findUndecidedPosition(query) == 0) {
                long nowNanos = runtime.getNanoTime();
                cached.expiryNanos = nowNanos + CACHE_NANOS;
                var isLastPage = new boolean[1];
                queues.choosePageQueue()
                        .compute(
                                () -> pending.encodeAnswer(() -> {
                                    var page = cached.captured.readPage(query.ranges(), query.limit());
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

    /** Returns the position of an operation that a capture shows query's page to depend on and that is still undecided, or 0. */
    long findAwaitedPosition(Query.Accounts query) {
        return cache.stream()
                .filter(cached -> cached.captured.canAnswer(query))
                .mapToLong(cached -> cached.captured.findUndecidedPosition(query))
                .filter(position -> position != 0 && view.isUndecided(position))
                .max()
                .orElse(0);
    }

    /** Drops the expired captures, and returns when to call again. */
    long doWork(long nowNanos) {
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
}
