package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.plan.HistoryIdRecords;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.CheckpointMetadata;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Builds the files of a replica from history records, without a node. It continues from the files of an earlier writer. Methods block,
 * and throw {@link CorruptDataException} if the execution contradicts a record's outcome.
 */
public final class ReplicaWriter implements AutoCloseable {
    /** Alternates doWork, which returns a deadline, with the runtime's background tasks, at least once and until isDone holds. */
    public interface TaskRunner {
        void runUntil(BooleanSupplier isDone, LongUnaryOperator doWork);
    }

    private static final int REPLAY_BYTES = 256 << 10;

    private final TaskRunner runner;
    private final CheckpointStore checkpoints;
    private final Accounts accounts;
    private final History history;
    private final IdIndex idIndex;
    private final LedgerEngine engine;
    private final Checkpointer checkpointer;
    private boolean isSynced;

    public ReplicaWriter(NodeRuntime runtime, int ledger, Generation generation, TaskRunner runner) {
        this.runner = runner;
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
                null);
        idIndex = new IdIndex(
                runtime,
                ledger,
                generation.getDirectory(ReplicaPart.IDS),
                metadata == null ? null : metadata.idManifest(),
                memory.getIdBytes(),
                new HistoryIdRecords(history));
        engine = new LedgerEngine(runtime, ledger, accounts, history, idIndex);
        if (metadata != null) {
            engine.restoreState(new ByteReader(metadata.engineState()));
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
        var encoded = new ByteWriter();
        outcomes.copyTo(encoded);
        engine.applyResults(new ByteReader(encoded.toByteArray()));
        executeAndWait(records, false);
    }

    /** Reads an executed record. */
    public HistoryRecord readRecord(long position) {
        var record = new HistoryRecord();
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
        runner.runUntil(
                () -> checkpointer.getCompletedCount() > completedCount,
                nowNanos -> Math.min(checkpointer.doWork(nowNanos), doWork(nowNanos)));
        runner.runUntil(history::isSealingComplete, this::doWork);
        // A start reads the footer of each segment that the journal has as unsealed.
        isSynced = false;
        history.sync(() -> isSynced = true);
        runner.runUntil(() -> isSynced, this::doWork);
    }

    @Override
    public void close() {
        history.close();
        idIndex.close();
        checkpoints.close();
    }

    private void executeAndWait(byte[] records, boolean inHistory) {
        engine.executeRecords(records, 0, records.length, inHistory, 0, false);
        runner.runUntil(() -> !idIndex.hasPendingChecks() && !idIndex.isBacklogged(), this::doWork);
    }

    private long doWork(long nowNanos) {
        idIndex.deliverChecks(engine.getIdCheckListener());
        if (idIndex.hasSlowChecks()) {
            throw new HistoryUnavailableException(
                    "an id check before position=" + getPosition() + " cannot read an earlier segment");
        }
        long deadlineNanos = engine.doWork(nowNanos);
        engine.collectPublication(false).clear();
        deadlineNanos = Math.min(deadlineNanos, history.doWork(nowNanos, engine.getDecidedPosition()));
        return Math.min(deadlineNanos, idIndex.doWork(nowNanos));
    }
}
