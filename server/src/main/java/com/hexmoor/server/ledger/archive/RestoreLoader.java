package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.ArchivedRecords;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.recovery.CatchUp;
import com.hexmoor.server.ledger.snapshot.SnapshotClient;
import com.hexmoor.server.ledger.snapshot.SnapshotDownload;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Supplies from the committed tree the input that the log lacks and no sibling offers: everything through the restored position,
 * and what the log has dropped.
 */
public final class RestoreLoader {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;
    private static final int PIECE_BYTES = 1 << 20;

    /** What the replica needs next. */
    private sealed interface Step {}

    private record SnapshotStep(ArchivedSnapshot snapshot) implements Step {}

    /** Records in the format of execution, and their id results by position. */
    private record RecordStep(ByteReader records, Map<Long, Optional<Original>> idResults) implements Step {}

    private final Archive store;
    private final int ledger;
    private final ObjectReader reader;
    private final Supplier<@Nullable ObjectRef> committedRoot;
    private final long restoredPosition;
    private final LedgerEngine engine;
    private final Inbox inbox;
    private final CatchUp catchUp;
    private final ArchiveCalls calls;

    /** Takes the results of id checks, which would otherwise need the old archive. */
    private final Consumer<Map<Long, Optional<Original>>> onIdResults;

    private @Nullable ArchivedSnapshot pendingSnapshot;
    private boolean isReading;
    private long lastDecidedPosition = -1;
    private long nextRetryNanos;

    public RestoreLoader(
            NodeRuntime runtime,
            LedgerObjects objects,
            int ledger,
            Supplier<@Nullable ObjectRef> committedRoot,
            long restoredPosition,
            LedgerEngine engine,
            Inbox inbox,
            CatchUp catchUp,
            Consumer<Map<Long, Optional<Original>>> onIdResults) {
        this.onIdResults = onIdResults;
        this.engine = engine;
        this.inbox = inbox;
        this.catchUp = catchUp;
        reader = objects.getReader();
        store = objects.getStore();
        this.ledger = ledger;
        this.committedRoot = committedRoot;
        this.restoredPosition = restoredPosition;
        calls = new ArchiveCalls(new StorageQueue(runtime, "restore"));
    }

    /** Returns why the replica cannot read the input that it needs, or null. */
    public @Nullable String getProblem() {
        return isNeeded() ? calls.getLastFailure() : null;
    }

    /** While isReplaying, the replica takes only outcomes. Returns a deadline. */
    public long doWork(long nowNanos, boolean isReplaying, SnapshotClient snapshots) {
        if (!isNeeded() || isReading || snapshots.isCopying() || (!isReplaying && !inbox.isEmpty())) {
            return Long.MAX_VALUE;
        }
        long decidedPosition = engine.getDecidedPosition();
        if (decidedPosition == lastDecidedPosition && nowNanos < nextRetryNanos) {
            return nextRetryNanos;
        }
        lastDecidedPosition = decidedPosition;
        nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        ObjectRef root = committedRoot.get();
        if (pendingSnapshot == null) {
            long executedPosition = engine.getCursor().position();
            isReading = true;
            calls.compute(
                    () -> readStep(
                            Objects.requireNonNullElseGet(root, this::readInitialRoot),
                            decidedPosition,
                            executedPosition),
                    result -> {
                        isReading = false;
                        result.ifPresent(step -> applyStep(step, decidedPosition, isReplaying));
                    });
        } else if (pendingSnapshot != null && catchUp.isActive()) {
            var source = new ArchiveSource(pendingSnapshot);
            pendingSnapshot = null;
            source.download = snapshots.startDownload(source.snapshot.getManifest(), source, catchUp);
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

    private boolean isNeeded() {
        if (!isComplete()) {
            return !catchUp.maySiblingHave(restoredPosition);
        }
        return catchUp.isBehindLog()
                && !catchUp.maySiblingHave(catchUp.getPosition() + 1)
                && committedRoot.get() != null;
    }

    /** Blocks. The first leader announces no root until replicas have reached the restored position. */
    private ObjectRef readInitialRoot() {
        return Optional.ofNullable(ManifestStore.readManifest(store, Manifests.FIRST_NUMBER))
                .or(() -> Optional.ofNullable(ManifestStore.readHint(store)))
                .filter(manifest -> manifest.getNumber() == Manifests.FIRST_NUMBER
                        && Manifests.getLedgerRoot(manifest, ledger).hasRoot())
                .map(manifest -> ObjectRef.fromProto(manifest.getRoots(ledger).getRoot()))
                .orElseThrow(() -> new ArchiveException(
                        ArchiveException.Kind.MISSING, ManifestStore.formatKey(Manifests.FIRST_NUMBER), null));
    }

    /** Blocks. The root changes once a sibling has loaded its state, so each step starts from the current one. */
    private Step readStep(ObjectRef root, long decidedPosition, long executedPosition) {
        LedgerTree tree = LedgerTree.load(root, ref -> LedgerTree.readStoredNode(reader, ref));
        TreeEntry entry = tree.findLast(EntryKind.SNAPSHOT);
        ArchivedSnapshot snapshot = entry == null ? null : new ArchivedSnapshot(entry, reader);
        if (snapshot != null && executedPosition < snapshot.getManifest().decidedPosition()) {
            return new SnapshotStep(snapshot);
        }
        var stored = new ByteWriter();
        var archived = new ArchivedRecords(tree, reader);
        if (decidedPosition < restoredPosition) {
            archived.readRecords(decidedPosition, new LogCursor(restoredPosition, 0), PIECE_BYTES, stored);
        } else {
            archived.readThroughMark(decidedPosition, PIECE_BYTES, stored);
        }
        var records = new ByteWriter(stored.getLength());
        var idResults = new HashMap<Long, Optional<Original>>();
        var record = new HistoryRecord();
        for (int offset = 0; offset < stored.getLength(); ) {
            offset = record.parse(stored.getArray(), offset);
            if (record.isIdResult()) {
                idResults.put(record.position, record.getIdResult());
            } else {
                record.encode(records);
            }
        }
        return new RecordStep(new ByteReader(records.toByteArray()), idResults);
    }

    private void applyStep(Step step, long afterPosition, boolean isReplaying) {
        switch (step) {
            case SnapshotStep(ArchivedSnapshot snapshot) -> {
                pendingSnapshot = snapshot;
                nextRetryNanos = 0;
            }
            case RecordStep(ByteReader records, Map<Long, Optional<Original>> idResults) -> {
                onIdResults.accept(idResults);
                applyOutcomes(records);
                if (!isReplaying) {
                    inbox.addHistory(afterPosition, records);
                }
            }
        }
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

        private final ArchivedSnapshot snapshot;
        private boolean hasFailed;

        // Only the queue's tasks use these.
        private @Nullable FileEntry openEntry;
        private @Nullable DiskFile openFile;

        ArchiveSource(ArchivedSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public String getName() {
            return "archive";
        }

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
                        if (!entry.equals(openEntry)) {
                            openFile = snapshot.openFile(entry);
                            openEntry = entry;
                        }
                        Objects.requireNonNull(openFile).read(fileOffset, bytes, 0, byteCount);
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
