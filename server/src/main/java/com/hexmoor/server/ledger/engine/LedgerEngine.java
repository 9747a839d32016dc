package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.engine.plan.Decider;
import com.hexmoor.server.ledger.engine.plan.LedgerIdentity;
import com.hexmoor.server.ledger.engine.plan.OutcomeRecorder;
import com.hexmoor.server.ledger.engine.plan.PlanPipeline;
import com.hexmoor.server.ledger.engine.plan.PlanRunner;
import com.hexmoor.server.ledger.engine.plan.ResultApplier;
import com.hexmoor.server.ledger.engine.state.AccountCaptures;
import com.hexmoor.server.ledger.engine.state.AccountHash;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.DecidedAccounts;
import com.hexmoor.server.ledger.engine.state.OpenHolds;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.engine.state.StateHashes;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.BalanceObserver;
import com.hexmoor.server.scheduling.ChainPublisher;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.GraphCodec;
import com.hexmoor.server.scheduling.QueuePool;
import com.hexmoor.server.scheduling.Scheduling;
import com.hexmoor.server.scheduling.StoredGraph;
import com.hexmoor.server.scheduling.UndecidedHash;
import com.hexmoor.server.scheduling.Verdicts;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.LongHashSet;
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

    private final OutcomeRecorder recorder;
    private final ResultApplier applier;

    private final DependencyGraph graph;
    private final ChainPublisher publisher;
    private final AccountCaptures captures;
    private final WaitProbes probes;

    private final int ledger;
    private final History history;
    private final IdKeys idKeys;
    private final IdIndex idIndex;

    private final PlanRunner runner;
    private final InputExecutor inputs;
    private final CommonPositions commonPositions;

    private final NodeRuntime runtime;

    private boolean isHashingAccounts;
    private ReplicaReport.@Nullable Hash accountHash;
    private long nextTrimNanos;

    public LedgerEngine(NodeRuntime runtime, int ledger, Accounts accounts, History history, IdIndex idIndex) {
        Settings settings = runtime.getCluster().settings();
        this.ledger = ledger;
        this.accounts = accounts;
        commonPositions = new CommonPositions(ledger);
        this.history = history;
        this.idIndex = idIndex;
        idKeys = new IdKeys(idIndex.getHasher());
        int hashRangeBits = settings.get(SettingKeys.HASH_RANGE_BITS);
        long hashRangePositions = 1L << hashRangeBits;

        recorder = new OutcomeRecorder(ledger, history, accounts, new OutcomeHash(hashRangeBits));
        graph = new DependencyGraph(accounts.queues, recorder);
        captures = new AccountCaptures(accounts, graph);
        probes = new WaitProbes(ledger, accounts, graph);
        applier = new ResultApplier(graph, recorder);

        publisher = new ChainPublisher(graph);
        this.runtime = runtime;
        String ledgerCode = runtime.getCluster().ledgers().get(ledger);
        runner = new PlanRunner(
                accounts, graph, new Decider(graph, recorder, history), recorder, history, probes.predictors);
        var pipeline = new PlanPipeline(
                runner,
                idIndex,
                history,
                runtime.getWorkers(),
                new LedgerIdentity(ledger, ledgerCode, idKeys.hasher()),
                getParallelThreshold(settings),
                runtime.getMemoryBytes() / 128);
        inputs = new InputExecutor(runtime, history, graph, applier, runner, pipeline);
        inputs.boundaries.addListener(hashRangePositions - 1, hashRangePositions, this::hashAccounts);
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
        return graph.getUndecidedCount() == 0 ? getCursor().position() : graph.getOldestPosition() - 1;
    }

    /** Returns the time from which the oldest undecided operation, which must exist, is overdue. */
    public long getOldestRepairNanos() {
        return graph.getOldestRepairNanos();
    }

    /** Returns a position after which this ledger has no executed operation. */
    public long getLastOperationPosition() {
        return inputs.getLastOperationPosition();
    }

    public long getDecidedCount() {
        return recorder.getDecidedCount();
    }

    /** Returns the heap that all operations so far would take if they and their checks had to wait. */
    public long estimateTotalWaitingBytes() {
        return getDecidedCount() * DependencyGraph.OPERATION_BYTES
                + runner.getCheckCount() * (DependencyGraph.UNORDERED_LEG_BYTES + QueuePool.WAITING_ENTRY_BYTES);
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

    public boolean hasAccount(long number) {
        return accounts.table.find(number) >= 0;
    }

    /** Returns the receiver of completed id checks. Their effects spread in the next {@link #doWork}. */
    public IdCheckListener getIdCheckListener() {
        return applier;
    }

    /** Returns the number of queue entries that were published in chains. */
    public long getPublishedEntryCount() {
        return publisher.getLinkCount();
    }

    /** Returns the oldest undecided operation, or null. The caller must not change it. It takes the operation off the fast path. */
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
                    getCursor().position(), ReplicaReport.Scope.OUTCOMES_AND_ACCOUNTS, getStateHash()));
        }
        if (accountHash != null) {
            hashes.add(accountHash);
        }
        return hashes;
    }

    /** Returns the holds that are open after the decided operations. */
    public OpenHolds getOpenHolds() {
        return accounts.openHolds;
    }

    public WaitProbes getWaitProbes() {
        return probes;
    }

    public long getStateHash() {
        return accounts.getHash() + accounts.openHolds.getHash() + recorder.outcomeHash.getTotal() + getInputTerm();
    }

    /** Returns the {@link RecordDigest} that the history must have through the cursor. It covers only the input of undecided operations. */
    public long getHistoryDigest() {
        return inputs.unhashed.getTotalHash(getCursor()) + recorder.outcomeHash.getTotal();
    }

    /** Returns the sum of the hashes of the executed records that the sequencers' hash omits. */
    public long getUnhashedSum() {
        return inputs.unhashed.getSum();
    }

    /** Returns the position of the last record if the sequencers' hash covers none of them, and no restore has either. Otherwise 0. */
    public long getLastUnhashedPosition() {
        return getCursor().inputHash() == InputHash.INITIAL ? inputs.unhashed.getLastPosition() : 0;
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

    /** Announces a record of the input that follows the cursor. Records must be announced in order. */
    public void announceRecord(long position, long timeMillis) {
        if (commonPositions.advanceTo(timeMillis, graph)) {
            inputs.boundaries.addSingleListener(position - 1, () -> {
                var decided = new DecidedAccounts(position - 1, accounts, graph);
                recorder.stateHashes.captureHash(computeHash(decided), decided, graph);
            });
        }
    }

    /** Returns the hashes at the recent {@link CommonPositions} among the announced records. */
    public StateHashes getCommonHashes() {
        return recorder.stateHashes;
    }

    /** Returns the hash that {@link StateHashes} describes, at the cursor. */
    public long computeDecidedHash() {
        return computeHash(captureAccounts());
    }

    /** decided must be the present state. */
    public long computeHash(DecidedAccounts decided) {
        return StateHashes.computeHash(decided, accounts, recorder.outcomeHash, getInputTerm());
    }

    public DecidedAccounts captureAccounts() {
        return new DecidedAccounts(getCursor().position(), accounts, graph);
    }

    /** Returns the history, after extending what its readers see through the cursor. */
    public History markHistory() {
        markCursor();
        return history;
    }

    /** Returns the {@link UndecidedHash} of the operations through lastPosition. */
    public long hashUndecided(long lastPosition) {
        graph.resolveDecidedChecks();
        return UndecidedHash.computeHash(graph, lastPosition);
    }

    /** Returns the verdicts of the undecided operations through lastPosition. */
    public Verdicts captureVerdicts(long lastPosition) {
        graph.drain();
        return new Verdicts(graph, lastPosition);
    }

    /** engineState must be the output of {@link #encodeState} for the present state. */
    public StoredGraph wrapStoredGraph(byte[] engineState) {
        return new StoredGraph(skipToGraph(new ByteReader(engineState)), graph);
    }

    /** Applies other replicas' reads and outcomes. */
    public void applyResults(ByteReader results) {
        inputs.applyResults(results);
    }

    /** Makes the next publication repeat the reads and chains of all undecided operations. */
    public void restartPublication() {
        publisher.restart();
    }

    /** See {@link ChainPublisher#setMaxNewEntryBytes}. */
    public void setMaxNewChainBytes(LongSupplier maxBytes) {
        publisher.setMaxNewEntryBytes(maxBytes);
    }

    /** Returns the outcomes, reads and chain links that are new. The caller clears the stream once it has sent them. */
    public ResultStream collectPublication(boolean hasSubscribers) {
        publisher.publishReads(ledger, recorder.results);
        if (hasSubscribers && accounts.scheduling == Scheduling.DEFERRED) {
            publisher.publishChains(recorder.results);
        }
        return recorder.results;
    }

    /** Reports account as of the cursor, now or once the operations on it are decided. Returns the handle of a read that waits, or else 0. */
    public int observeAccount(long account, BalanceObserver observer, long itemId) {
        return accounts.observe(account, observer, itemId);
    }

    /** Reports the unanswered ones of the reads with handles to observer, with STATE_RETRY, and frees their queues. */
    public void cancelObservations(int[] handles, BalanceObserver observer) {
        for (int handle : handles) {
            accounts.queues.cancelRead(handle, observer);
        }
        graph.drain();
    }

    /** Returns the number of queues that hold only reads from {@link #observeAccount}. */
    public int getReadQueueCount() {
        return accounts.queues.getReadQueueCount();
    }

    public int countWaitingObservers(long account) {
        return accounts.countWaitingReads(account);
    }

    /** Visits every account as of the cursor, in steps of {@link #doWork}, and then passes that position to onCaptured. */
    public void captureAccounts(AccountVisitor visitor, LongConsumer onCaptured) {
        long position = getCursor().position();
        captures.captureAccounts(visitor, () -> onCaptured.accept(position));
    }

    /**
     * Like {@link #captureAccounts}, but omits the effects of the operations that are undecided now, and passes their ascending
     * positions to onCaptured. No account is missing, because an opening is undecided only if its account exists.
     */
    public void captureDecidedAccounts(AccountVisitor visitor, Consumer<long[]> onCaptured) {
        captures.captureDecidedAccounts(visitor, onCaptured);
    }

    /** Returns the balance of account without the effects of {@link #listUndecidedPositions}, or no value if it does not exist. */
    public OptionalLong readDecidedBalance(long account) {
        return captures.readDecidedBalance(account);
    }

    /** Returns them in ascending order. */
    public long[] listUndecidedPositions() {
        return graph.listUndecidedPositions();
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
        inputs.boundaries.addListener(
                (getCursor().position() / intervalPositions + 1) * intervalPositions, intervalPositions, onBoundary);
    }

    /** Starts a snapshot of the account table, which {@link #encodeState} at the same cursor completes. */
    public AccountTable.Snapshot startCheckpointScan(boolean full, AccountVisitor visitor) {
        return accounts.table.startSnapshot(!full, true, visitor);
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

    /** Encodes the state that the account table and the id index do not hold. */
    public void encodeState(ByteWriter out) {
        getCursor().encodeWithInputHash(out);
        out.writeSizedBytes(accounts.getIssued().toByteArray());
        recorder.outcomeHash.encode(out);
        GraphCodec.encode(graph, out);
        inputs.unhashed.encode(getCursor(), out);
        out.writeLong(computeCheckpointHash());
        accounts.openHolds.encode(out);
    }

    /** Returns the positions of the undecided operations in the output of {@link #encodeState}. Any thread may call it. */
    public static LongHashSet decodeUndecidedPositions(ByteReader in) {
        return GraphCodec.decodePositions(skipToGraph(in));
    }

    private static ByteReader skipToGraph(ByteReader in) {
        LogCursor.decodeWithInputHash(in);
        in.readSizedBytes();
        new OutcomeHash(0).decode(in);
        return in;
    }

    public void restoreState(ByteReader in) {
        restoreState(in, true);
    }

    /**
     * Throws {@link CorruptDataException} unless the accounts and in have the hash that they had in {@link #encodeState}.
     *
     * @param usesStoredOutcomes false to compute the outcomes of the undecided operations as {@link #executeWithoutOutcomes} does
     */
    public void restoreState(ByteReader in, boolean usesStoredOutcomes) {
        inputs.restoreCursor(LogCursor.decodeWithInputHash(in));
        accounts.restoreIssued(new BigInteger(in.readSizedBytes()));
        recorder.outcomeHash.decode(in);
        GraphCodec.decode(in, graph, account -> accounts.restoreQueue(account));
        inputs.unhashed.decode(getCursor(), in);
        long certifiedHash = in.readLong();
        accounts.openHolds.decode(in);
        if (certifiedHash != computeCheckpointHash()) {
            throw new CorruptDataException(
                    "the checkpoint at position=" + getCursor().position() + " does not have its certified state hash");
        }
        var record = new HistoryRecord();
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            history.read(decision.position, record);
            if (!usesStoredOutcomes) {
                recorder.unverifiedOutcomes.addOutcome(decision.position, record.outcome);
            } else if (record.outcome != Outcome.UNDECIDED) {
                graph.addOutcome(decision, record.outcome);
            }
        }
        graph.drain();
    }

    private long getInputTerm() {
        return idIndex.getStateHash() + inputs.unhashed.getSum();
    }

    /** A restore moves terms from the cursor's hash to the unhashed input, which must not change the result. */
    private long computeCheckpointHash() {
        return computeDecidedHash() - inputs.unhashed.getSum() + inputs.unhashed.getTotalHash(getCursor());
    }

    /** Skips the range that ends at lastPosition if the previous hash is still incomplete. */
    private void hashAccounts(long lastPosition) {
        if (!isHashingAccounts) {
            isHashingAccounts = true;
            long idHash = idIndex.getStateHash();
            AccountHash.capture(accounts, graph, value -> {
                isHashingAccounts = false;
                accountHash = new ReplicaReport.Hash(lastPosition + 1, ReplicaReport.Scope.ACCOUNTS, value + idHash);
            });
        }
    }
}
