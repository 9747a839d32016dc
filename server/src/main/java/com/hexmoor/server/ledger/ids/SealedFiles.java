package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sealed files to upload, delete and download. A file stays local until a durable manifest says that it is
 * archived, and then for as long as its history is local or cold checks read it often.
 */
final class SealedFiles {
    private static final long ROUND_INTERVAL_NANOS = 1_000_000_000;
    private static final long READ_COUNT_INTERVAL_NANOS = 60_000_000_000L;
    private static final int MAX_ROUND_FILES = 32;
    private static final int MAX_UNCONFIRMED_FILES = 1024;
    private static final int MAX_COUNTED_FILES = 1024;
    private static final int MAX_CACHED_FILES = 256;
    private static final int MIN_CACHED_READ_COUNT = 32;

    /**
     * Every file through startedPosition is archived, except the unconfirmed ones. Those include any partition that no
     * other replica has built alike, which stays local and must not hold up later files.
     */
    record Progress(long startedPosition, List<SealedName> unconfirmed) {
        boolean isArchived(SealedName name) {
            return name.getLastPosition() <= startedPosition && !unconfirmed.contains(name);
        }
    }

    private final IdDirectory directory;
    private final @Nullable IdArchive archive;
    private final StorageQueue queue;
    private final @Nullable IdArchiveRefill refill;
    /** The files after the started position. */
    private final TreeSet<SealedName> waiting = new TreeSet<>();
    /** The rounds that each unconfirmed file has waited. */
    private final TreeMap<SealedName, Integer> roundCounts = new TreeMap<>();

    private final TreeSet<SealedName> archivedLocal = new TreeSet<>();
    /** Halved at intervals. */
    private final TreeMap<SealedName, Integer> readCounts = new TreeMap<>();

    private volatile Progress progress = new Progress(0, List.of());
    private Progress manifestProgress = progress;
    private Progress durableProgress = progress;
    private long manifestSealedPosition;
    private long durableSealedPosition;
    private long retainedPosition = Long.MAX_VALUE;
    private boolean isRoundRunning;
    private long nextRoundNanos;
    private long nextDecayNanos;

    SealedFiles(NodeRuntime runtime, IdDirectory directory, @Nullable IdArchive archive) {
        this.directory = directory;
        this.archive = archive;
        queue = new StorageQueue(runtime, "id-archive");
        refill = archive == null ? null : new IdArchiveRefill(runtime, archive, queue);
    }

    void restoreProgress(Progress stored) {
        stored.unconfirmed.forEach(name -> roundCounts.put(name, 0));
        publishProgress(stored.startedPosition);
    }

    /** Deletes the files that the restored manifest does not know. */
    void open(long sealedPosition) {
        manifestProgress = progress;
        manifestSealedPosition = sealedPosition;
        confirmManifest();
        directory
                .deleteUnknownFiles(
                        name -> SealedName.isValid(name) && new SealedName(name).getLastPosition() <= sealedPosition)
                .forEach(name -> addFile(new SealedName(name)));
    }

    void encode(ByteWriter out, long sealedPosition) {
        manifestProgress = progress;
        manifestSealedPosition = sealedPosition;
        out.writeVarint(manifestProgress.startedPosition).writeVarint(manifestProgress.unconfirmed.size());
        manifestProgress.unconfirmed.forEach(name -> name.encode(out));
    }

    void confirmManifest() {
        durableProgress = manifestProgress;
        durableSealedPosition = manifestSealedPosition;
    }

    void addFile(SealedName name) {
        if (name.getLastPosition() > progress.startedPosition) {
            waiting.add(name);
        } else if (progress.isArchived(name)) {
            archivedLocal.add(name);
        }
    }

    /** Any thread may call it. A file that is not archived must be local. */
    boolean isArchived(SealedName name) {
        return progress.isArchived(name);
    }

    /** Returns the files that the last confirmed manifest does not expect in the archive. */
    List<String> listSnapshotNames() {
        var names = new TreeSet<>(waiting);
        names.addAll(roundCounts.keySet());
        names.addAll(archivedLocal);
        return names.stream()
                .filter(name -> name.getLastPosition() <= durableSealedPosition && !durableProgress.isArchived(name))
                .map(SealedName::text)
                .toList();
    }

    /** Returns the local files that a snapshot omits and that end at or before throughPosition. */
    List<String> listOmittedNames(long throughPosition) {
        return archivedLocal.stream()
                .takeWhile(name -> name.getLastPosition() <= throughPosition)
                .filter(durableProgress::isArchived)
                .map(SealedName::text)
                .toList();
    }

    /** Keeps the files that end after position, even if their history is not local. */
    void retainAfter(long position) {
        retainedPosition = position;
    }

