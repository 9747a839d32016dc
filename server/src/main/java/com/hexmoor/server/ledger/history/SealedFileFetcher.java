package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.SealedFileServer.FileKind;
import com.hexmoor.server.ledger.history.SealedFileServer.Status;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies one immutable file at a time, while the replica keeps running. It tries the archive, and then each sibling. */
final class SealedFileFetcher {
    private static final String COPY_NAME = "repair.tmp";
    private static final long REPLY_TIMEOUT_NANOS = 2_000_000_000;

    /** Keeps the dirty pages from delaying another process's fsync on the same disk. */
    private static final long SYNC_INTERVAL_BYTES = 2 << 20;

    /** A call that fails may take a minute, so the archive is then skipped for this many times the call's duration. */
    private static final int ARCHIVE_BACKOFF_FACTOR = 8;

    enum Result {
        FROM_ARCHIVE,
        FROM_SIBLING,

        /** Every sibling that counts toward the majority has answered, and none has an intact copy. */
        NO_SIBLING_COPY,
        UNAVAILABLE
    }

    /** @param findObject runs in the background, and returns null if the file is not archived */
    record Request(FileKind kind, String name, Supplier<@Nullable ObjectRef> findObject, Installer installer) {}

    @FunctionalInterface
    interface Installer {
        /** Runs in the background on a complete copy, and returns false if that is not the expected file. */
        boolean installCopy(SharedFile copy);
    }

    @FunctionalInterface
    interface Listener {
        /** isObjectDamaged says that the archive has answered, but lacks an intact object. */
        void onFetched(Result result, boolean isObjectDamaged);
    }

    private final NodeRuntime runtime;
    private final int ledger;
    private final HistoryDirectory directory;
    private final @Nullable LedgerObjects archive;
    private final HistoryTasks tasks;
    private final HistoryVolume volume;
    private final PeerLinks peers;
    private final BackgroundQueue queue;
    private long requestId;
    private int lastSourceNode = -1;
    private @Nullable Fetch fetch;

    SealedFileFetcher(NodeRuntime runtime, int ledger, History history, HistoryVolume volume, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.volume = volume;
        this.peers = peers;
        directory = history.store.directory;
        archive = history.store.archive;
        tasks = history.tasks;
        queue = runtime.createBackgroundQueue("history-fetch");
    }

    boolean isBusy() {
        return fetch != null;
    }

    /** Tries each source once. The fetcher must not be busy. */
    void startFetch(Request request, Listener listener) {
        var started = new Fetch(request, listener);
        fetch = started;
        started.tryArchive();
    }

    long doWork(long nowNanos) {
        while (fetch != null && fetch.link != null && (nowNanos >= fetch.deadlineNanos || !fetch.link.isOpen())) {
            fetch.skipUnavailableSibling(fetch.link);
        }
        return fetch == null || fetch.link == null ? Long.MAX_VALUE : fetch.deadlineNanos;
    }

    static ByteWriter encodeRequest(int ledger, long requestId, FileKind kind, String name, long fileOffset) {
        var message = MessageType.FETCH_SEGMENT.startMessage().writeVarint(ledger);
        return message.writeVarint(requestId)
                .writeString(kind.name())
                .writeString(name)
                .writeVarint(fileOffset);
    }

    void onReply(Link link, long replyId, ByteReader reply) {
        if (fetch != null && replyId == requestId && link.equals(fetch.link)) {
            fetch.link = null;
            switch (Status.valueOf(reply.readString())) {
                case PRESENT -> fetch.onPiece(link, reply.readVarint(), reply);
                case ABSENT -> fetch.tryNextSibling();
                case UNAVAILABLE -> fetch.skipUnavailableSibling(link);
            }
        }
    }

    private void writePiece(long fileOffset, byte[] piece, int length) {
        try (SharedFile copy = fileOffset == 0 ? directory.create(COPY_NAME) : directory.openOrCreate(COPY_NAME)) {
            copy.file.write(fileOffset, piece, 0, length);
            if ((fileOffset + length) % SYNC_INTERVAL_BYTES < length) {
                copy.file.sync();
            }
        }
    }

