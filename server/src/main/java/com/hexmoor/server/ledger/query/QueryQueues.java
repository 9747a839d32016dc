package com.hexmoor.server.ledger.query;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.stream.Stream;

/**
 * The background queues that all replicas of a node share, which bounds the CPU and working memory of queries however
 * many ledgers the node hosts. Long tasks have their own queues, so that they do not delay pages.
 */
public final class QueryQueues {
    private static final int MAX_PAGE_QUEUES = 4;

    // These threads mostly wait, so their working memory limits them, and not the cores.
    private static final int MAX_ARCHIVE_QUEUES = 4;
    private static final long HEAP_BYTES_PER_ARCHIVE_QUEUE = 512 << 20;
    private static final int RECORD_QUEUE_COUNT = 16;

    final BackgroundQueue statementQueue;
    final BackgroundQueue captureQueue;

    /** For the gateways' feeds of events, which must not wait behind scans of the history. */
    final BackgroundQueue feedQueue;

    final QueryPermits statementPermits = new QueryPermits(1);
    final QueryPermits totalsPermits = new QueryPermits(2);
    final QueryPermits logPermits;

    // For queries that read the archive, so that a slow one delays no query of local data.
    final QueuePool archiveQueues;
    final QueryPermits archivePermits;

    /** For reads of single records, each of which may wait for the archive. */
    final QueuePool recordQueues;

    final QueryPermits recordPermits = new QueryPermits(2 * RECORD_QUEUE_COUNT);

    private final List<BackgroundQueue> pageQueues;
    private int pageQueueIndex;

    public QueryQueues(NodeRuntime runtime) {
        statementQueue = runtime.createBackgroundQueue("query-statement");
        captureQueue = runtime.createBackgroundQueue("query-snapshot");
        feedQueue = runtime.createBackgroundQueue("query-feed");
        int archiveQueueCount =
                Math.clamp(runtime.getMemoryBytes() / HEAP_BYTES_PER_ARCHIVE_QUEUE, 1, MAX_ARCHIVE_QUEUES);
        archiveQueues = new QueuePool(runtime, "query-archive", archiveQueueCount);
        recordQueues = new QueuePool(runtime, "query-record", RECORD_QUEUE_COUNT);
        archivePermits = new QueryPermits(archiveQueueCount);
        pageQueues = Stream.generate(() -> runtime.createBackgroundQueue("query-page"))
                .limit(Math.min(MAX_PAGE_QUEUES, runtime.getWorkers().getWorkerCount()))
                .toList();
        logPermits = new QueryPermits(2 * pageQueues.size());
    }

    BackgroundQueue choosePageQueue() {
        pageQueueIndex = (pageQueueIndex + 1) % pageQueues.size();
        return pageQueues.get(pageQueueIndex);
    }
}
