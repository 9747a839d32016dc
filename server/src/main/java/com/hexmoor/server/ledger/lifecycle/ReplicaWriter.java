package com.hexmoor.server.ledger.lifecycle;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.plan.HistoryIdRecords;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistorySummaryFile;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.history.OmittedSegments;
import com.hexmoor.server.ledger.history.SegmentRange;
import com.hexmoor.server.ledger.ids.IdCheckQueues;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.query.SegmentSummary;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.CheckpointMetadata;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.scheduling.Decision;
import java.math.BigInteger;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the files of a replica from history records, without a node. It continues from the files of an earlier writer. Methods block,
 * and throw {@link CorruptDataException} if the execution contradicts a record's outcome.
 */
public final class ReplicaWriter implements AutoCloseable {
    private static final int REPLAY_BYTES = 256 << 10;

    /** On the runtime's clock, which counts only the waits between the attempts. */
    private static final long ID_CHECK_TIMEOUT_NANOS = 30_000_000_000L;

    private final InlineRuntime runtime;
    private final int ledger;
    private final CheckpointStore checkpoints;
    private final Accounts accounts;
    private final History history;
    private final IdIndex idIndex;
    private final LedgerEngine engine;
    private final Checkpointer checkpointer;
    private final long segmentBytes;
    private long syncedByteCount;

    /** objects has the segments and id files that generation omits. The writer only reads its stores. */
    public ReplicaWriter(InlineRuntime runtime, int ledger, Generation generation, @Nullable LedgerObjects objects) {
        this.runtime = runtime;
        this.ledger = ledger;
        segmentBytes = FixedSettings.of(runtime.getCluster().settings()).segmentBytes();
        HeapBudget.Share memory = new HeapBudget(runtime).getShare(ledger);
        LoadedCheckpoint loaded = LoadedCheckpoint.load(runtime, generation, false);
        CheckpointMetadata metadata = loaded.metadata();
        checkpoints = loaded.store();
        accounts = loaded.accounts();
        history = new History(
                runtime,
                generation.getDirectory(ReplicaPart.HISTORY),
                metadata == null ? 0 : metadata.historyPosition(),
                memory.getTotalBytes(),
                objects);
        idIndex = new IdIndex(
                runtime,
                ledger,
                generation.getDirectory(ReplicaPart.IDS),
                metadata == null ? null : metadata.idManifest(),
                memory.getIdBytes(),
                new HistoryIdRecords(history),
                new IdCheckQueues(runtime),
                objects);
        engine = new LedgerEngine(runtime, ledger, accounts, history, idIndex);
        if (metadata != null) {
            engine.getCheckpoints().restoreState(new ByteReader(metadata.engineState()));
        }
        checkpointer = new Checkpointer(runtime, engine, history, idIndex, checkpoints, metadata, Certifier.IMMEDIATE);
        while (getPosition() < history.getEndPosition()) {
            executeAndWait(history.readForReplay(getPosition(), REPLAY_BYTES), true);
        }
    }

    public long getPosition() {
        return engine.getCursor().position();
    }

    public long getSealedSegmentCount() {
        return history.getSealedCount();
    }

