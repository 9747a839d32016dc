package com.hexmoor.server.replica;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.DiskReserve;
import com.hexmoor.server.storage.StorageQueue;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.history.HistoryScanner;
import com.hexmoor.server.storage.history.SegmentRange;
import com.hexmoor.server.storage.ids.ArchivedMatch;
import com.hexmoor.server.storage.ids.DigestFile;
import com.hexmoor.server.storage.ids.IdCheckListener;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.storage.ids.IdKey;
import com.hexmoor.server.storage.ids.IdRecords.Original;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache on disk of the digests of deleted records with unordered ids. A gateway cannot recognize a retry of one, so it may
 * sequence it just as the archive fails. The digest then decides it, where it would otherwise hold its accounts for the outage.
 */
final class RecordDigests {
    /** Segments are digested while they are among this many that will be deleted next. */
    private static final int LEAD_SEGMENT_COUNT = 16;

    private static final int MAX_FILE_COUNT = 4096;
    private static final int SPARE_DISK_DIVISOR = 4;

    /** The archive has this long to supply the record itself. */
    private static final long MATCH_INTERVAL_NANOS = 200_000_000;

    private final Disk disk;
    private final String directory;
    private final History history;
    private final IdIndex idIndex;
    private final IdCheckListener listener;
    private final BackgroundQueue thread;
    private final StorageQueue queue;
    private final double diskShare;
    private final long reserveBytes;
    private final boolean hasConfiguredLimit;

    /** By the last position of the file's segment. Only tasks use it. */
    private final TreeMap<Long, Long> fileSizes = new TreeMap<>();

    private volatile long digestedPosition;

    /** The sum of the history's sealed and local positions when no segment was left to digest. */
    private long idlePositionSum;

    private boolean isDigesting;
    private boolean isMatching;
    private long nextMatchNanos;

    /** diskShare is this replica's fraction of its node. */
    RecordDigests(
            NodeRuntime runtime,
            String directory,
            double diskShare,
            History history,
            IdIndex idIndex,
            IdCheckListener listener) {
        this.directory = directory;
        this.diskShare = diskShare;
        this.history = history;
        this.idIndex = idIndex;
        this.listener = listener;
        disk = runtime.getDisk();
        reserveBytes = DiskReserve.getBytes(runtime);
        hasConfiguredLimit = runtime.getCluster().settings().getLong("history_local_bytes", -1) >= 0;
        thread = runtime.createBackgroundQueue("id-digests");
        queue = new StorageQueue(runtime, thread);
        queue.execute(this::loadFileSizes);
    }

    long doWork(long nowNanos) {
        long positionSum = history.getSealedPosition() + history.getLocalPosition();
        // The default limit is most of the disk, which may never be reached.
        if (!isDigesting && positionSum != idlePositionSum && (hasConfiguredLimit || history.getLocalPosition() > 0)) {
            LongPredicate isUnordered = idIndex.findUnorderedDomains();
            if (isUnordered != null) {
                startDigesting(positionSum, isUnordered);
            }
        }
        if (isMatching || !idIndex.hasSlowChecks()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextMatchNanos) {
            nextMatchNanos = nowNanos + MATCH_INTERVAL_NANOS;
            startMatching(idIndex.listArchivedMatches(nowNanos - MATCH_INTERVAL_NANOS));
        }
        return nextMatchNanos;
    }

    void close() {
        queue.close();
    }

    private void startDigesting(long positionSum, LongPredicate isUnordered) {
        isDigesting = true;
        idlePositionSum = positionSum;
        history.scanThrough(
                0,
                thread,
                scanner -> digestNextSegment(scanner, isUnordered),
                hasAdvanced -> {
                    isDigesting = false;
                    idlePositionSum = hasAdvanced ? -1 : positionSum;
                },
                _ -> isDigesting = false);
    }

    private void startMatching(List<ArchivedMatch> matches) {
        isMatching = true;
        Map<Long, Optional<Original>> originalsByPosition = new HashMap<>();
        queue.execute(() -> matches.forEach(match -> matchRecord(match, originalsByPosition)), () -> {
            isMatching = false;
            idIndex.completeChecks(originalsByPosition, listener);
        });
    }

