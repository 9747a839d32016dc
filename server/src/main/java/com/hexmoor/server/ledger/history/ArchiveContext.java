package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the jobs that maintain one history's archive have in common. A failed task is counted, and its job tries again. */
final class ArchiveContext {
    private static final long LOG_INTERVAL_NANOS = 60_000_000_000L;
    private static final int POLLS_PER_INTERVAL = 16;

    final NodeRuntime runtime;
    final int ledger;
    final String ledgerCode;
    final History history;
    final SegmentStore store;
    final ArchivedHistory archive;
    final ArchiveReceipts receipts;

    /** The time between uploads of the tail. */
    final long intervalNanos;

    long failureCount;
    long damagedObjectCount;

    private long nextLogNanos;

    ArchiveContext(NodeRuntime runtime, int ledger, History history, ArchivedHistory archive) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.history = history;
        this.archive = archive;
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        store = history.store;
        receipts = new ArchiveReceipts(archive.objects, runtime.getSelf().id());
        intervalNanos = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS) * 1_000_000;
    }

    /** Returns 0 on the replica that uploads first. Those of higher rank wait longer before they take over. */
    int getRank() {
        List<Integer> nodes = runtime.getCluster().findReplicas(ledger).stream()
                .map(NodeConfig::index)
                .toList();
        return Math.floorMod(nodes.indexOf(runtime.getSelf().index()) - ledger, nodes.size());
    }

    /** The jitter keeps the replicas from confirming one object at the same time. */
    long drawPollDeadline() {
        long pollNanos = intervalNanos / POLLS_PER_INTERVAL;
        return runtime.getNanoTime() + pollNanos / 2 + runtime.getRandom().nextLong(pollNanos);
    }

    <T> void compute(
            BackgroundQueue queue, Function<HistoryScanner, T> task, Consumer<T> onCompleted, Runnable onFailed) {
        history.scan(queue, task, onCompleted, cause -> {
            reportFailure("archive_failed", String.valueOf(cause.getMessage()));
            onFailed.run();
        });
    }

    /** Reports an object of which this replica has no copy. */
    void reportDamagedObject(String key) {
        if (store.isCopyPending.test(key)) {
            return;
        }
        damagedObjectCount++;
        runtime.log(Level.ERROR, "archive_object_damaged", "key", key);
    }

    void reportFailure(String event, String cause) {
        failureCount++;
        if (runtime.getNanoTime() >= nextLogNanos) {
            nextLogNanos = runtime.getNanoTime() + LOG_INTERVAL_NANOS;
            runtime.log(Level.WARNING, event, "ledger", ledgerCode, "cause", cause);
        }
    }

    /** Returns whether the archive's copy of an archived local segment equals its file, after repairing it. It blocks. */
    boolean verifyArchivedCopy(long number) {
        boolean isEqual = store.readSegment(number, segment -> {
            segment.verifyBlocks();
            String key = archive.getSegmentKey(number);
            return receipts.verify(key, segment.shared().file)
                    || (new SegmentIdentity(archive.objects, key, ledger).hasForeignRecord()
                            && receipts.replaceMisplacedObject(key, segment.shared().file));
        });
        if (!isEqual) {
            store.suspectNumbers.add(number);
        }
        return isEqual;
    }

    /** Uploads the marks of a local segment unless the archive has valid ones. It blocks. */
    void uploadMarks(long number) {
        String key = archive.getKey(number, HistoryFormat.MARKS_SUFFIX);
        ByteReader stored = ChecksummedObjects.read(archive.objects, key);
        if (stored == null || stored.readCount() == 0) {
            var marks = new ByteWriter();
            store.readMarks(number).encode(0, Long.MAX_VALUE, marks);
            ChecksummedObjects.write(archive.objects, key, marks);
        }
    }
}