    /** Omits the uploaded partitions that no sibling has confirmed, since it may never build an equal one. */
    int getUnarchivedCount() {
        return waiting.size() + roundCounts.size() - (archive == null ? 0 : archive.getPendingCount());
    }

    void countReads(SealedName name, int readCount) {
        if (archive != null && (readCounts.size() < MAX_COUNTED_FILES || readCounts.containsKey(name))) {
            readCounts.merge(name, readCount, Integer::sum);
        }
    }

    boolean isRoundRunning() {
        return isRoundRunning;
    }

    long getNextRoundNanos() {
        boolean hasWork =
                !waiting.isEmpty() || !roundCounts.isEmpty() || !archivedLocal.isEmpty() || !readCounts.isEmpty();
        return archive != null && hasWork && !isRoundRunning ? nextRoundNanos : Long.MAX_VALUE;
    }

    /** The history holds the records after localHistoryPosition on local disk. */
    void doWork(long nowNanos, long localHistoryPosition) {
        queue.throwIfCorrupt();
        if (archive != null && nowNanos >= getNextRoundNanos()) {
            nextRoundNanos = nowNanos + ROUND_INTERVAL_NANOS;
            if (nowNanos >= nextDecayNanos) {
                nextDecayNanos = nowNanos + READ_COUNT_INTERVAL_NANOS;
                readCounts.replaceAll((_, count) -> count / 2);
                readCounts.values().removeIf(count -> count == 0);
            }
            startRound(archive, Math.min(localHistoryPosition, retainedPosition));
            if (refill != null) {
                refill.doWork(nowNanos, archivedLocal);
            }
        }
    }

    void close() {
        queue.close();
    }

    private void startRound(IdArchive store, long localHistoryPosition) {
        List<SealedName> cached = readCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_CACHED_READ_COUNT && progress.isArchived(entry.getKey()))
                .sorted(Map.Entry.<SealedName, Integer>comparingByValue().reversed())
                .limit(MAX_CACHED_FILES)
                .map(Map.Entry::getKey)
                .toList();
        Map<SealedName, Integer> uploads = selectUploads();
        List<SealedName> downloads = selectFiles(cached, name -> !archivedLocal.contains(name));
        List<SealedName> deletions = selectFiles(
                archivedLocal.stream()
                        .takeWhile(name -> name.getLastPosition() <= localHistoryPosition)
                        .toList(),
                name -> durableProgress.isArchived(name) && !cached.contains(name));
        if (uploads.isEmpty() && downloads.isEmpty() && deletions.isEmpty()) {
            return;
        }
        isRoundRunning = true;
        // The task leaves in each collection the files for which it succeeded.
        queue.execute(
                () -> {
                    uploads.entrySet().removeIf(upload -> !store.confirmUpload(upload.getKey(), upload.getValue()));
                    deletions.removeIf(name -> !store.deleteLocalCopy(name));
                    downloads.removeIf(name -> !store.download(name));
                },
                () -> {
                    isRoundRunning = false;
                    roundCounts.keySet().removeAll(uploads.keySet());
                    publishProgress(progress.startedPosition);
                    archivedLocal.addAll(uploads.keySet());
                    archivedLocal.addAll(downloads);
                    deletions.forEach(archivedLocal::remove);
                });
    }

    /** Returns the unconfirmed files to try in this round, with the rounds that each has waited. */
    private Map<SealedName, Integer> selectUploads() {
        long startedPosition = progress.startedPosition;
        while (!waiting.isEmpty()
                && (roundCounts.size() < MAX_UNCONFIRMED_FILES
                        || waiting.first().getLastPosition() == startedPosition)) {
            startedPosition = waiting.first().getLastPosition();
            roundCounts.put(waiting.removeFirst(), 0);
        }
        publishProgress(startedPosition);
        // Files that are never confirmed must not crowd out the others, so a long list is tried in turns.
        int turnCount = Math.ceilDiv(roundCounts.size(), MAX_ROUND_FILES);
        var uploads = new TreeMap<SealedName, Integer>();
        roundCounts.forEach((name, roundCount) -> {
            if (Math.floorMod(name.text().hashCode() + roundCount, turnCount) == 0) {
                uploads.put(name, roundCount);
            }
        });
        roundCounts.replaceAll((_, roundCount) -> roundCount + 1);
        return uploads;
    }

    private void publishProgress(long startedPosition) {
        progress = new Progress(startedPosition, List.copyOf(roundCounts.keySet()));
    }

    private static List<SealedName> selectFiles(List<SealedName> names, Predicate<SealedName> isSelected) {
        return new ArrayList<>(
                names.stream().filter(isSelected).limit(MAX_ROUND_FILES).toList());
    }
}
