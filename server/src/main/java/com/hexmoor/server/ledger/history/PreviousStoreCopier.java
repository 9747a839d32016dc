package com.hexmoor.server.ledger.history;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.ArchiveUrlRecord.PreviousStore;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After a change of archive_url, copies the objects that are missing or damaged in the new store from the previous one,
 * because the replica may have deleted their local files.
 * It omits objects after the replica's position at the change, which may be of an abandoned log. So may a common checkpoint
 * after the replica's last archived segment, because that log can have been continued before the replica's restart.
 */
final class PreviousStoreCopier {
    private final ArchiveContext context;
    private final ArchivedIdFiles idFiles;
    private final BackgroundQueue queue;
    private final String url;
    private final boolean isRestored;
    private final List<PreviousStore> previousStores = new ArrayList<>();

    // Only the queue uses these. A failed attempt keeps them, so that the next does not read the whole store again.
    private final Map<PreviousStore, String> lastVerifiedKeys = new HashMap<>();
    private final Set<String> damagedTargetKeys = new TreeSet<>();

    private long nextAttemptNanos;
    private boolean hasFailed;

    PreviousStoreCopier(ArchiveContext context, ArchivedIdFiles idFiles, BackgroundQueue queue) {
        this.context = context;
        this.idFiles = idFiles;
        this.queue = queue;
        url = context.runtime.getCluster().settings().get(SettingKeys.ARCHIVE_URL);
        isRestored = context.runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION) > 0;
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
        publishPendingCopies();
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
        publishPendingCopies();
        damagedKeys.forEach(context::reportDamagedObject);
        hasFailed = false;
        nextAttemptNanos = 0;
    }

    private void publishPendingCopies() {
        List<RestoreSource> selections =
                previousStores.stream().map(this::selectObjects).toList();
        context.store.isCopyPending = key -> selections.stream().anyMatch(selection -> selection.isInherited(key));
    }

    private RestoreSource selectObjects(PreviousStore store) {
        return selectObjects(store, store.position());
    }

    private RestoreSource selectObjects(PreviousStore store, long maxCheckpointPosition) {
        var extent = new RestoreSource.LedgerExtent(context.ledgerCode, store.segmentCount(), store.position());
        return new RestoreSource(
                store.url(), context.runtime.getCluster().clusterId(), maxCheckpointPosition, List.of(extent), false);
    }

    /** An operator's interrupted copy can have left part of an object. The segments and id files are listed in key order. */
    private void verifyTarget(PreviousStore store, Archive target) {
        String startAfter = lastVerifiedKeys.getOrDefault(store, "");
        selectObjects(store)
                .listKeys(target)
                .filter(key -> key.compareTo(startAfter) > 0)
                .forEach(key -> {
                    if (RestoreSource.isRequiredAndDamaged(target, key, context.ledger)) {
                        damagedTargetKeys.add(key);
                    }
                    lastVerifiedKeys.merge(store, key, BinaryOperator.maxBy(String::compareTo));
                });
        // A sibling or the operator may have replaced one, or only the response was damaged.
        damagedTargetKeys.removeIf(key -> target.getSize(key) == Archive.ABSENT
                || !RestoreSource.isRequiredAndDamaged(target, key, context.ledger));
    }

    private void writeRecord() {
        new ArchiveUrlRecord(url, previousStores).writeFile(context.runtime.getDisk(), context.ledger);
    }

    /** Returns the keys of the objects that are damaged in store. It blocks. */
    private List<String> copyStore(PreviousStore store, List<String> idRootNames) {
        Archive target = context.archive.objects;
        RestoreSource selection = selectObjects(store);
        var damagedKeys = new ArrayList<String>();
        target.verifyPermanentCopy(() -> {
            Archive source = context.runtime.openArchive(store.url());
            try {
                source.verifyPermanentCopy(() -> true);
                if (!target.hasSameOwner(source) || hasSegmentAfter(store, source, target.findForkPosition(source))) {
                    throw new ArchiveException(
                            ArchiveException.Kind.UNAVAILABLE,
                            store.url(),
                            new IllegalStateException(
                                    "the previous store has no state of this log, or has segments of an abandoned one"));
                }
            } catch (ArchiveException unavailable) {
                // The operator may have moved the store, or renamed its endpoint.
                if (!listLostKeys(store, idRootNames, key -> target.getSize(key) != Archive.ABSENT)
                        .isEmpty()) {
                    throw unavailable;
                }
                verifyTarget(store, target);
                if (damagedTargetKeys.stream().anyMatch(selection::isInherited)) {
                    throw unavailable;
                }
                return true;
            }
            if (isRestored) {
                // This precedes the listings, because a restore may end its copy to source after them.
                RestoreSource.copyRecordIfAbsent(source, target);
            }
            selectObjects(store, findSegmentsEnd(store, source))
                    .listMissingKeys(source, target)
                    .filter(key -> !RestoreSource.copyObject(key, context.ledger, source, target))
                    .forEach(damagedKeys::add);
            // This takes longest, and queries need the missing objects meanwhile.
            verifyTarget(store, target);
            damagedTargetKeys.stream()
                    .filter(key -> selection.isInherited(key) && !damagedKeys.contains(key))
                    .filter(key -> source.getSize(key) == Archive.ABSENT
                            || !RestoreSource.copyObject(key, context.ledger, source, target))
                    .forEach(damagedKeys::add);
            // A damaged listing omits objects, so those that the replica needs are also requested by name.
            damagedKeys.addAll(listLostKeys(
                    store, idRootNames, key -> RestoreSource.copyIfMissing(key, context.ledger, source, target)));
            return true;
        });
        return damagedKeys.stream().distinct().toList();
    }

    /** Returns whether a segment that the replica would copy from source ends after forkPosition. */
    private boolean hasSegmentAfter(PreviousStore store, Archive source, long forkPosition) {
        var history = new ArchivedHistory(source, context.ledgerCode);
        for (long number = store.segmentCount() - 1; number >= 0 && forkPosition < store.position(); number--) {
            SegmentRange range = history.findRange(number);
            if (range != null) {
                return range.lastPosition() > forkPosition;
            }
        }
        return false;
    }

    /** Returns the position through which the replica has compared the history in source with its own, or 0. */
    private long findSegmentsEnd(PreviousStore store, Archive source) {
        SegmentRange last = store.segmentCount() == 0
                ? null
                : new ArchivedHistory(source, context.ledgerCode).findRange(store.segmentCount() - 1);
        return last == null ? 0 : Math.min(last.lastPosition(), store.position());
    }

    /** Returns the keys that isArchived rejects, of the segments in store and of the id files that have no local copy. */
    private List<String> listLostKeys(PreviousStore store, List<String> idRootNames, Predicate<String> isArchived) {
        return Stream.concat(
                        LongStream.range(0, store.segmentCount())
                                .mapToObj(context.archive::getSegmentKey)
                                .filter(isArchived.negate()),
                        idFiles.listLostKeys(idRootNames, isArchived).stream())
                .toList();
    }
}
