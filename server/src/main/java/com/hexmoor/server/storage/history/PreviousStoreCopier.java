package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.storage.ArchivedIdFiles;
import com.hexmoor.server.storage.archive.RestoreSource;
import com.hexmoor.server.storage.history.ArchiveUrlRecord.PreviousStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * After a change of archive_url, copies the objects that the new store lacks from the previous one, because the replica may
 * have deleted their local files. It omits objects after the replica's position at the change, which may be of an abandoned log.
 */
final class PreviousStoreCopier {
    private final ArchiveContext context;
    private final ArchivedIdFiles idFiles;
    private final BackgroundQueue queue;
    private final String url;
    private final List<PreviousStore> previousStores = new ArrayList<>();
    private long nextAttemptNanos;
    private boolean hasFailed;

    PreviousStoreCopier(ArchiveContext context, ArchivedIdFiles idFiles, BackgroundQueue queue) {
        this.context = context;
        this.idFiles = idFiles;
        this.queue = queue;
        url = context.runtime.getCluster().settings().getString("archive_url", "");
        ArchiveUrlRecord stored = ArchiveUrlRecord.readFile(context.runtime.getDisk(), context.ledger);
        if (stored != null) {
            previousStores.addAll(stored.previousStores());
            previousStores.add(new PreviousStore(
                    stored.url(), context.store.archived.segmentCount(), context.history.getEndPosition()));
            previousStores.removeIf(store -> store.url().equals(url));
        }
        if (stored == null || !stored.url().equals(url)) {
            writeRecord();
        }
        context.isCopyPending = !previousStores.isEmpty();
    }

    /** Returns the text that follows the ledger's code, or null if the replica needs no previous store. */
    @Nullable
    String getProblem() {
        if (previousStores.isEmpty()) {
            return null;
        }
        return "needs the previous archive " + previousStores.getFirst().url()
                + " until it has copied the objects that the current one lacks"
                + (hasFailed
                        ? "; the copy has failed, and the log has the cause. If that store is lost, restart without the file "
                                + ArchiveUrlRecord.getPath(context.ledger)
                        : "");
    }

    long doWork(long nowNanos) {
        if (previousStores.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextAttemptNanos) {
            nextAttemptNanos = Long.MAX_VALUE;
            PreviousStore store = previousStores.getFirst();
            idFiles.listRootFiles(rootNames ->
                    context.compute(queue, _ -> copyStore(store, rootNames), this::finishCopy, () -> {
                        hasFailed = true;
                        // Another previous store may have the same objects.
                        previousStores.add(previousStores.removeFirst());
                        nextAttemptNanos = context.drawPollDeadline() + context.intervalNanos / 4;
                    }));
        }
        return nextAttemptNanos;
    }

    private void finishCopy(List<String> damagedKeys) {
        previousStores.removeFirst();
        writeRecord();
        context.isCopyPending = !previousStores.isEmpty();
        damagedKeys.forEach(context::reportDamagedObject);
        hasFailed = false;
        nextAttemptNanos = 0;
    }

    private void writeRecord() {
        new ArchiveUrlRecord(url, previousStores).writeFile(context.runtime.getDisk(), context.ledger);
    }

    /** Returns the keys of the objects that are damaged in store. It blocks. */
    private List<String> copyStore(PreviousStore store, List<String> idRootNames) {
        Archive target = context.archive.objects;
        var extent = new RestoreSource.LedgerExtent(context.ledgerCode, store.segmentCount(), store.position());
        var selection = new RestoreSource(
                store.url(), context.runtime.getCluster().clusterId(), store.position(), List.of(extent), false);
        var damagedKeys = new ArrayList<String>();
        target.verifyPermanentCopy(() -> {
            Archive source = context.runtime.openArchive(store.url());
            boolean hasSameOwner;
            try {
                source.verifyPermanentCopy(() -> true);
                hasSameOwner = target.hasSameOwner(source);
            } catch (ArchiveException unavailable) {
                // The operator may have moved the store, or renamed its endpoint.
                if (!selection.listMissingSegments(target, extent).isEmpty() || lacksIdFile(target, idRootNames)) {
                    throw unavailable;
                }
                return true;
            }
            if (hasSameOwner) {
                selection
                        .listMissingKeys(source, target)
                        .filter(key -> !RestoreSource.copyObject(key, source, target))
                        .forEach(damagedKeys::add);
            }
            return true;
        });
        return damagedKeys;
    }

    private boolean lacksIdFile(Archive target, List<String> rootNames) {
        return idFiles.findMissingFiles(rootNames, 0).stream()
                .anyMatch(name -> target.getSize(idFiles.getArchiveKey(name)) == Archive.ABSENT);
    }
}
