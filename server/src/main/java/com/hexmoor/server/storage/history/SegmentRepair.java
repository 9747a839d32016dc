package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.storage.archive.ArchiveCache;
import com.hexmoor.server.wire.MessageType;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a damaged sealed segment with the archive's copy or a sibling's, while the replica keeps running. It tries the
 * sources in turn, and installs a copy only if its checksums are valid and its range is the expected one.
 */
final class SegmentRepair {
    private static final String COPY_NAME = "repair.tmp";
    private static final int MAX_PIECE_BYTES = 256 << 10;
    private static final int MAX_SERVED_REQUESTS = 8;
    private static final long REPLY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    private final NodeRuntime runtime;
    private final int ledger;
    private final SegmentStore store;
    private final HistoryTasks tasks;
    private final PeerLinks peers;
    private final BackgroundQueue repairQueue;
    private final BackgroundQueue serveQueue;
    private long number = -1;
    private int sourceIndex;
    private long fileOffset;
    private long requestId;

    /** The link of the request that awaits its reply. */
    private @Nullable Link requestLink;

    /** When the request times out or the next attempt may start; Long.MAX_VALUE while a task runs. */
    private long deadlineNanos;

    private int servedRequestCount;
    private long repairedCount;

    SegmentRepair(NodeRuntime runtime, int ledger, History history, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.peers = peers;
        store = history.store;
        tasks = history.tasks;
        repairQueue = runtime.createBackgroundQueue("history-repair");
        serveQueue = runtime.createBackgroundQueue("history-serve");
    }

    long getRepairedCount() {
        return repairedCount;
    }

    long doWork(long nowNanos) {
        if (nowNanos >= deadlineNanos && !store.damagedNumbers.isEmpty()) {
            store.damagedNumbers.headSet(store.deleted.segmentCount()).clear();
            startAttempt();
        }
        return store.damagedNumbers.isEmpty() ? Long.MAX_VALUE : deadlineNanos;
    }

    void onFetchSegment(Link link, ByteReader request) {
        var reply = new ByteWriter()
                .writeByte(MessageType.SEGMENT)
                .writeVarint(ledger)
                .writeVarint(request.readVarint());
        long requestedNumber = request.readVarint();
        long requestedOffset = request.readVarint();
        int headerBytes = reply.getLength();
        Runnable refuse = () -> {
            reply.truncate(headerBytes);
            link.send(reply.writeVarint(0));
        };
        if (requestedNumber < store.deleted.segmentCount()
                || requestedNumber >= store.sealed.segmentCount()
                || servedRequestCount == MAX_SERVED_REQUESTS) {
            refuse.run();
            return;
        }
        int maxBytes = Math.min(MAX_PIECE_BYTES, link.getMaxMessageBytes() / 2);
        servedRequestCount++;
        tasks.compute(
                serveQueue,
                () -> store.readSegment(
                        requestedNumber, segment -> readPiece(segment.shared(), requestedOffset, maxBytes, reply)),
                filled -> {
                    servedRequestCount--;
                    link.send(filled);
                },
                _ -> {
                    servedRequestCount--;
                    refuse.run();
                });
    }

    void onSegment(Link link, ByteReader reply) {
        if (reply.readVarint() != requestId || !link.equals(requestLink)) {
            return;
        }
        requestLink = null;
        long fileSize = reply.readVarint();
        if (!reply.hasRemaining()) {
            finishAttempt(false);
            return;
        }
        byte[] piece =
                Arrays.copyOfRange(reply.getArray(), reply.getOffset(), reply.getOffset() + reply.getRemaining());
        long pieceOffset = fileOffset;
        long repairedNumber = number;
        fileOffset += piece.length;
        boolean isLast = fileOffset >= fileSize;
        Supplier<Boolean> task = () -> {
            writePiece(pieceOffset, piece, piece.length);
            return isLast && installCopy(repairedNumber);
        };
        runTask(task, isLast ? this::finishAttempt : _ -> requestPiece(link));
    }

