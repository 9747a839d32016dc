package com.hexmoor.server.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.config.Settings;
import com.hexmoor.server.engine.plan.Decider;
import com.hexmoor.server.engine.plan.OutcomeRecorder;
import com.hexmoor.server.engine.plan.Plan;
import com.hexmoor.server.engine.plan.PlanInput;
import com.hexmoor.server.engine.plan.PlanPipeline;
import com.hexmoor.server.engine.plan.PlanRunner;
import com.hexmoor.server.engine.plan.ResultApplier;
import com.hexmoor.server.engine.plan.SliceParser;
import com.hexmoor.server.engine.plan.WorkerSelector;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.engine.state.AccountCaptures;
import com.hexmoor.server.engine.state.AccountHash;
import com.hexmoor.server.engine.state.Accounts;
import com.hexmoor.server.engine.state.OutcomeHash;
import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.graph.ChainPublisher;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.GraphCodec;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.storage.AccountVisitor;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdCheckListener;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.storage.ids.IdKey;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ReplicaReport;
import com.hexmoor.server.wire.ResultStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One ledger's deterministic state machine, and the only interface to the packages below this one. Its input is slices,
 * history records, and other ledgers' results; its output is the publication, the history and snapshots. Call it on the
 * node thread, or on a worker while that thread waits for it. Visitors and observers may thus run on a worker too, and must
 * touch only their replica's state.
 */
public final class LedgerEngine {
    /** Estimates the operation count of a slice that is not yet parsed. */
    public static final int TYPICAL_ITEM_BYTES = 40;

    private static final long TRIM_INTERVAL_NANOS = 100_000_000;

    private final Accounts accounts;
    private final Boundaries boundaries = new Boundaries();
    private final OutcomeRecorder recorder;
    private final ResultApplier applier;

    private final DependencyGraph graph;
    private final ChainPublisher publisher;
    private final AccountCaptures captures;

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
    private boolean isHashingAccounts;
    private ReplicaReport.@Nullable Hash accountHash;
    private long nextTrimNanos;

    public LedgerEngine(NodeRuntime runtime, int ledger, Accounts accounts, History history, IdIndex idIndex) {
        Settings settings = runtime.getCluster().settings();
        this.ledger = ledger;
        this.accounts = accounts;
        captures = new AccountCaptures(accounts);
        this.history = history;
        idKeys = new IdKeys(runtime.getCluster().clusterId().getLeastSignificantBits());
        int hashRangeBits = settings.getInt("hash_range_bits", 20);
        long hashRangePositions = 1L << hashRangeBits;
        boundaries.addListener(hashRangePositions - 1, hashRangePositions, this::hashAccounts);
        recorder = new OutcomeRecorder(history, accounts, new OutcomeHash(hashRangeBits));
        graph = new DependencyGraph(accounts.queues, recorder);
        applier = new ResultApplier(graph, recorder, history);

        publisher = new ChainPublisher(graph);
        this.runtime = runtime;
        String ledgerCode = runtime.getCluster().ledgers().get(ledger);
        runner = new PlanRunner(accounts, graph, new Decider(graph, recorder, history), recorder, history);
        parallelThreshold = getParallelThreshold(settings);
        pipeline = new PlanPipeline(
                input,
                runner,
                idIndex,
                history,
                runtime.getWorkers(),
                () -> new Plan(input, ledger, ledgerCode, idKeys),
                parallelThreshold);
        selectsWorkers = settings.getString("adaptive_workers", "on").equals("on");
    }

    /** Returns the number of operations that are worth waking a worker. */
    public static int getParallelThreshold(Settings settings) {
        return settings.getInt("parallel_threshold", 512);
    }

    /** Returns the end of the executed input; operations through it may still be undecided. */
    public LogCursor getCursor() {
        return cursor;
    }

    public long getDecidedPosition() {
        Decision oldest = graph.getOldest();
        return oldest == null ? cursor.position() : oldest.position - 1;
    }

    /** Returns a position after which this ledger has no executed operation. */
    public long getLastOperationPosition() {
        return lastOperationPosition;
    }

    public long getDecidedCount() {
        return recorder.getDecidedCount();
    }

    public int getUndecidedCount() {
        return graph.getUndecidedCount();
    }

    /** Returns the heap that the undecided operations take. */
    public long estimateUndecidedBytes() {
        return graph.estimateBytes();
    }

    public long getAccountCount() {
        return accounts.getCount();
    }

    /** Returns the receiver of completed id checks. Their effects spread in the next {@link #doWork}. */
    public IdCheckListener getIdCheckListener() {
        return applier;
    }

    /** Returns the number of queue entries that were published in chains. */
    public long getPublishedEntryCount() {
        return publisher.getLinkCount();
    }

    /** Returns the oldest undecided operation, or null. The caller must not change it. */
    public @Nullable Decision getOldestUndecided() {
        return graph.getOldest();
    }

    public @Nullable Decision getNextUndecided(Decision decision) {
        return graph.getNewer(decision);
    }

    public @Nullable Decision findUndecided(long position) {
        return graph.findDecision(position);
    }

