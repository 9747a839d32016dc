package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.graph.ChainPublisher;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.GraphCodec;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.wire.LogCursor;
import java.math.BigInteger;
import java.util.function.IntFunction;

/** One ledger's deterministic state machine. Its input is slices, history records, and other ledgers' results. */
final class Executor {
    /** Estimates the operation count of a slice that is not yet parsed. */
    private static final int TYPICAL_ITEM_BYTES = 40;

    final Accounts accounts;
    final AccountHash accountHash;
    final Decider decider;
    final DependencyGraph graph;
    final ChainPublisher publisher;

    /** While positive, everything runs on the node thread. */
    int inlineHolds;

    private final int ledger;
    private final History history;
    private final IdKeys idKeys;
    private final PlanRunner runner;
    private final PlanPipeline pipeline;
    private final PlanInput input = new PlanInput();
    private final NodeRuntime runtime;
    private final WorkerSelector selector = new WorkerSelector();
    private final boolean selectsWorkers;
    private final int parallelThreshold;
    private final HistoryRecord record = new HistoryRecord();
    private LogCursor cursor = LogCursor.START;
    private long markedPosition;
    private long lastOperationPosition;
    private long nextHashPosition;

    Executor(NodeRuntime runtime, int ledger, Accounts accounts, History history, IdIndex idIndex) {
        Settings settings = runtime.getCluster().settings();
        this.ledger = ledger;
        this.accounts = accounts;
        this.history = history;
        idKeys = new IdKeys(runtime.getCluster().clusterId().getLeastSignificantBits());
        int hashRangeBits = settings.getInt("hash_range_bits", 20);
        accountHash = new AccountHash(accounts, hashRangeBits);
        nextHashPosition = accountHash.getNextRangeStart(cursor.position());
        decider = new Decider(history, accounts.getQueuePools(), new OutcomeHash(hashRangeBits));
        graph = decider.graph;
        publisher = new ChainPublisher(graph);
        this.runtime = runtime;
        String ledgerCode = runtime.getCluster().ledgers().get(ledger);
        IntFunction<Plan> createPlan =
                idShardCount -> new Plan(input, ledger, ledgerCode, idKeys, accounts.shards.length, idShardCount);
        runner = new PlanRunner(createPlan.apply(1), history, idIndex, accounts.shards, decider);
        parallelThreshold = settings.getInt("parallel_threshold", 1024);
        pipeline = new PlanPipeline(runner, idIndex, runtime.getWorkers(), createPlan, parallelThreshold);
        selectsWorkers = settings.getString("adaptive_workers", "on").equals("on");
    }

    /** Returns the end of the executed input; operations through it may still be undecided. */
    LogCursor getCursor() {
        return cursor;
    }

    long getDecidedPosition() {
        Decision oldest = graph.getOldest();
        return oldest == null ? cursor.position() : oldest.position - 1;
    }

    /** Returns a position after which this ledger has no executed operation. */
    long getLastOperationPosition() {
        return lastOperationPosition;
    }

    long getStateHash() {
        return accounts.getHash() + decider.outcomeHash.getTotal();
    }

    long findLocation(long principal, long idHigh, long idLow) {
        return runner.idChecker.findLocation(idKeys.hashKey(principal, idHigh, idLow), principal, idHigh, idLow);
    }

    /**
     * Executes the items of a slice that starts at the cursor, and applies the results that follow it. Those for earlier
     * slices are applied first, which narrows the bounds that this slice's checks see.
     */
    void executeSlice(ByteReader items, LogCursor end, ByteReader results) {
        long startPosition = cursor.position();
        startInput(items.getArray(), false);
        var parser = new SliceParser(items, startPosition, input, history);
        if (canUseWorkers()
                && selector.prefersWorkers()
                && items.getRemaining() / TYPICAL_ITEM_BYTES >= parallelThreshold) {
            // Neither job can be split, so they run side by side.
            runtime.getWorkers().runAll(2, task -> {
                if (task == 0) {
                    decider.addResults(results, 0, startPosition);
                } else {
                    parser.prefetchItems();
                    parser.parseBefore(nextHashPosition);
                }
            });
        } else {
            applyResults(results, 0, startPosition);
            parser.parseBefore(nextHashPosition);
        }
        while (parser.hasRemaining()) {
            hashAccountsIfDue(parser.getNextPosition());
            parser.parseBefore(nextHashPosition);
        }
        finishInput(end);
        if (decider.hasSkippedLaterResults()) {
            applyResults(results, startPosition, Long.MAX_VALUE);
        }
    }