    /** Source 0 is the archive. After the last source comes the next damaged segment, so that none blocks the others. */
    private void startAttempt() {
        List<NodeConfig> siblings = runtime.getCluster().findReplicas(ledger).stream()
                .filter(node -> node.index() != runtime.getSelf().index())
                .toList();
        requestLink = null;
        fileOffset = 0;
        if (++sourceIndex > siblings.size() || !store.damagedNumbers.contains(number)) {
            Long next = store.damagedNumbers.higher(number);
            Long first = store.damagedNumbers.ceiling(0L);
            if (first == null) {
                return;
            }
            number = next != null ? next : first;
            sourceIndex = 0;
        }
        long repairedNumber = number;
        if (sourceIndex == 0) {
            runTask(() -> downloadCopy(repairedNumber), this::finishAttempt);
        } else {
            requestPiece(peers.getLink(siblings.get(sourceIndex - 1).index()));
        }
    }

    private void requestPiece(Link link) {
        requestLink = link;
        deadlineNanos = runtime.getNanoTime() + REPLY_TIMEOUT_NANOS;
        var request = new ByteWriter().writeByte(MessageType.FETCH_SEGMENT).writeVarint(ledger);
        link.send(request.writeVarint(++requestId).writeVarint(number).writeVarint(fileOffset));
    }

    private void runTask(Supplier<Boolean> task, Consumer<Boolean> onCompleted) {
        deadlineNanos = Long.MAX_VALUE;
        tasks.compute(repairQueue, task, onCompleted, _ -> finishAttempt(false));
    }

    private void finishAttempt(boolean isRepaired) {
        deadlineNanos = isRepaired ? 0 : runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
        if (isRepaired) {
            repairedCount++;
            store.damagedNumbers.remove(number);
            runtime.log(
                    Level.WARNING,
                    "segment_repaired",
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger),
                    "segment",
                    number);
        }
    }

    private static ByteWriter readPiece(SharedFile source, long offset, int maxBytes, ByteWriter reply) {
        long fileSize = source.file.getSize();
        int length = Math.clamp(fileSize - offset, 0, maxBytes);
        int replyOffset = reply.writeVarint(fileSize).reserve(length);
        reply.truncate(replyOffset + source.file.read(offset, reply.getArray(), replyOffset, length));
        return reply;
    }

    private boolean downloadCopy(long repairedNumber) {
        ArchivedHistory archive = store.archive;
        if (archive == null) {
            return false;
        }
        DiskFile object = ArchiveCache.openSequential(
                archive.objects, archive.getKey(repairedNumber, HistoryFormat.SEGMENT_SUFFIX));
        var piece = new byte[MAX_PIECE_BYTES];
        for (long offset = 0; offset <= object.getSize(); offset += piece.length) {
            writePiece(offset, piece, object.read(offset, piece, 0, piece.length));
        }
        return installCopy(repairedNumber);
    }

    private void writePiece(long offset, byte[] piece, int length) {
        try (SharedFile copy =
                offset == 0 ? store.directory.create(COPY_NAME) : store.directory.openOrCreate(COPY_NAME)) {
            copy.file.write(offset, piece, 0, length);
        }
    }

    private boolean installCopy(long repairedNumber) {
        SegmentRange expected;
        try {
            expected = store.catalog.readRange(repairedNumber);
        } catch (HistoryUnavailableException cause) {
            throw new CorruptDataException(
                    "the catalog lacks damaged segment=" + repairedNumber + ": " + cause.getMessage());
        }
        try (SharedFile copy = store.directory.openOrCreate(COPY_NAME)) {
            HistoryFormat.verifyBlocks(copy.file, copy.path);
            SegmentFooter footer = SegmentFooter.read(copy.file, copy.path);
            if (!footer.isDecided() || !footer.range().equals(expected)) {
                return false;
            }
            store.directory.replace(copy, HistoryFormat.getFileName(repairedNumber, HistoryFormat.SEGMENT_SUFFIX));
            store.evictSegment(repairedNumber);
            return true;
        } catch (CorruptDataException damagedCopy) {
            return false;
        }
    }
}