    /** Executes records, which end with a mark. Of those that are already executed it takes the outcomes, which a crash may have lost. */
    public void executeRecords(byte[] records) {
        var outcomes = new ResultStream();
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.length && record.position <= getPosition(); ) {
            offset = record.parse(records, offset);
            if (record.outcome != Outcome.UNDECIDED && engine.findUndecided(record.position) != null) {
                outcomes.addOutcome(record.position, record.outcome, 0, 0);
            }
        }
        applyOutcomes(outcomes);
        executeAndWait(records, false);
        // A migration can delete only sealed segments.
        if (history.getByteCount() - syncedByteCount > segmentBytes) {
            syncHistory();
            runtime.runUntil(history::isSealingComplete, this::doWork);
        }
    }

    /** Executes records, which end with a mark, and ignores their outcomes. Those that need another ledger stay undecided. */
    public void executeWithoutOutcomes(byte[] records) {
        engine.executeWithoutOutcomes(records, 0, records.length, false, false);
        waitForIds();
    }

    /**
     * Decides the executed operation at position by outcome, unless it is decided. All earlier ones must be. Returns false if this
     * ledger's own checks do not give outcome, which another ledger's then must.
     */
    public boolean decideOperation(long position, int outcome) {
        Decision decision = engine.findUndecided(position);
        if (decision == null) {
            return true;
        }
        boolean isOwnOutcome = Decision.toOutcome(decision.getFailure()) == outcome;
        var outcomes = new ResultStream();
        outcomes.addOutcome(position, outcome, 0, 0);
        applyOutcomes(outcomes);
        return isOwnOutcome;
    }

    /** Deletes the segments through archivedPosition if the history exceeds maxBytes. No writer can continue from the files then. */
    public void deleteSegments(long archivedPosition, long maxBytes) {
        if (history.getLocalByteCount() > maxBytes && history.getLocalPosition() < archivedPosition) {
            writeCheckpoint();
            OmittedSegments.deleteSegments(history, archivedPosition);
        }
    }

    /** Passes each later common position that isSelected accepts to listener, with the metadata of its common checkpoint. */
    public void addCommonPositionListener(LongPredicate isSelected, BiConsumer<Long, ByteString> listener) {
        engine.addBoundaryListener(
                CommonCheckpoints.getIntervalPositions(runtime.getCluster().settings()), position -> {
                    if (isSelected.test(position)) {
                        BigInteger issued = engine.getIssued();
                        engine.getReads()
                                .captureAccountHash(hash ->
                                        listener.accept(position, CommonCheckpoints.encodeMetadata(hash, issued)));
                    }
                });
    }

    /** Writes the summary file of the sealed segment that ends at lastPosition. */
    public void writeSummary(long lastPosition) {
        var isWritten = new AtomicBoolean();
        history.scan(
                runtime.createBackgroundQueue("summary"),
                scanner -> {
                    SegmentRange range = scanner.findSealedSegment(lastPosition);
                    try (HistorySummaryFile file = scanner.createSummary(ledger, range)) {
                        SegmentSummary.build(scanner, ledger, range, file);
                    }
                    return true;
                },
                isWritten::setPlain,
                failure -> {
                    throw failure;
                });
        runtime.runUntil(isWritten::getPlain, _ -> 0);
    }

    /** Loads an executed record into record, and returns that. */
    public HistoryRecord readRecord(long position, HistoryRecord record) {
        history.read(position, record);
        return record;
    }

    /** Returns whether the account has these values. The result is undefined while an undecided operation changes it. */
    public boolean hasAccount(long number, long balance, long overdraftLimit, int state) {
        AccountTable table = accounts.table;
        long slot = table.find(number);
        return slot >= 0
                && table.getBalance(slot) == balance
                && table.getOverdraftLimit(slot) == overdraftLimit
                && table.getState(slot) == state;
    }

    /** Makes everything so far durable, and seals the segments that are full and decided. */
    public void writeCheckpoint() {
        long completedCount = checkpointer.getCompletedCount();
        checkpointer.startCheckpoint();
        runtime.runUntil(
                () -> checkpointer.getCompletedCount() > completedCount,
                nowNanos -> Math.min(checkpointer.doWork(nowNanos), doWork(nowNanos)));
        runtime.runUntil(history::isSealingComplete, this::doWork);
        // A start reads the footer of each segment that the journal has as unsealed.
        syncHistory();
    }

    @Override
    public void close() {
        history.close();
        idIndex.close();
        checkpoints.close();
    }

    private void syncHistory() {
        var isSynced = new AtomicBoolean();
        history.sync(() -> isSynced.setPlain(true));
        runtime.runUntil(isSynced::getPlain, this::doWork);
        syncedByteCount = history.getByteCount();
    }

    private void applyOutcomes(ResultStream outcomes) {
        var encoded = new ByteWriter();
        outcomes.copyTo(encoded);
        engine.applyResults(new ByteReader(encoded.toByteArray()));
    }

    private void executeAndWait(byte[] records, boolean inHistory) {
        engine.executeRecords(records, 0, records.length, inHistory, 0, false);
        waitForIds();
    }

    private void waitForIds() {
        runtime.runUntil(() -> !idIndex.hasPendingChecks() && !idIndex.isBacklogged(), this::doWork);
    }

    private long doWork(long nowNanos) {
        idIndex.deliverChecks(engine.getIdCheckListener());
        if (idIndex.hasSlowChecks() && idIndex.getCheckDelayNanos(nowNanos) > ID_CHECK_TIMEOUT_NANOS) {
            throw new HistoryUnavailableException(
                    "an id check before position=" + getPosition() + " cannot read an earlier segment or id file");
        }
        long deadlineNanos = engine.doWork(nowNanos);
        engine.collectPublication(false).clear();
        deadlineNanos = Math.min(deadlineNanos, history.doWork(nowNanos, engine.getDecidedPosition()));
        return Math.min(deadlineNanos, idIndex.doWork(nowNanos));
    }
}
