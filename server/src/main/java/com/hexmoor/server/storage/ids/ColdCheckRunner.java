package com.hexmoor.server.storage.ids;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances cold checks in batches on background threads. Checks that need the archive have threads of their own, so
 * those that need only the local disk never wait for it.
 */
final class ColdCheckRunner {
    /** More would only split the searches into smaller batches. */
    private static final int LOCAL_THREAD_COUNT = 4;

    private static final int ARCHIVE_THREAD_COUNT = 16;

    private static final int LOCAL_SEARCH_BATCH_SIZE = 1024;
    private static final int MIN_LOCAL_BATCH_SIZE = 32;
    private static final int MAX_BATCH_SIZE = 256;
    private static final int RETRY_COUNT = 32;
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;
    /** A read from the page cache takes a tenth of this. */
    private static final long SLOW_READ_NANOS = 30_000;

    /** The threads for one kind of storage, and the checks that wait for them. */
    private static final class Pool {
        final ArrayDeque<ColdCheck> searches = new ArrayDeque<>();
        final ArrayDeque<ColdCheck> matches = new ArrayDeque<>();
        final ArrayDeque<Worker> idleWorkers = new ArrayDeque<>();
        /** When the longest-waiting check of each running batch was queued. */
        final List<Long> runningQueuedNanos = new ArrayList<>();

        int runningCount;

        int getCheckCount() {
            return searches.size() + matches.size() + runningCount;
        }

        List<ColdCheck> takeBatch(ArrayDeque<ColdCheck> checks, int batchSize) {
            List<ColdCheck> batch = new ArrayList<>(Math.min(checks.size(), batchSize));
            while (!checks.isEmpty() && batch.size() < batchSize) {
                batch.add(checks.remove());
            }
            runningCount += batch.size();
            runningQueuedNanos.add(findQueuedNanos(batch));
            return batch;
        }
    }

    private record Worker(BackgroundQueue queue, ColdSearch search) {}

    /** The checks that are done, and the lookups that have failed. */
    final ArrayDeque<ColdCheck> finished = new ArrayDeque<>();

    private final NodeRuntime runtime;
    private final IdRecords records;
    private final SealedFiles sealedFiles;
    private final Pool local = new Pool();
    private final Pool archived = new Pool();
    private final ArrayDeque<ColdCheck> failed = new ArrayDeque<>();
    private long nextRetryNanos;
    private long readCount;
    private volatile boolean isDiskSlow;
    private volatile boolean isClosed;
    private volatile @Nullable CorruptDataException corruption;

    ColdCheckRunner(
            NodeRuntime runtime,
            IdRecords records,
            IdDirectory directory,
            SealedFiles sealedFiles,
            @Nullable IdArchive archive,
            IdLimits limits) {
        this.runtime = runtime;
        this.records = records;
        this.sealedFiles = sealedFiles;
        var summaries = new SummaryCache(limits.summaryCacheBytes());
        for (int index = 0; index < LOCAL_THREAD_COUNT; index++) {
            local.idleWorkers.add(new Worker(
                    runtime.createBackgroundQueue("id-check"),
                    new ColdSearch(directory, sealedFiles, summaries, null)));
        }
        for (int index = 0; index < ARCHIVE_THREAD_COUNT; index++) {
            archived.idleWorkers.add(new Worker(
                    runtime.createBackgroundQueue("id-archive-check"),
                    new ColdSearch(directory, sealedFiles, summaries, archive)));
        }
    }

    /** Queues check for its next step. */
    void add(ColdCheck check) {
        if (check.state == ColdCheck.State.MATCH && records.isInMemory(getOldestCandidate(check))) {
            check.hasFailed = false;
            check.matchCandidates(records.getMatcher());
        }
        boolean needsArchive = check.state == ColdCheck.State.ARCHIVE_SEARCH
                || (check.state == ColdCheck.State.MATCH && getOldestCandidate(check) <= records.getLocalPosition());
        check.isSlow |= needsArchive || check.hasFailed;
        Pool pool = needsArchive ? archived : local;
        if (check.state == ColdCheck.State.DONE || (check.hasFailed && check.onLookedUp != null)) {
            finished.add(check);
        } else if (check.hasFailed) {
            failed.add(check);
        } else {
            check.queuedNanos = check.isSlow || check.isFollower ? runtime.getNanoTime() : check.startNanos;
            (check.state == ColdCheck.State.MATCH ? pool.matches : pool.searches).add(check);
        }
    }

    /** Returns the number of checks that wait only for the local disk. */
    int getLocalCount() {
        return local.getCheckCount();
    }

    /** Returns how long checks have been waiting for the local disk. */
    long getLocalDelayNanos(long nowNanos) {
        long queuedNanos = local.runningQueuedNanos.stream().reduce(nowNanos, Math::min);
        for (ArrayDeque<ColdCheck> checks : List.of(local.searches, local.matches)) {
            queuedNanos = checks.isEmpty() ? queuedNanos : Math.min(queuedNanos, checks.getFirst().queuedNanos);
        }
        return nowNanos - queuedNanos;
    }

