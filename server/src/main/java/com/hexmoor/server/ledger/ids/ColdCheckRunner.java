package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.ledger.ids.ColdCheckPool.Batch;
import com.hexmoor.server.ledger.ids.ColdCheckPool.Policy;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advances cold checks in batches on background threads. Checks that need the archive have threads of their own, so
 * those that need only the local disk never wait for it.
 */
final class ColdCheckRunner {
    private static final int RETRY_COUNT = 32;
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    /** A larger batch of lookups reports which ids are in use before it reads their records. */
    private static final int MAX_UNSPLIT_LOOKUP_COUNT = 16;

    /** The checks that are done, and the lookups that have failed. */
    final ArrayDeque<ColdCheck> finished = new ArrayDeque<>();

    private final NodeRuntime runtime;
    private final int ledger;
    private final IdCheckQueues sharedQueues;
    private final IdRecords records;
    private final DigestMatcher digestMatcher;
    private final SealedFiles sealedFiles;
    private final long partitionPositions;
    private final ColdCheckPool local;
    private final ColdCheckPool retries;
    private final ColdCheckPool archived;
    private final LookupCache cache;
    private final ArrayDeque<ColdCheck> failed = new ArrayDeque<>();
    private long nextRetryNanos;
    private long readCount;
    private volatile boolean isDiskSlow;
    private volatile boolean isClosed;
    private volatile @Nullable CorruptDataException corruption;

