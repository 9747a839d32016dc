package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.engine.plan.Decider;
import com.hexmoor.server.ledger.engine.plan.LedgerIdentity;
import com.hexmoor.server.ledger.engine.plan.OutcomeRecorder;
import com.hexmoor.server.ledger.engine.plan.PlanPipeline;
import com.hexmoor.server.ledger.engine.plan.PlanRunner;
import com.hexmoor.server.ledger.engine.plan.ResultApplier;
import com.hexmoor.server.ledger.engine.state.AccountCaptures;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OpenHolds;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.ChainPublisher;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.EvictedOperations;
import com.hexmoor.server.scheduling.Scheduling;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One ledger's deterministic state machine, and the only interface to the packages below this one. Its input is slices,
 * history records, and other ledgers' results; its output is the publication and the history. Its hashes, checkpoints and reads each have an object of
 * their own. Call all of them on the
 * node thread, or on a worker while that thread waits for it. Visitors and observers may thus run on a worker too, and must
 * touch only their replica's state.
 */
public final class LedgerEngine {
    /** Estimates the operation count of a slice that is not yet parsed. */
    public static final int TYPICAL_ITEM_BYTES = 40;

    private static final long TRIM_INTERVAL_NANOS = 100_000_000;

    private final Accounts accounts;

    private final OutcomeRecorder recorder;
    private final ResultApplier applier;

    private final DependencyGraph graph;
    private final ChainPublisher publisher;
    private final AccountCaptures captures;
    private final WaitProbes probes;

    private final int ledger;
    private final History history;
    private final IdKeys idKeys;

    private final PlanRunner runner;
    private final InputExecutor inputs;
    private final EngineHashes hashes;
    private final EngineCheckpoints checkpoints;
    private final AccountReads reads;

    private final NodeRuntime runtime;

    private final List<Runnable> evictionListeners = new ArrayList<>();
    private long nextTrimNanos;

    public LedgerEngine(NodeRuntime runtime, int ledger, Accounts accounts, History history, IdIndex idIndex) {
        Settings settings = runtime.getCluster().settings();
        this.ledger = ledger;
        this.accounts = accounts;
        this.history = history;
        idKeys = new IdKeys(idIndex.getHasher());
        int hashRangeBits = settings.get(SettingKeys.HASH_RANGE_BITS);

        recorder = new OutcomeRecorder(ledger, history, accounts, new OutcomeHash(hashRangeBits));
        graph = new DependencyGraph(accounts.queues, recorder);
        captures = new AccountCaptures(accounts, graph);
        probes = new WaitProbes(ledger, accounts, graph);
        applier = new ResultApplier(graph, accounts.queues, recorder);

        publisher = new ChainPublisher(graph);
        this.runtime = runtime;
        String ledgerCode = runtime.getCluster().ledgers().get(ledger);
        runner = new PlanRunner(
                accounts, graph, new Decider(graph, recorder, history), recorder, history, probes.predictor);
        var pipeline = new PlanPipeline(
                runner,
                idIndex,
                history,
                runtime.getWorkers(),
                new LedgerIdentity(ledger, ledgerCode, idKeys.hasher()),
                getParallelThreshold(settings),
                runtime.getMemoryBytes() / 128);
        inputs = new InputExecutor(runtime, history, graph, applier, runner, pipeline);
        hashes = new EngineHashes(accounts, graph, inputs, recorder, idIndex, ledger, hashRangeBits);
        checkpoints = new EngineCheckpoints(accounts, graph, inputs, recorder, history, hashes);
        reads = new AccountReads(accounts, graph, inputs, captures);
    }

    public EngineHashes getHashes() {
        return hashes;
    }

    public EngineCheckpoints getCheckpoints() {
        return checkpoints;
    }

    public AccountReads getReads() {
        return reads;
    }

    /** Returns the number of operations that are worth waking a worker. */
    public static int getParallelThreshold(Settings settings) {
        return settings.get(SettingKeys.PARALLEL_THRESHOLD);
    }

    /** Returns the end of the executed input; operations through it may still be undecided. */
    public LogCursor getCursor() {
        return inputs.getCursor();
    }

    public long getDecidedPosition() {
        return inputs.getDecidedPosition();
    }

    /** Returns the time from which the oldest undecided operation, which must exist, is overdue. */
    public long getOldestRepairNanos() {
        return getOldestGraph().getOldestRepairNanos();
    }

    /** Returns the position of {@link #getOldestUndecided}, or 0. */
    public long getOldestResidentPosition() {
        return getOldestGraph().getOldestPosition();
    }

    /** Returns a position after which this ledger has no executed operation. */
    public long getLastOperationPosition() {
        return inputs.getLastOperationPosition();
    }

    public long getDecidedCount() {
        return recorder.getDecidedCount();
    }

    public int getUndecidedCount() {
        EvictedOperations evicted = accounts.queues.evicted;
        return Math.toIntExact(graph.getUndecidedCount() + (evicted == null ? 0 : evicted.getCount()));
    }