    private void matchRecord(ArchivedMatch match, Map<Long, Optional<Original>> originalsByPosition) {
        Long lastPosition = fileSizes.ceilingKey(match.candidatePosition());
        try (DiskFile file = lastPosition == null ? null : openFile(lastPosition)) {
            Original original = file == null
                    ? null
                    : new DigestFile(file).findEqualRecord(match.candidatePosition(), match.payload());
            if (original != null) {
                originalsByPosition.put(match.position(), Optional.of(original));
            }
        }
    }

    private void loadFileSizes() {
        for (String name : disk.list(directory)) {
            if (name.endsWith(DigestFile.SUFFIX)) {
                long lastPosition = HexFormat.fromHexDigitsToLong(name, 0, 2 * Long.BYTES);
                try (DiskFile file = openFile(lastPosition)) {
                    // The last file may be incomplete, so it is written again.
                    digestedPosition = fileSizes.isEmpty() ? 0 : fileSizes.lastKey();
                    fileSizes.put(lastPosition, file == null ? 0 : file.getSize());
                }
            }
        }
    }

    private boolean digestNextSegment(HistoryScanner scanner, LongPredicate isUnordered) {
        long maxBytes = (long) (diskShare * (double) (disk.getFreeBytes() - reserveBytes) / SPARE_DISK_DIVISOR);
        deleteOldestFiles(maxBytes);
        long localPosition = scanner.getLocalPosition();
        long afterPosition = Math.max(digestedPosition, localPosition);
        if (afterPosition >= scanner.getSealedPosition() || maxBytes < scanner.getSegmentBytes() / 2) {
            return false;
        }
        SegmentRange range = scanner.findSealedSegment(afterPosition + 1);
        if (range.number() >= scanner.findSealedSegment(localPosition + 1).number() + LEAD_SEGMENT_COUNT) {
            return false;
        }
        digestedPosition = range.lastPosition();
        fileSizes.put(range.lastPosition(), 0L);
        try (DiskFile file = queue.createFile(getPath(range.lastPosition()))) {
            if (file != null) {
                writeDigests(scanner, range, isUnordered, new DigestFile(file));
                fileSizes.put(range.lastPosition(), file.getSize());
            }
        }
        return true;
    }

    private static void writeDigests(
            HistoryScanner scanner, SegmentRange range, LongPredicate isUnordered, DigestFile file) {
        HistoryRecord record = scanner.record;
        var isUnorderedByDomain = new Long2ObjectHashMap<Boolean>();
        var in = new ByteReader();
        var operation = new Operation();
        for (boolean hasRecord = scanner.seekPosition(range.afterPosition() + 1);
                hasRecord;
                hasRecord = record.position < range.lastPosition() && scanner.next()) {
            long principal = in.wrap(record.bytes, record.payloadOffset, record.payloadLength)
                    .readVarint();
            OperationCodec.decode(in, operation);
            long low = IdKeys.getLow(operation);
            long domain = IdKey.getDomain(IdKeys.getSpace(principal, operation), operation.idHigh, low);
            if (record.outcome != Outcome.REPEAT
                    && isUnorderedByDomain.computeIfAbsent(domain, (long key) -> isUnordered.test(key))) {
                file.appendRecord(
                        record.position,
                        record.timeMillis,
                        record.outcome,
                        record.bytes,
                        record.payloadOffset,
                        record.payloadLength);
            }
        }
        file.flushBlocks();
    }

    private void deleteOldestFiles(long maxBytes) {
        long totalBytes = fileSizes.values().stream().mapToLong(Long::longValue).sum();
        while (!fileSizes.isEmpty() && (totalBytes > maxBytes || fileSizes.size() > MAX_FILE_COUNT)) {
            Map.Entry<Long, Long> oldest = fileSizes.pollFirstEntry();
            totalBytes -= oldest.getValue();
            queue.changeDirectory(() -> disk.delete(getPath(oldest.getKey())));
        }
    }

    /** Returns null after {@link #close}. */
    private @Nullable DiskFile openFile(long lastPosition) {
        var opened = new ArrayList<DiskFile>(1);
        queue.changeDirectory(() -> opened.add(disk.open(getPath(lastPosition))));
        return opened.isEmpty() ? null : opened.getFirst();
    }

    private String getPath(long lastPosition) {
        return directory + "/" + HexFormat.of().toHexDigits(lastPosition) + DigestFile.SUFFIX;
    }
}
