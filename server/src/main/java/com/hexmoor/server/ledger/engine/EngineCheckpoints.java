package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.engine.plan.OutcomeRecorder;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.EvictedCopy;
import com.hexmoor.server.scheduling.GraphCodec;
import com.hexmoor.server.scheduling.StoredGraph;
import java.math.BigInteger;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link LedgerEngine}'s state for a checkpoint, and restores it. */
public final class EngineCheckpoints {
    private final Accounts accounts;
    private final DependencyGraph graph;
    private final InputExecutor inputs;
    private final OutcomeRecorder recorder;
    private final History history;
    private final EngineHashes hashes;

    EngineCheckpoints(
            Accounts accounts,
            DependencyGraph graph,
            InputExecutor inputs,
            OutcomeRecorder recorder,
            History history,
            EngineHashes hashes) {
        this.accounts = accounts;
        this.graph = graph;
        this.inputs = inputs;
        this.recorder = recorder;
        this.history = history;
        this.hashes = hashes;
    }

    /** Starts a snapshot of the account table, which {@link #encodeState} at the same cursor completes. */
    public AccountTable.Snapshot startCheckpointScan(boolean full, AccountVisitor visitor) {
        return accounts.table.startSnapshot(!full, true, visitor);
    }

    /** Returns whether a checkpoint can start now. */
    public boolean isSettled() {
        return accounts.queues.evicted == null || accounts.queues.evicted.isSettled();
    }

    /** Returns null without evicted operations. It requires {@link #isSettled}. */
    public @Nullable EvictedCopy startEvictedCopy() {
        return accounts.queues.evicted == null ? null : new EvictedCopy(accounts.queues.evicted);
    }

    /** Encodes the state that the account table, the id index and the evicted operations do not hold. */
    public void encodeState(ByteWriter out) {
        inputs.getCursor().encodeWithInputHash(out);
        out.writeSizedBytes(accounts.getIssued().toByteArray());
        recorder.outcomeHash.encode(out);
        GraphCodec.encode(graph, out);
        inputs.unhashed.encode(inputs.getCursor(), out);
        out.writeLong(computeCheckpointHash());
        accounts.openHolds.encode(out);
    }

    /** engineState must be the output of {@link #encodeState} for the present state. */
    public StoredGraph wrapStoredGraph(byte[] engineState) {
        return new StoredGraph(skipToGraph(new ByteReader(engineState)), graph);
    }

    /** Returns the positions of the undecided operations, except evicted ones, in the output of {@link #encodeState}. Any thread may call it. */
    public static LongHashSet decodeUndecidedPositions(ByteReader in) {
        return GraphCodec.decodePositions(skipToGraph(in));
    }

    public void restoreState(ByteReader in) {
        restoreState(in, true);
    }

    /**
     * Throws {@link CorruptDataException} unless the accounts and in have the hash that they had in {@link #encodeState}.
     *
     * @param usesStoredOutcomes false to compute the outcomes of the undecided operations as {@link LedgerEngine#executeWithoutOutcomes} does
     */
    public void restoreState(ByteReader in, boolean usesStoredOutcomes) {
        inputs.restoreCursor(LogCursor.decodeWithInputHash(in));
        accounts.restoreIssued(new BigInteger(in.readSizedBytes()));
        recorder.outcomeHash.decode(in);
        GraphCodec.decode(in, graph, account -> accounts.restoreQueue(account));
        inputs.unhashed.decode(inputs.getCursor(), in);
        long certifiedHash = in.readLong();
        accounts.openHolds.decode(in);
        if (certifiedHash != computeCheckpointHash()) {
            throw new CorruptDataException("the checkpoint at position="
                    + inputs.getCursor().position() + " does not have its certified state hash");
        }
        var record = new HistoryRecord();
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            int outcome = readStoredOutcome(decision.position, usesStoredOutcomes, record);
            if (outcome != Outcome.UNDECIDED) {
                graph.addOutcome(decision, outcome);
            }
        }
        graph.drain();
    }

    /** Returns the outcome that a restored operation takes from the history, or UNDECIDED. record is a buffer. */
    int readStoredOutcome(long position, boolean usesStoredOutcomes, HistoryRecord record) {
        // A replica with a full disk has deleted the record, and fetches the outcome from its peers.
        if (position <= history.getLocalPosition()) {
            return Outcome.UNDECIDED;
        }
        history.read(position, record);
        if (usesStoredOutcomes) {
            return record.outcome;
        }
        recorder.unverifiedOutcomes.addOutcome(position, record.outcome);
        return Outcome.UNDECIDED;
    }

    /** Returns the position of the hold that the resolution at position names, or 0 if the record is deleted and peers have its outcome. */
    long readHoldPosition(long position) {
        if (position <= history.getLocalPosition()) {
            return 0;
        }
        var record = new HistoryRecord();
        var resolution = new Operation();
        history.read(position, record);
        record.decodeOperation(resolution);
        return resolution.holdPosition;
    }

    private static ByteReader skipToGraph(ByteReader in) {
        LogCursor.decodeWithInputHash(in);
        in.readSizedBytes();
        new OutcomeHash(0).decode(in);
        return in;
    }

    /** A restore moves terms from the cursor's hash to the unhashed input, which must not change the result. */
    private long computeCheckpointHash() {
        return hashes.computeDecidedHash()
                - inputs.unhashed.getSum()
                + inputs.unhashed.getTotalHash(inputs.getCursor());
    }
}