    /** Returns the number of undecided operations that {@link #findUndecided} finds. The others are on disk. */
    public int getResidentCount() {
        EvictedOperations evicted = accounts.queues.evicted;
        return graph.getUndecidedCount()
                + (evicted == null ? 0 : evicted.getWindow().getUndecidedCount());
    }

    /** Returns the number of undecided operations that have not been evicted. */
    public int getEvictableCount() {
        return graph.getUndecidedCount();
    }

    /** While this is true, the accounts must not be captured exactly. */
    public boolean hasEvicted() {
        return accounts.queues.evicted != null;
    }

    /**
     * Moves all undecided operations to files in directory, if the graph {@link DependencyGraph#isEvictable}, and returns whether it did. Exact captures in progress
     * end without their callbacks. It must be called between inputs, and blocks.
     */
    public boolean tryEvictUndecided(String directory, EvictedOperations.BatchLimits limits) {
        drainGraphs();
        if (graph.getUndecidedCount() == 0 || !graph.isEvictable()) {
            return false;
        }
        getOrCreateEvicted(directory).evictGraph(graph, limits);
        captures.abandonExactCaptures();
        hashes.abandonAccountHash();
        evictionListeners.forEach(Runnable::run);
        return true;
    }

    /** Adds an evicted batch of a checkpoint to the files in directory. All must precede {@link EngineCheckpoints#restoreState}, which describes usesStoredOutcomes. */
    public void restoreEvictedBatch(String directory, ByteReader batch, boolean usesStoredOutcomes) {
        var record = new HistoryRecord();
        getOrCreateEvicted(directory)
                .restoreBatch(batch, position -> checkpoints.readStoredOutcome(position, usesStoredOutcomes, record));
    }

    /** Returns the disk that an eviction takes beyond that of its own operations and accounts. */
    public long estimateEvictedGrowthBytes() {
        return accounts.queues.evicted == null ? 0 : accounts.queues.evicted.estimateGrowthBytes();
    }

    public void addEvictionListener(Runnable onEvicted) {
        evictionListeners.add(onEvicted);
    }

    /** Advances {@link EvictedOperations#doWork}, and returns a deadline. */
    public long advanceEvicted(long nowNanos, boolean mayWrite) {
        long deadline = accounts.queues.evicted == null
                ? Long.MAX_VALUE
                : accounts.queues.evicted.doWork(nowNanos, graph.getUndecidedCount(), mayWrite);
        drainGraphs();
        return deadline;
    }

    /** Deletes the files of the evicted operations. The engine must not be used afterwards. */
    public void close() {
        if (accounts.queues.evicted != null) {
            accounts.queues.evicted.close();
        }
    }

    public int getUndecidedAccountCount() {
        return accounts.getUndecidedCount();
    }