    /** Returns the number of checks that wait for the archive or for a retry. */
    int getSlowCount() {
        return archived.getCheckCount() + failed.size();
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
        startBatches(local, view);
        startBatches(archived, view);
        return failed.isEmpty() ? Long.MAX_VALUE : nextRetryNanos;
    }

    void close() {
        isClosed = true;
    }

    private static Long findQueuedNanos(List<ColdCheck> batch) {
        long queuedNanos = Long.MAX_VALUE;
        for (ColdCheck check : batch) {
            queuedNanos = Math.min(queuedNanos, check.queuedNanos);
        }
        return queuedNanos;
    }

    private static long getOldestCandidate(ColdCheck check) {
        long oldest = Long.MAX_VALUE;
        for (long candidate : check.candidates) {
            oldest = Math.min(oldest, candidate);
        }
        return oldest;
    }

    private void retryChecks(int maxCount) {
        for (int remaining = Math.min(maxCount, failed.size()); remaining > 0; remaining--) {
            ColdCheck check = failed.remove();
            check.hasFailed = false;
            add(check);
        }
    }

    private void startBatches(Pool pool, IdView view) {
        while (!pool.idleWorkers.isEmpty() && !(pool.matches.isEmpty() && pool.searches.isEmpty())) {
            // Latency dominates a read of a record or of the archive, so those are spread over all threads.
            int waitingCount = pool.searches.size() + pool.matches.size();
            int batchSize = Math.clamp(
                    Math.ceilDiv(waitingCount, pool == local ? LOCAL_THREAD_COUNT : ARCHIVE_THREAD_COUNT),
                    pool == local ? MIN_LOCAL_BATCH_SIZE : 1,
                    MAX_BATCH_SIZE);
            if (pool.searches.isEmpty()
                    || (!pool.matches.isEmpty()
                            && pool.matches.getFirst().startNanos <= pool.searches.getFirst().startNanos)) {
                startMatches(pool, pool.idleWorkers.pop(), pool.takeBatch(pool.matches, batchSize));
            } else {
                startSearches(
                        pool,
                        pool.idleWorkers.pop(),
                        pool.takeBatch(pool.searches, pool == local ? LOCAL_SEARCH_BATCH_SIZE : batchSize),
                        view);
            }
        }
    }

    private void startSearches(Pool pool, Worker worker, List<ColdCheck> batch, IdView view) {
        view.retain();
        worker.queue.execute(() -> runSearches(pool, worker.search, batch, view), () -> {
            readCount += worker.search.readCount;
            worker.search.sealedReadCounts.forEach(sealedFiles::countReads);
            if (pool == archived) {
                batch.forEach(check -> check.hasFailed = check.state == ColdCheck.State.ARCHIVE_SEARCH);
            }
            finishBatch(pool, worker, batch);
        });
    }

    private void runSearches(Pool pool, ColdSearch search, List<ColdCheck> batch, IdView view) {
        try {
            if (!isClosed) {
                long startNanos = runtime.getNanoTime();
                search.findCandidates(view, batch, isDiskSlow);
                // Prefetching makes reads look faster, so a slow disk counts as slow down to a lower threshold.
                long thresholdNanos = search.readCount * (isDiskSlow ? SLOW_READ_NANOS / 4 : SLOW_READ_NANOS);
                if (pool == local && search.readCount > 1) {
                    isDiskSlow = runtime.getNanoTime() - startNanos > thresholdNanos;
                }
            }
        } catch (CorruptDataException exception) {
            corruption = exception;
        } finally {
            view.release();
        }
    }

    private void startMatches(Pool pool, Worker worker, List<ColdCheck> batch) {
        long maxPosition = 0;
        for (ColdCheck check : batch) {
            for (long candidate : check.candidates) {
                maxPosition = Math.max(maxPosition, candidate);
            }
        }
        records.scan(
                maxPosition,
                worker.queue,
                matcher -> {
                    // Neighboring records share a read.
                    batch.sort(Comparator.comparingLong(ColdCheckRunner::getOldestCandidate));
                    for (ColdCheck check : batch) {
                        // An unavailable record ends the task here, and the later checks are queued again.
                        check.hasFailed = true;
                        check.matchCandidates(matcher);
                        check.hasFailed = false;
                    }
                },
                () -> finishBatch(pool, worker, batch));
    }

    private void finishBatch(Pool pool, Worker worker, List<ColdCheck> batch) {
        if (isClosed || corruption != null) {
            return;
        }
        pool.idleWorkers.push(worker);
        pool.runningCount -= batch.size();
        pool.runningQueuedNanos.remove(findQueuedNanos(batch));
        int recoveredCount = 0;
        for (ColdCheck check : batch) {
            recoveredCount += check.isSlow && check.state == ColdCheck.State.DONE ? 1 : 0;
            add(check);
        }
        // Retries are few while they fail, and multiply once they succeed.
        retryChecks(2 * recoveredCount);
    }
}
