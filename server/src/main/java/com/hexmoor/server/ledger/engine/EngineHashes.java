package com.hexmoor.server.ledger.engine;

import com.hexmoor.server.ledger.engine.plan.OutcomeRecorder;
import com.hexmoor.server.ledger.engine.state.AccountHash;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.DecidedAccounts;
import com.hexmoor.server.ledger.engine.state.StateHashes;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.EvictedOperations;
import com.hexmoor.server.scheduling.UndecidedHash;
import com.hexmoor.server.scheduling.Verdicts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hashes of a {@link LedgerEngine}'s state, which replicas compare. */
public final class EngineHashes {
    private final Accounts accounts;
    private final DependencyGraph graph;
    private final InputExecutor inputs;
    private final OutcomeRecorder recorder;
    private final IdIndex idIndex;
    private final CommonPositions commonPositions;

    private boolean isHashingAccounts;
    private ReplicaReport.@Nullable Hash accountHash;

    EngineHashes(
            Accounts accounts,
            DependencyGraph graph,
            InputExecutor inputs,
            OutcomeRecorder recorder,
            IdIndex idIndex,
            int ledger,
            int hashRangeBits) {
        this.accounts = accounts;
        this.graph = graph;
        this.inputs = inputs;
        this.recorder = recorder;
        this.idIndex = idIndex;
        commonPositions = new CommonPositions(ledger);
        long rangePositions = 1L << hashRangeBits;
        inputs.boundaries.addListener(rangePositions - 1, rangePositions, this::hashAccounts);
    }

    /** Returns the hashes that a relay can compare with other replicas'. */
    public List<ReplicaReport.Hash> collectHashes() {
        var hashes = new ArrayList<ReplicaReport.Hash>();
        hashes.add(recorder.outcomeHash.closeRanges(inputs.getDecidedPosition()));
        if (graph.getOldestUndecidedPosition() == 0) {
            hashes.add(new ReplicaReport.Hash(
                    inputs.getCursor().position(), ReplicaReport.Scope.OUTCOMES_AND_ACCOUNTS, getStateHash()));
        }
        if (accountHash != null) {
            hashes.add(accountHash);
        }
        return hashes;
    }

    public long getStateHash() {
        return accounts.getHash() + accounts.openHolds.getHash() + recorder.outcomeHash.getTotal() + getInputTerm();
    }

    /** Returns the {@link RecordDigest} that the history must have through the cursor. It covers only the input of undecided operations. */
    public long getHistoryDigest() {
        return inputs.unhashed.getTotalHash(inputs.getCursor()) + recorder.outcomeHash.getTotal();
    }

    /** Returns the sum of the hashes of the executed records that the sequencers' hash omits. */
    public long getUnhashedSum() {
        return inputs.unhashed.getSum();
    }

    /** Returns the position of the last record if the sequencers' hash covers none of them, and no restore has either. Otherwise 0. */
    public long getLastUnhashedPosition() {
        return inputs.getCursor().inputHash() == InputHash.INITIAL ? inputs.unhashed.getLastPosition() : 0;
    }

    /** Announces a record of the input that follows the cursor. Records must be announced in order. */
    public void announceRecord(long position, long timeMillis) {
        EvictedOperations evicted = accounts.queues.evicted;
        if (commonPositions.advanceTo(
                timeMillis, graph.getUndecidedCount() + (evicted == null ? 0 : evicted.getCount()))) {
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
        return new DecidedAccounts(inputs.getCursor().position(), accounts, graph);
    }

    /** Returns the {@link UndecidedHash} of the operations through lastPosition. */
    public long hashUndecided(long lastPosition) {
        graph.resolveDecidedChecks();
        return UndecidedHash.computeHash(graph, lastPosition) + hashEvicted(lastPosition);
    }

    /** Returns the evicted operations' part of {@link #hashUndecided}. */
    public long hashEvicted(long lastPosition) {
        return accounts.queues.evicted == null ? 0 : accounts.queues.evicted.computeHash(lastPosition);
    }

    /** Returns the verdicts of the undecided operations through lastPosition, except evicted ones. */
    public Verdicts captureVerdicts(long lastPosition) {
        graph.drain();
        return new Verdicts(graph, lastPosition);
    }

    /** An eviction drops the reads of the account hash in progress. */
    void abandonAccountHash() {
        isHashingAccounts = false;
    }

    private long getInputTerm() {
        return idIndex.getStateHash() + inputs.unhashed.getSum();
    }

    /** Skips the range that ends at lastPosition if the previous hash is still incomplete. */
    private void hashAccounts(long lastPosition) {
        if (!isHashingAccounts && accounts.queues.evicted == null) {
            isHashingAccounts = true;
            long idHash = idIndex.getStateHash();
            AccountHash.capture(accounts, graph, value -> {
                isHashingAccounts = false;
                accountHash = new ReplicaReport.Hash(lastPosition + 1, ReplicaReport.Scope.ACCOUNTS, value + idHash);
            });
        }
    }
}