    /** Returns the heap that the undecided operations take. */
    public long estimateUndecidedBytes() {
        return graph.estimateBytes()
                + (accounts.queues.evicted == null ? 0 : accounts.queues.evicted.estimateHeapBytes());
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

    /** Returns the oldest undecided operation that is in memory, or null. The caller must not change it. It takes the operation off the fast path. */
    public @Nullable Decision getOldestUndecided() {
        return getOldestGraph().getOldest();
    }

    public @Nullable Decision getNextUndecided(Decision decision) {
        DependencyGraph oldest = getOldestGraph();
        if (oldest.equals(graph) || oldest.findDecision(decision.position) == null) {
            return graph.getNewer(decision);
        }
        Decision next = oldest.getNewer(decision);
        return next == null ? graph.getOldest() : next;
    }

    /** Finds only an operation that is in memory. */
    public @Nullable Decision findUndecided(long position) {
        Decision decision = graph.findDecision(position);
        return decision != null || accounts.queues.evicted == null
                ? decision
                : accounts.queues.evicted.getWindow().findDecision(position);
    }

    public boolean isUndecided(long position) {
        return graph.findDecision(position) != null
                || (accounts.queues.evicted != null && accounts.queues.evicted.isUndecided(position));
    }

    /** See {@link EvictedOperations#visitStoredDecisions}. */
    public void visitStoredDecisions(long[] ascendingPositions, Consumer<Decision> visitor) {
        if (accounts.queues.evicted != null) {
            accounts.queues.evicted.visitStoredDecisions(ascendingPositions, visitor);
        }
    }

    /** Returns the sum of all opening balances. */
    public BigInteger getIssued() {
        return accounts.getIssued();
    }

    /** Returns the holds that are open after the decided operations. */
    public OpenHolds getOpenHolds() {
        return accounts.openHolds;
    }

    public WaitProbes getWaitProbes() {
        return probes;
    }

    public IdKey createIdKey(long principal, long idHigh, long idLow) {
        return new IdKey(idKeys.hashKey(principal, idHigh, idLow), principal, idHigh, idLow);
    }

    /** Returns whether input through end notifies a boundary listener, which needs the node thread. */
    public boolean crossesBoundary(LogCursor end) {
        return inputs.crossesBoundary(end);
    }

    /**
     * Executes consecutive slices, the first of which starts at the cursor. A slice that crosses a boundary must come alone.
     *
     * @param mayUseWorkers false on a worker, where no slice may cross a boundary
     */
    public void executeSlices(List<SliceInput> slices, boolean mayUseWorkers) {
        inputs.executeSlices(slices, mayUseWorkers);
    }

    /**
     * Executes history records that start at or before the cursor and end with a mark.
     *
     * @param inHistory whether they come from this replica's own history
     * @param mayUseWorkers see {@link #executeSlices}
     */
    public void executeRecords(
            byte[] bytes, int offset, int length, boolean inHistory, long repairNanos, boolean mayUseWorkers) {
        inputs.executeRecords(bytes, offset, length, inHistory, repairNanos, mayUseWorkers, record -> record.outcome);
    }

    /** Like {@link #executeRecords}, but computes every outcome again. If inHistory, a stored one that differs counts as corruption. */
    public void executeWithoutOutcomes(byte[] bytes, int offset, int length, boolean inHistory, boolean mayUseWorkers) {
        inputs.executeRecords(bytes, offset, length, inHistory, 0, mayUseWorkers, record -> {
            if (inHistory) {
                recorder.unverifiedOutcomes.addOutcome(record.position, record.outcome);
            }
            return Outcome.UNDECIDED;
        });
    }

    /** Returns whether the history has an outcome before the cursor that this engine has yet to compute. */
    public boolean hasUnverifiedOutcomes() {
        return !recorder.unverifiedOutcomes.isEmpty();
    }

    /** Returns the history, after extending what its readers see through the cursor. */
    public History markHistory() {
        markCursor();
        return history;
    }

    /** Applies other replicas' reads and outcomes. */
    public void applyResults(ByteReader results) {
        inputs.applyResults(results);
        if (hasEvicted()) {
            drainGraphs();
        }
    }

    /** Makes the next publication repeat the reads and chains of all undecided operations. */
    public void restartPublication() {
        publisher.restart();
        if (accounts.queues.evicted != null) {
            accounts.queues.evicted.getWindowPublisher().restart();
        }
    }

    /** See {@link ChainPublisher#setMaxNewEntryBytes}. */
    public void setMaxNewChainBytes(LongSupplier maxBytes) {
        publisher.setMaxNewEntryBytes(maxBytes);
    }

    /** Returns the outcomes, reads and chain links that are new. The caller clears the stream once it has sent them. */
    public ResultStream collectPublication(boolean hasSubscribers) {
        if (accounts.queues.evicted != null) {
            publishGraph(accounts.queues.evicted.getWindowPublisher(), hasSubscribers);
        }
        publishGraph(publisher, hasSubscribers);
        return recorder.results;
    }

    private void publishGraph(ChainPublisher source, boolean hasSubscribers) {
        source.publishReads(ledger, recorder.results);
        if (hasSubscribers && accounts.scheduling == Scheduling.DEFERRED) {
            source.publishChains(recorder.results);
        }
    }

    /**
     * Has onBoundary called for each multiple of intervalPositions after the cursor, when exactly the operations through it
     * are executed. Of several multiples with no operation between them, some may be skipped but not the last. The listener may
     * start captures, but the cursor is then still at the start of the input.
     */
    public void addBoundaryListener(long intervalPositions, LongConsumer onBoundary) {
        inputs.boundaries.addListener(
                (getCursor().position() / intervalPositions + 1) * intervalPositions, intervalPositions, onBoundary);
    }

    /** Advances the work that needs no input, and returns a deadline. */
    public long doWork(long nowNanos) {
        long deadline = graph.rescanIfDue(nowNanos);
        graph.drain();
        probes.doWork(getCursor().position(), nowNanos);
        if (nowNanos >= nextTrimNanos) {
            nextTrimNanos = nowNanos + TRIM_INTERVAL_NANOS;
            long maxSpareBytes = runtime.getMemoryBytes()
                    / 128
                    / Math.max(1, runtime.getSelf().ledgers().size());
            graph.trimSpare(maxSpareBytes);
        }
        return Math.min(deadline, captures.doWork(nowNanos));
    }

    /** Records the cursor in the history, where input without operations has advanced it. */
    public void markCursor() {
        inputs.markCursor();
    }

    private EvictedOperations getOrCreateEvicted(String directory) {
        if (accounts.queues.evicted == null) {
            accounts.queues.evicted =
                    new EvictedOperations(runtime, directory, accounts, recorder, checkpoints::readHoldPosition);
        }
        return accounts.queues.evicted;
    }

    /** Returns the graph that has the oldest operation in memory. */
    private DependencyGraph getOldestGraph() {
        EvictedOperations evicted = accounts.queues.evicted;
        return evicted == null || evicted.getWindow().getUndecidedCount() == 0 ? graph : evicted.getWindow();
    }

    private void drainGraphs() {
        EvictedOperations evicted = accounts.queues.evicted;
        if (evicted != null) {
            evicted.drainWindow();
            if (evicted.getCount() == 0) {
                evicted.close();
                accounts.queues.evicted = null;
            }
        }
        graph.drain();
    }
}