    ColdCheckRunner(
            NodeRuntime runtime,
            int ledger,
            IdCheckQueues sharedQueues,
            IdRecords records,
            ClaimDigests digests,
            IdDirectory directory,
            SealedFiles sealedFiles,
            RetriedPartitions retriedPartitions,
            @Nullable IdArchive archive,
            IdLimits limits) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.sharedQueues = sharedQueues;
        this.records = records;
        digestMatcher = new DigestMatcher(digests, directory.hasher);
        this.sealedFiles = sealedFiles;
        partitionPositions = limits.partitionPositions();
        var summaries = new LruCache<>(limits.summaryCacheBytes(), IdSummary::estimateHeapBytes);
        local = createPool(
                Policy.LOCAL,
                "id-check",
                sharedQueues.searchBudget,
                () -> new ColdSearch(directory, sealedFiles, retriedPartitions, summaries, null, 0));
        retries = createPool(
                Policy.RETRIES,
                "id-retry",
                sharedQueues.retryBudget,
                () -> new ColdSearch(directory, sealedFiles, retriedPartitions, summaries, null, 0));
        int maxRangePageCount = Math.clamp(runtime.getMemoryBytes() >> 21, 16, 1024);
        archived = createPool(
                Policy.ARCHIVE,
                "id-archive-check",
                sharedQueues.archiveBudget,
                () -> new ColdSearch(directory, sealedFiles, retriedPartitions, summaries, archive, maxRangePageCount));
        cache = new LookupCache(getMaxCacheBytes());
    }

    /** Queues check for its next step. */
    void add(ColdCheck check) {
        if (check.isDelivered) {
            return;
        }
        if (check.state == ColdCheck.State.MATCH && records.isInMemory(check.getOldestCandidate())) {
            check.hasFailed = false;
            check.matchCandidates(records.getMatcher());
        }
        if (needsArchive(check)) {
            cache.applyTo(check);
        }
        boolean needsArchive = needsArchive(check);
        if (check.isReadAhead && (needsArchive || check.hasFailed)) {
            // The operation gets a check of its own, which delays no other.
            check.hasFailed = true;
            finished.add(check);
            return;
        }
        check.isSlow |= needsArchive || check.hasFailed;
        if (needsArchive && check.lookup != null) {
            check.lookup.onArchiveNeeded(check.state == ColdCheck.State.MATCH);
        }
        if (check.state == ColdCheck.State.DONE) {
            if (check.isSlow && check.lookup != null) {
                cache.addResult(check);
            }
            finished.add(check);
            return;
        }
        check.queuedNanos = check.isSlow || check.isFollower ? runtime.getNanoTime() : check.startNanos;
        ColdCheckPool pool = needsArchive ? archived : local;
        if (!needsArchive && check.lookup != null && check.isRetryLookup() && check.state == ColdCheck.State.MATCH) {
            check.lookup.onRecordNeeded();
            pool = retries;
        }
        boolean isSkipped = check.state == ColdCheck.State.MATCH && check.skipsRecord();
        if (check.hasFailed || isSkipped || !pool.tryAdd(check)) {
            check.hasFailed = true;
            (check.lookup == null ? failed : finished).add(check);
        }
    }

    /** Returns the number of operations that wait only for the local disk. */
    int getLocalCount() {
        return local.getOperationCount();
    }

    /** Returns how long operations have been waiting for the local disk. */
    long getLocalDelayNanos(long nowNanos) {
        return local.getDelayNanos(nowNanos);
    }

    /** Returns the number of operations that wait for the archive or for a retry. */
    int getSlowCount() {
        return archived.getOperationCount() + failed.size();
    }

    long getReadCount() {
        return readCount;
    }

    long doWork(long nowNanos, IdView view) {
        CorruptDataException exception = corruption;
        if (exception != null) {
            throw exception;
        }
        if (!failed.isEmpty() && nowNanos >= nextRetryNanos) {
            nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            retryChecks(RETRY_COUNT);
        }
        local.purgeCancelled(finished::add);
        archived.purgeCancelled(finished::add);
        long deadlineNanos = Math.min(
                local.startBatches(nowNanos, batch -> startBatch(local, batch, view)),
                archived.startBatches(nowNanos, batch -> startBatch(archived, batch, view)));
        deadlineNanos =
                Math.min(deadlineNanos, retries.startBatches(nowNanos, batch -> startBatch(retries, batch, view)));
        return failed.isEmpty() ? deadlineNanos : Math.min(deadlineNanos, nextRetryNanos);
    }

    /** Drops the waiting checks whose results came from elsewhere. */
    void removeDelivered() {
        failed.removeIf(check -> check.isDelivered);
        local.removeDelivered();
        archived.removeDelivered();
    }

    void close() {
        isClosed = true;
        List.of(local, retries, archived).forEach(ColdCheckPool::close);
    }

    private long getMaxCacheBytes() {
        long replicaBytes = runtime.getMemoryBytes()
                / Math.max(1, runtime.getSelf().ledgers().size());
        return Math.clamp(replicaBytes / 64, 64 << 10, 8 << 20);
    }

    private ColdCheckPool createPool(
            Policy policy, String threadName, IdCheckQueues.LookupBudget budget, Supplier<ColdSearch> createSearch) {
        List<ColdCheckPool.Worker> workers = Stream.generate(
                        () -> new ColdCheckPool.Worker(runtime.createBackgroundQueue(threadName), createSearch.get()))
                .limit(policy.threadCount())
                .toList();
        return new ColdCheckPool(policy, workers, budget);
    }

    private boolean needsArchive(ColdCheck check) {
        return check.state == ColdCheck.State.ARCHIVE_SEARCH
                || (check.state == ColdCheck.State.MATCH
                        && check.getOldestCandidate() <= records.getLocalPosition()
                        && (check.lacksDigest
                                || check.getOldestCandidate()
                                        > digestMatcher.digests().getPosition()));
    }

    private void retryChecks(int maxCount) {
        for (int remaining = Math.min(maxCount, failed.size()); remaining > 0; remaining--) {
            ColdCheck check = failed.remove();
            check.hasFailed = false;
            // The digest may have been built meanwhile.
            check.lacksDigest = false;
            add(check);
        }
    }

    private void startBatch(ColdCheckPool pool, Batch batch, IdView view) {
        List<ColdCheck> searches = new ArrayList<>(batch.checks.size());
        List<ColdCheck> matches = new ArrayList<>();
        long maxPosition = 0;
        // In the local pools, digests take the place of the records through this position.
        long archivedPosition = pool.equals(archived) ? 0 : records.getLocalPosition();
        for (ColdCheck check : batch.checks) {
            if (check.state != ColdCheck.State.MATCH) {
                searches.add(check);
            } else if (check.getOldestCandidate() > archivedPosition) {
                matches.add(check);
                maxPosition = Math.max(maxPosition, check.getNewestCandidate());
            }
        }
        boolean isShort = pool.equals(local) && !isDiskSlow && batch.checks.size() < Policy.LOCAL.minBatchSize();
        BackgroundQueue queue = isShort ? sharedQueues.getQueue(ledger, batch.hasLookups) : batch.worker.queue();
        ColdSearch search = batch.worker.search();
        if (!searches.isEmpty()) {
            view.retain();
            queue.execute(() -> runSearches(pool, search, searches, view), () -> {
                readCount += search.readCount;
                search.sealedReadCounts.forEach(sealedFiles::countReads);
            });
        }
        boolean isSplit = pool.equals(local)
                && batch.hasLookups
                && (searches.size() > MAX_UNSPLIT_LOOKUP_COUNT
                        || searches.stream().anyMatch(ColdCheck::skipsRecord));
        List<ColdCheck> matched = isSplit
                ? batch.checks.stream().filter(check -> !check.isRetryLookup()).toList()
                : batch.checks;
        // The queue runs this directly after the searches, so their candidates need no second wake-up.
        records.scan(
                maxPosition,
                queue,
                matcher -> {
                    matchDigests(matcher, matched, archivedPosition);
                    runMatches(matcher, isSplit ? List.of() : searches, matches);
                },
                () -> finishBatch(pool, batch));
    }

    private void runSearches(ColdCheckPool pool, ColdSearch search, List<ColdCheck> checks, IdView view) {
        try {
            if (!isClosed) {
                search.findCandidates(view, checks);
                if (pool.equals(archived)) {
                    checks.forEach(check -> check.hasFailed = check.state == ColdCheck.State.ARCHIVE_SEARCH);
                } else {
                    isDiskSlow = search.hasMissedCache;
                }
            }
        } catch (CorruptDataException exception) {
            corruption = exception;
        } finally {
            view.release();
        }
    }

    private void matchDigests(IdRecords.Matcher matcher, List<ColdCheck> checks, long archivedPosition) {
        for (ColdCheck check : checks) {
            if (check.state == ColdCheck.State.MATCH && check.getOldestCandidate() <= archivedPosition) {
                digestMatcher.matchCandidates(check, matcher);
            }
        }
    }

    private void runMatches(IdRecords.Matcher matcher, List<ColdCheck> searched, List<ColdCheck> matches) {
        for (ColdCheck check : searched) {
            if (check.state == ColdCheck.State.MATCH
                    && matcher.isOnDisk(check.getOldestCandidate())
                    && matcher.isOnDisk(check.getNewestCandidate())) {
                matches.add(check);
            }
        }
        // Neighboring records share a read.
        matches.sort(Comparator.comparingLong(ColdCheck::getOldestCandidate));
        int index = 0;
        try {
            for (; index < matches.size(); index++) {
                matches.get(index).matchCandidates(matcher);
            }
        } finally {
            if (index < matches.size()) {
                markFailed(matches.subList(index, matches.size()));
            }
        }
    }

    /** The first check's record is unavailable. Lookups of nearby records fail too, to spare a request for each. */
    private void markFailed(List<ColdCheck> unmatched) {
        long endPosition = unmatched.getFirst().getOldestCandidate() + partitionPositions / 16;
        unmatched.forEach(check -> check.hasFailed = check.lookup != null && check.getOldestCandidate() < endPosition);
        unmatched.getFirst().hasFailed = true;
    }

    private void finishBatch(ColdCheckPool pool, Batch batch) {
        if (isClosed || corruption != null) {
            return;
        }
        pool.finishBatch(batch);
        int recoveredCount = 0;
        for (ColdCheck check : batch.checks) {
            recoveredCount += check.isSlow && check.state == ColdCheck.State.DONE ? 1 : 0;
            add(check);
        }
        // Retries are few while they fail, and multiply once they succeed.
        retryChecks(2 * recoveredCount);
    }
}
