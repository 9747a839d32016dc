package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.recovery.CatchUp;
import com.hexmoor.server.ledger.snapshot.SnapshotClient;
import com.hexmoor.server.ledger.snapshot.SnapshotDownload;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Brings a replica of a restored cluster to the restored position from its {@link RestoreImage}, unless a sibling can. */
public final class RestoreLoader {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    private final RestoreImage image;
    private final long restoredPosition;
    private final LedgerEngine engine;
    private final Inbox inbox;
    private final CatchUp catchUp;
    private final ArchiveCalls calls;

    /** Takes the results of id checks, which would otherwise need the old archive. */
    private final Consumer<Map<Long, Optional<Original>>> onIdResults;

    private @Nullable SnapshotManifest manifest;
    private boolean isReading;
    private long lastDecidedPosition = -1;
    private long nextRetryNanos;

    public RestoreLoader(
            NodeRuntime runtime,
            Archive archive,
            int ledger,
            long restoredPosition,
            LedgerEngine engine,
            Inbox inbox,
            CatchUp catchUp,
            Consumer<Map<Long, Optional<Original>>> onIdResults) {
        this.onIdResults = onIdResults;
        this.engine = engine;
        this.inbox = inbox;
        this.catchUp = catchUp;
        image = new RestoreImage(archive, runtime.getCluster().ledgers().get(ledger));
        this.restoredPosition = restoredPosition;
        calls = new ArchiveCalls(new StorageQueue(runtime, "restore"));
    }

    /** Returns why the replica cannot reach the restored position, or null. */
    public @Nullable String getProblem() {
        return isComplete() ? null : calls.getLastFailure();
    }

    /** While isReplaying, the replica takes only outcomes. Returns a deadline. */
    public long doWork(long nowNanos, boolean isReplaying, SnapshotClient snapshots) {
        if (isComplete()
                || isReading
                || snapshots.isCopying()
                || (!isReplaying && !inbox.isEmpty())
                || catchUp.maySiblingHave(restoredPosition)) {
            return Long.MAX_VALUE;
        }
        long decidedPosition = engine.getDecidedPosition();
        if (decidedPosition == lastDecidedPosition && nowNanos < nextRetryNanos) {
            return nextRetryNanos;
        }
        lastDecidedPosition = decidedPosition;
        nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        if (manifest == null || engine.getCursor().position() >= manifest.decidedPosition()) {
            if (manifest == null) {
                readManifest();
            }
            isReading = true;
            calls.compute(() -> image.readPiece(decidedPosition), result -> {
                isReading = false;
                result.ifPresent(piece -> {
                    onIdResults.accept(piece.idResults());
                    applyOutcomes(piece.records());
                    if (!isReplaying) {
                        inbox.addHistory(decidedPosition, piece.records());
                    }
                });
            });
        } else if (catchUp.isActive()) {
            var source = new ArchiveSource();
            source.download = snapshots.startDownload(manifest, source, catchUp);
            return nowNanos;
        }
        return nextRetryNanos;
    }

    public void close() {
        calls.queue.close();
    }

    public boolean isComplete() {
        return engine.getDecidedPosition() >= restoredPosition;
    }

    private void readManifest() {
        calls.compute(
                () -> Optional.ofNullable(image.getSnapshot().readManifest()),
                result -> result.flatMap(found -> found).ifPresent(found -> {
                    manifest = found;
                    nextRetryNanos = 0;
                }));
    }

    /** Decides the operations that were undecided in the snapshot. */
    private void applyOutcomes(ByteReader records) {
        var results = new ResultStream();
        var record = new HistoryRecord();
        int limit = records.getOffset() + records.getRemaining();
        for (int offset = records.getOffset();
                offset < limit && record.position <= engine.getCursor().position(); ) {
            offset = record.parse(records.getArray(), offset);
            if (!record.isMark() && engine.findUndecided(record.position) != null) {
                results.addOutcome(record.position, record.outcome, record.originalPosition, record.originalTimeMillis);
            }
        }
        var encoded = new ByteWriter();
        results.drainTo(encoded);
        engine.applyResults(new ByteReader(encoded.toByteArray()));
    }

    private final class ArchiveSource implements SnapshotDownload.Source {
        @Nullable
        SnapshotDownload download;

        private boolean hasFailed;

        @Override
        public boolean hasFile(FileEntry entry) {
            return true;
        }

        @Override
        public boolean isOpen() {
            return !hasFailed;
        }

        @Override
        public void requestRange(FileEntry entry, long fileOffset, int byteCount) {
            calls.compute(
                    () -> {
                        var bytes = new byte[byteCount];
                        image.getSnapshot().getObject(entry).read(fileOffset, bytes, 0, byteCount);
                        return new ByteReader(bytes);
                    },
                    result -> {
                        hasFailed |= result.isEmpty();
                        result.ifPresent(
                                bytes -> Objects.requireNonNull(download).onRange(this, entry, fileOffset, bytes));
                    });
        }
    }
}