    /** Returns the sum of all opening balances. */
    public BigInteger getIssued() {
        return accounts.getIssued();
    }

    /** Returns the hashes that a relay can compare with other replicas'. */
    public List<ReplicaReport.Hash> collectHashes() {
        var hashes = new ArrayList<ReplicaReport.Hash>();
        hashes.add(recorder.outcomeHash.closeRanges(getDecidedPosition()));
        if (graph.getUndecidedCount() == 0) {
            hashes.add(new ReplicaReport.Hash(
                    cursor.position(), ReplicaReport.Scope.OUTCOMES_AND_ACCOUNTS, getStateHash()));
        }
        if (accountHash != null) {
            hashes.add(accountHash);
        }
        return hashes;
    }

    /** See {@link DependencyGraph#findSaturatedAccounts}. */
    public int findSaturatedAccounts(int maxUnsettledCount, List<Long> saturatedAccounts) {
        return graph.findSaturatedAccounts(maxUnsettledCount, saturatedAccounts);
    }

    public long getStateHash() {
        return accounts.getHash() + recorder.outcomeHash.getTotal();
    }

    public IdKey createIdKey(long principal, long idHigh, long idLow) {
        return new IdKey(idKeys.hashKey(principal, idHigh, idLow), principal, idHigh, idLow);
    }

    /** Returns whether input through end notifies a boundary listener, which needs the node thread. */
    public boolean crossesBoundary(LogCursor end) {
        return end.position() + 1 >= boundaries.getLimitPosition();
    }

    /**
     * Executes the items of a slice that starts at the cursor, and applies the results that follow it. Those for earlier
     * slices are applied first, which narrows the bounds that this slice's checks see.
     *
     * @param repairNanos the time from which the slice's undecided operations are overdue
     * @param mayUseWorkers false on a worker, which also requires that {@link #crossesBoundary} is false for end
     */
    public void executeSlice(
            ByteReader items, LogCursor end, ByteReader results, long repairNanos, boolean mayUseWorkers) {
        long startPosition = cursor.position();
        startInput(items.getArray(), false, repairNanos);
        var parser = new SliceParser(items, startPosition, input, history);
        Runnable applyEarlierResults = () -> {
            applier.addResults(results, 0, startPosition);
            graph.resolveDecidedChecks();
        };
        runInput(
                applyEarlierResults,
                () -> parser.parseBefore(boundaries.getLimitPosition()),
                mayUseWorkers ? items.getRemaining() / TYPICAL_ITEM_BYTES : 0);
        while (parser.hasRemaining()) {
            splitInputBefore(parser.getNextPosition());
            parser.parseBefore(boundaries.getLimitPosition());
        }
        finishInput(end);
        if (applier.hasSkippedLaterResults()) {
            applyResults(results, startPosition, Long.MAX_VALUE);
        }
    }

    /**
     * Executes history records that start at or before the cursor and end with a mark.
     *
     * @param inHistory whether they come from this replica's own history
     */
    public void executeRecords(byte[] bytes, int offset, int length, boolean inHistory, long repairNanos) {
        executeRecords(bytes, offset, length, inHistory, repairNanos, true);
    }

    /** See {@link #executeSlice} for mayUseWorkers. */
    public void executeRecords(
            byte[] bytes, int offset, int length, boolean inHistory, long repairNanos, boolean mayUseWorkers) {
        startInput(bytes, inHistory, repairNanos);
        LogCursor end = cursor;
        for (int start = offset, next; start < offset + length; start = next) {
            next = record.parse(bytes, start);
            if (record.position <= cursor.position()) {
                continue;
            }
            if (record.isMark()) {
                end = record.getCursor();
            } else {
                splitInputBefore(record.position);
                long slot = inHistory ? -1 : history.reserve(record.position, record.timeMillis, record.payloadLength);
                input.addOperation(
                        record.position,
                        record.timeMillis,
                        slot,
                        record.outcome,
                        record.payloadOffset,
                        record.payloadLength);
            }
        }
        runInput(() -> {}, () -> {}, mayUseWorkers ? input.count : 0);
        finishInput(end);
    }

    /** Applies other replicas' reads and outcomes. */
    public void applyResults(ByteReader results) {
        applyResults(results, 0, Long.MAX_VALUE);
    }

    /** Makes the next publication repeat the reads and chains of all undecided operations. */
    public void restartPublication() {
        publisher.restart();
    }

    /** Returns the outcomes, reads and chain links that are new. The caller clears the stream once it has sent them. */
    public ResultStream collectPublication(boolean hasSubscribers) {
        publisher.publishReads(ledger, recorder.results);
        if (hasSubscribers && accounts.scheduling == Scheduling.DEFERRED) {
            publisher.publishChains(recorder.results);
        }
        return recorder.results;
    }

    /** Reports account as of the cursor, now or once the operations on it are decided. */
    public void observeAccount(long account, BalanceObserver observer, long token) {
        accounts.observe(account, observer, token);
    }

    public int countWaitingObservers(long account) {
        return accounts.countWaitingReads(account);
    }

