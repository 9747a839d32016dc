package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchFilePiece;
import com.hexmoor.server.schema.FileKind;
import com.hexmoor.server.schema.FilePiece;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies one immutable file at a time, while the replica keeps running. It tries the archive, and then each sibling. */
final class SealedFileFetcher {
    private static final String COPY_NAME = "repair.tmp";
    private static final long REPLY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long MAX_QUEUED_BYTES = 256 << 10;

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
    private final ReplicaClient siblings;
    private final BackgroundQueue queue;

    private @Nullable Fetch fetch;

    SealedFileFetcher(NodeRuntime runtime, int ledger, History history, HistoryVolume volume, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.volume = volume;
        siblings = new ReplicaClient(runtime, peers, MAX_QUEUED_BYTES);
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
        return siblings.doWork(nowNanos);
    }

    /** Handles FILE_PIECE after its ledger. */
    void onReply(ByteReader message) {
        siblings.onReply(message);
    }

    private void writePiece(long fileOffset, byte[] piece, int length) {
        try (SharedFile copy = fileOffset == 0 ? directory.create(COPY_NAME) : directory.openOrCreate(COPY_NAME)) {
            copy.file.write(fileOffset, piece, 0, length);
            if ((fileOffset + length) % SYNC_INTERVAL_BYTES < length) {
                copy.file.sync();
            }
        }
    }

    /** Requests a file's first piece from one sibling after another, or a later piece from its source. */
    private final class PieceCall extends ReplicaCall {
        private final Fetch owner;
        private final @Nullable Route source;
        private final long fileOffset;

        PieceCall(Fetch owner, @Nullable Route source, long fileOffset) {
            super(siblings, SealedFileFetcher.this.ledger);
            this.owner = owner;
            this.source = source;
            this.fileOffset = fileOffset;
        }

        @Override
        protected List<Route> listRoutes() {
            return source != null
                    ? List.of(source)
                    : client.rankAllRoutes(ledger).stream()
                            .filter(route -> !owner.askedNodes.contains(route.peer()))
                            .toList();
        }

        @Override
        protected int countMissingAnswers() {
            return 1;
        }

        @Override
        protected long getSilenceTimeoutNanos() {
            return REPLY_TIMEOUT_NANOS;
        }

        @Override
        protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
            owner.askedNodes.add(attempt.getRoute().peer());
            return SchemaMessages.encodeMessage(
                    ledger,
                    attempt.getRequestId(),
                    FetchFilePiece.newBuilder()
                            .setKind(owner.request.kind)
                            .setName(owner.request.name)
                            .setFileOffset(fileOffset)
                            .build());
        }

        @Override
        protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
            FilePiece piece = SchemaMessages.parseBody(FilePiece.parser(), reply);
            endAttempt(attempt);
            if (piece.getStatus() == FilePiece.Status.PRESENT) {
                endCall();
                // This avoids a silent sibling's timeout for each file.
                client.preferRoute(ledger, attempt.getRoute());
                owner.onPiece(attempt.getRoute(), fileOffset, piece);
            } else if (piece.getStatus() == FilePiece.Status.ABSENT) {
                owner.nodesWithoutCopy.add(attempt.getRoute().peer());
            }
        }

        @Override
        protected void onRoutesExhausted(long nowNanos) {
            endCall();
            if (source == null) {
                owner.finishWithoutCopy();
            } else {
                owner.tryNextSibling();
            }
        }
    }

    private final class Fetch {
        private final Request request;
        private final Listener listener;

        /** The node indexes of the siblings that have been asked. */
        private final Set<Integer> askedNodes = new HashSet<>();

        /** Those of them that have answered without an intact copy. */
        private final Set<Integer> nodesWithoutCopy = new HashSet<>();

        private boolean isObjectDamaged;

        Fetch(Request request, Listener listener) {
            this.request = request;
            this.listener = listener;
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
            siblings.startCall(new PieceCall(this, null, 0));
        }

        void onPiece(Route source, long fileOffset, FilePiece piece) {
            byte[] content = piece.getContent().toByteArray();
            long endOffset = fileOffset + content.length;
            boolean isLast = endOffset >= piece.getFileSize();
            Supplier<Boolean> task = () -> {
                writePiece(fileOffset, content, content.length);
                return isLast && installCopy();
            };
            tasks.compute(queue, task, isInstalled -> {
                if (isLast) {
                    nodesWithoutCopy.add(source.peer());
                    finishCopy(isInstalled, Result.FROM_SIBLING);
                } else {
                    siblings.startCall(new PieceCall(this, source, endOffset));
                }
            });
        }

        void finishWithoutCopy() {
            boolean hasUnavailableVoter = siblings.listReplicas(ledger).stream()
                    .anyMatch(node -> !nodesWithoutCopy.contains(node)
                            && runtime.getCluster().isVoter(node, ledger));
            finishFetch(hasUnavailableVoter ? Result.UNAVAILABLE : Result.NO_SIBLING_COPY);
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