    /**
     * Executes history records that start at or before the cursor and end with a mark.
     *
     * @param ownLocation the location of bytes[offset] if they come from this replica's history, or else -1
     */
    void executeRecords(byte[] bytes, int offset, int length, long ownLocation) {
        startInput(bytes, ownLocation >= 0);
        input.acquireLines();
        LogCursor end = cursor;
        for (int start = offset, next; start < offset + length; start = next) {
            next = record.parse(bytes, start);
            if (record.position <= cursor.position()) {
                continue;
            }
            if (record.isMark()) {
                end = record.getCursor();
            } else {
                hashAccountsIfDue(record.position);
                long location = input.inHistory ? ownLocation + start - offset : history.reserve(record.payloadLength);
                input.addOperation(
                        record.position,
                        record.timeMillis,
                        location,
                        record.outcome,
                        record.payloadOffset,
                        record.payloadLength);
            }
        }
        finishInput(end);
    }

    /** Applies other replicas' reads and outcomes. */
    void applyResults(ByteReader results) {
        applyResults(results, 0, Long.MAX_VALUE);
    }

    /** Completes the unpublished results with the new reads and, under deferred reads, the new chain links. */
    void collectPublication(boolean hasSubscribers) {
        publisher.publishReads(ledger, decider.results);
        if (hasSubscribers && accounts.scheduling == Scheduling.DEFERRED) {
            publisher.publishChains(decider.results);
        }
    }

    /** Records the cursor in the history, where input without operations has advanced it. */
    void markCursor() {
        if (markedPosition < cursor.position()) {
            history.appendMark(cursor);
            markedPosition = cursor.position();
        }
    }

    /** Encodes the state that the account tables and the id index do not hold. */
    void encodeState(ByteWriter out) {
        cursor.encode(out);
        out.writeSizedBytes(accounts.getIssued().toByteArray());
        decider.outcomeHash.encode(out);
        GraphCodec.encode(graph, out);
    }

    void restoreState(ByteReader in) {
        cursor = LogCursor.decode(in);
        markedPosition = cursor.position();
        lastOperationPosition = cursor.position();
        nextHashPosition = accountHash.getNextRangeStart(cursor.position());
        accounts.restoreIssued(new BigInteger(in.readSizedBytes()));
        decider.outcomeHash.decode(in);
        GraphCodec.decode(in, graph, account -> accounts.getShard(account).restoreQueue(account));
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            if (decision.originalPosition != 0) {
                decider.waitForOriginal(decision);
            } else {
                history.read(decision.location, record);
                graph.addOutcome(decision, record.outcome);
            }
        }
        graph.drain();
    }

    private void applyResults(ByteReader results, long afterPosition, long throughPosition) {
        try {
            decider.addResults(results, afterPosition, throughPosition);
        } finally {
            decider.storeOutcomes();
        }
        graph.drainOnWorkers(runtime.getWorkers(), getMinParallelEntryCount());
    }

    private boolean canUseWorkers() {
        return accounts.shards.length > 1 && inlineHolds == 0;
    }

    /** Resolving an entry is a small part of an operation's work, but it also needs only one pass. */
    private int getMinParallelEntryCount() {
        return canUseWorkers() && selector.prefersWorkers() ? Math.ceilDiv(parallelThreshold, 2) : Integer.MAX_VALUE;
    }

    private void startInput(byte[] bytes, boolean inHistory) {
        input.bytes = bytes;
        input.inHistory = inHistory;
        input.count = 0;
    }

    private void runLargeInput() {
        long startNanos = runtime.getNanoTime();
        if (selector.prefersWorkers()) {
            pipeline.runInput(getMinParallelEntryCount());
        } else {
            runner.runInput();
        }
        if (selectsWorkers) {
            selector.recordInput(input.count, runtime.getNanoTime() - startNanos);
        }
    }

    /** Replicas see different slice boundaries, so the input is split before the first operation of each hash range. */
    private void hashAccountsIfDue(long position) {
        if (position >= nextHashPosition) {
            runInput();
            graph.drain();
            accountHash.startCapture(position);
            nextHashPosition = accountHash.getNextRangeStart(position);
        }
    }

    private void runInput() {
        if (input.count > 0) {
            lastOperationPosition = input.positions[input.count - 1];
            if (canUseWorkers() && input.count >= parallelThreshold) {
                runLargeInput();
            } else {
                runner.runInput();
            }
            input.count = 0;
        } else {
            decider.completeResults();
        }
    }

    private void finishInput(LogCursor end) {
        runInput();
        cursor = end;
        if (input.inHistory) {
            markedPosition = end.position();
        } else if (lastOperationPosition > markedPosition) {
            markCursor();
        }
    }
}