    private final class Fetch {
        private final Request request;
        private final Listener listener;

        /** The node indexes of the siblings that have not been tried. */
        private final Iterator<Integer> siblings;

        private boolean isObjectDamaged;
        private boolean hasUnavailableVoter;
        private long fileOffset;

        /** The link of the request that awaits its reply. */
        private @Nullable Link link;

        private long deadlineNanos;

        Fetch(Request request, Listener listener) {
            this.request = request;
            this.listener = listener;
            // Starting with the last source avoids a silent sibling's timeout for each file.
            siblings = runtime.getCluster().findReplicas(ledger).stream()
                    .map(NodeConfig::index)
                    .filter(node -> node != runtime.getSelf().index())
                    .sorted(Comparator.comparing(node -> node != lastSourceNode))
                    .toList()
                    .iterator();
        }

        void tryArchive() {
            LedgerObjects archive = SealedFileFetcher.this.archive;
            long startNanos = runtime.getNanoTime();
            if (archive == null || startNanos < volume.nextDownloadNanos) {
                tryNextSibling();
                return;
            }
            Consumer<Boolean> onDownloaded = isInstalled -> {
                isObjectDamaged = !isInstalled;
                finishCopy(isInstalled, Result.FROM_ARCHIVE);
            };
            tasks.compute(queue, () -> downloadCopy(archive.getReader()), onDownloaded, _ -> {
                long nowNanos = runtime.getNanoTime();
                volume.nextDownloadNanos = nowNanos + ARCHIVE_BACKOFF_FACTOR * (nowNanos - startNanos);
                tryNextSibling();
            });
        }

        void tryNextSibling() {
            fileOffset = 0;
            if (siblings.hasNext()) {
                lastSourceNode = siblings.next();
                requestPiece(peers.getLink(lastSourceNode));
            } else {
                finishFetch(hasUnavailableVoter ? Result.UNAVAILABLE : Result.NO_SIBLING_COPY);
            }
        }

        void skipUnavailableSibling(Link source) {
            hasUnavailableVoter |= runtime.getCluster().isVoter(source.getPeer(), ledger);
            tryNextSibling();
        }

        void onPiece(Link source, long fileSize, ByteReader bytes) {
            byte[] piece =
                    Arrays.copyOfRange(bytes.getArray(), bytes.getOffset(), bytes.getOffset() + bytes.getRemaining());
            long pieceOffset = fileOffset;
            fileOffset += piece.length;
            boolean isLast = fileOffset >= fileSize;
            Supplier<Boolean> task = () -> {
                writePiece(pieceOffset, piece, piece.length);
                return isLast && installCopy();
            };
            tasks.compute(
                    queue,
                    task,
                    isLast ? isInstalled -> finishCopy(isInstalled, Result.FROM_SIBLING) : _ -> requestPiece(source));
        }

        private void requestPiece(Link source) {
            link = source;
            deadlineNanos = runtime.getNanoTime() + REPLY_TIMEOUT_NANOS;
            source.send(encodeRequest(ledger, ++requestId, request.kind, request.name, fileOffset));
        }

        private void finishCopy(boolean isInstalled, Result result) {
            if (isInstalled) {
                finishFetch(result);
            } else {
                tryNextSibling();
            }
        }

        private void finishFetch(Result result) {
            fetch = null;
            listener.onFetched(result, isObjectDamaged);
        }

        private boolean downloadCopy(ObjectReader reader) {
            ObjectRef ref = request.findObject.get();
            if (ref == null) {
                return false;
            }
            try {
                reader.readPieces(ref, SealedFileFetcher.this::writePiece);
            } catch (ArchiveException failure) {
                if (failure.getKind() == ArchiveException.Kind.MISSING) {
                    return false;
                }
                throw failure;
            }
            return installCopy();
        }

        private boolean installCopy() {
            try (SharedFile copy = directory.openOrCreate(COPY_NAME)) {
                boolean isInstalled = request.installer.installCopy(copy);
                copy.file.evict(0, copy.file.getSize());
                directory.delete(COPY_NAME);
                return isInstalled;
            }
        }
    }
}