    /** Visits every account as of the cursor, in steps of {@link #doWork}, and then passes that position to onCaptured. */
    public void captureAccounts(AccountVisitor visitor, LongConsumer onCaptured) {
        long position = cursor.position();
        captures.captureAccounts(visitor, () -> onCaptured.accept(position));
    }

    /** Passes the hash of all accounts after the last executed operation to onCaptured, in a later {@link #doWork}. */
    public void captureAccountHash(LongConsumer onCaptured) {
        captures.captureHash(onCaptured);
    }

    /**
     * Has onBoundary called for each multiple of intervalPositions after the cursor, when exactly the operations through it
     * are executed. Of several multiples with no operation between them, some may be skipped but not the last. The listener may
     * start captures, but the cursor is then still at the start of the input.
     */
    public void addBoundaryListener(long intervalPositions, LongConsumer onBoundary) {
        boundaries.addListener(
                (cursor.position() / intervalPositions + 1) * intervalPositions, intervalPositions, onBoundary);
    }

    /** Starts a snapshot of the account table, which {@link #encodeState} at the same cursor completes. */
    public AccountTable.Snapshot startCheckpointScan(boolean full, AccountVisitor visitor) {
        return accounts.table.startSnapshot(!full, true, visitor);
    }

    /** Advances the work that needs no input, and returns a deadline. */
    public long doWork(long nowNanos) {
        long deadline = graph.rescanIfDue(nowNanos);
        graph.drain();
        if (nowNanos >= nextTrimNanos) {
            nextTrimNanos = nowNanos + TRIM_INTERVAL_NANOS;
            graph.trimSpare(runtime.getMemoryBytes()
                    / 64
                    / Math.max(1, runtime.getSelf().ledgers().size()));
        }
        return Math.min(deadline, captures.doWork(nowNanos));
    }

    /** Records the cursor in the history, where input without operations has advanced it. */
    public void markCursor() {
        if (markedPosition < cursor.position()) {
            history.appendMark(cursor);
            markedPosition = cursor.position();
        }
    }

    /** Encodes the state that the account table and the id index do not hold. */
    public void encodeState(ByteWriter out) {
        cursor.encode(out);
        out.writeSizedBytes(accounts.getIssued().toByteArray());
        recorder.outcomeHash.encode(out);
        GraphCodec.encode(graph, out);
    }

    public void restoreState(ByteReader in) {
        cursor = LogCursor.decode(in);
        markedPosition = cursor.position();
        lastOperationPosition = cursor.position();
        boundaries.skipThrough(cursor.position());
        accounts.restoreIssued(new BigInteger(in.readSizedBytes()));
        recorder.outcomeHash.decode(in);
        GraphCodec.decode(in, graph, account -> accounts.restoreQueue(account));
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            history.read(decision.position, record);
            if (record.outcome != Outcome.UNDECIDED) {
                graph.addOutcome(decision, record.outcome);
            }
        }
        graph.drain();
    }

    private void applyResults(ByteReader results, long afterPosition, long throughPosition) {
        applier.addResults(results, afterPosition, throughPosition);
        runner.completeResults();
    }

    private void startInput(byte[] bytes, boolean inHistory, long repairNanos) {
        input.repairNanos = repairNanos;
        input.bytes = bytes;
        input.inHistory = inHistory;
        input.count = 0;
    }

    /** Executes the input so far, and notifies the listeners, if a boundary lies before position. */
    private void splitInputBefore(long position) {
        if (position >= boundaries.getLimitPosition()) {
            runInput();
            boundaries.notifyThrough(position - 1);
        }
    }

    /** Skips the range that ends at lastPosition if the previous hash is still incomplete. */
    private void hashAccounts(long lastPosition) {
        if (!isHashingAccounts) {
            isHashingAccounts = true;
            AccountHash.capture(accounts, value -> {
                isHashingAccounts = false;
                accountHash = new ReplicaReport.Hash(lastPosition + 1, ReplicaReport.Scope.ACCOUNTS, value);
            });
        }
    }

    /** Executes the operations that are already in the input. */
    private void runInput() {
        if (input.count > 0) {
            runInput(() -> {}, () -> {}, input.count);
        }
    }

    /** parallelOperationCount estimates the input's size, and is 0 if workers must not be used. */
    private void runInput(Runnable applyResults, Runnable parseInput, int parallelOperationCount) {
        boolean isLarge = parallelOperationCount >= parallelThreshold
                && runtime.getWorkers().getWorkerCount() > 1;
        long startNanos = isLarge ? runtime.getNanoTime() : 0;
        pipeline.runInput(applyResults, parseInput, isLarge && selector.prefersWorkers());
        if (input.count > 0) {
            if (isLarge && selectsWorkers) {
                selector.recordInput(input.count, runtime.getNanoTime() - startNanos);
            }
            lastOperationPosition = input.positions[input.count - 1];
            input.count = 0;
        }
    }

    private void finishInput(LogCursor end) {
        splitInputBefore(end.position() + 1);
        runInput();
        cursor = end;
        if (input.inHistory) {
            markedPosition = end.position();
        } else if (lastOperationPosition > markedPosition) {
            markCursor();
        }
    }
}
