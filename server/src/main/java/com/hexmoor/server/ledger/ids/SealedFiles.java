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
import java.util.stream.Stream;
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
     * Every file through startedPosition is archived, except the unconfirmed ones. Those wait for a committed tree, which
     * may include later files first.
     */
    record Progress(long startedPosition, List<SealedName> unconfirmed) {
        boolean isArchived(SealedName name) {
            return name.getLastPosition() <= startedPosition && !unconfirmed.contains(name);
        }
    }

    private final IdDirectory directory;
    private final @Nullable IdArchive archive;
    private final StorageQueue queue;
    /** The files after the started position. */
    private final TreeSet<SealedName> waiting = new TreeSet<>();

    private final TreeSet<SealedName> unconfirmed = new TreeSet<>();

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
    }

    void restoreProgress(Progress stored) {
        unconfirmed.addAll(stored.unconfirmed);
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
        names.addAll(unconfirmed);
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

    /** Returns the oldest files that no committed tree is known to have. Any thread may call it. */
    List<SealedName> listUnconfirmedFiles() {
        return progress.unconfirmed;
    }

    /** Returns the files that are only local and end first after position, or else first of all: a partition and its summaries. */
    List<SealedName> listNextUnarchivedFiles(long position) {
        List<SealedName> names =
                Stream.concat(unconfirmed.stream(), waiting.stream()).toList();
        long lastPosition = Stream.concat(
                        names.stream().filter(name -> name.getLastPosition() > position), names.stream())
                .mapToLong(SealedName::getLastPosition)
                .findFirst()
                .orElse(0);
        return names.stream()
                .filter(name -> name.getLastPosition() == lastPosition)
                .toList();
    }

    int getUnarchivedCount() {
        return waiting.size() + unconfirmed.size();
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
                !waiting.isEmpty() || !unconfirmed.isEmpty() || !archivedLocal.isEmpty() || !readCounts.isEmpty();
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
        List<SealedName> uploads = selectUploads();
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
                    uploads.removeIf(name -> !store.isCommitted(name));
                    deletions.removeIf(name -> !store.deleteLocalCopy(name));
                    downloads.removeIf(name -> !store.download(name));
                },
                () -> {
                    isRoundRunning = false;
                    uploads.forEach(unconfirmed::remove);
                    publishProgress(progress.startedPosition);
                    archivedLocal.addAll(uploads);
                    archivedLocal.addAll(downloads);
                    deletions.forEach(archivedLocal::remove);
                });
    }

    /** Makes waiting files unconfirmed, which offers them to the next proposal, and returns all unconfirmed ones. */
    private List<SealedName> selectUploads() {
        long startedPosition = progress.startedPosition;
        while (!waiting.isEmpty()
                && (unconfirmed.size() < MAX_UNCONFIRMED_FILES
                        || waiting.first().getLastPosition() == startedPosition)) {
            startedPosition = waiting.first().getLastPosition();
            unconfirmed.add(waiting.removeFirst());
        }
        publishProgress(startedPosition);
        return new ArrayList<>(unconfirmed);
    }

    private void publishProgress(long startedPosition) {
        progress = new Progress(startedPosition, List.copyOf(unconfirmed));
    }

    private static List<SealedName> selectFiles(List<SealedName> names, Predicate<SealedName> isSelected) {
        return new ArrayList<>(
                names.stream().filter(isSelected).limit(MAX_ROUND_FILES).toList());
    }
}
