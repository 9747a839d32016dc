package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.LedgerPlacement;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.query.QueryQueues;
import com.hexmoor.server.query.ReplicaQueries;
import com.hexmoor.server.query.ReplicaView;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.storage.AccountVisitor;
import com.hexmoor.server.storage.CheckpointStore;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryScrubber;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ReplicaReport;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One open replica of a ledger: its storage, its executor, and the duty cycle that moves input through them. */
final class Replica implements ReplicaView {
    private static final long SYNC_INTERVAL_NANOS = 1_000_000_000;
    private static final long BLOCKED_INTERVAL_NANOS = 5_000_000;

    /** The input to execute before publishing and returning to the event loop. */
    private static final int TURN_BYTES = 256 << 10;

    final Executor executor;
    final IdIndex idIndex;
    final Inbox inbox = new Inbox();
    final CatchUp catchUp;
    final OutcomeRepair repair;
    final Checkpointer checkpointer;
    final HistoryScrubber scrubber;
    final ReplicaQueries queries;

    private final NodeRuntime runtime;
    private final int ledger;
    private final CheckpointStore checkpoints;
    private final History history;
    private final BalanceReader balances;
    private final List<AccountCapture> captures = new ArrayList<>();
    private final int maxUndecidedCount;
    private final int maxUnsettledPerAccount;
    private final long maxUnwrittenBytes;

    /** The part of the history that remains to be replayed starts here; -1 afterwards. */
    private long replayLocation;

    private @Nullable ByteWriter spareReply;
    private long durablePosition;
    private boolean syncing;
    private long nextSyncNanos;
    private long nextCaptureNanos;

    /** Loads the last checkpoint; throws {@link CorruptDataException} if the files fail their checks. */
    Replica(NodeRuntime runtime, int ledger, ReplicaDirectory directory, PeerLinks peers, QueryQueues queryQueues) {
        this.runtime = runtime;
        this.ledger = ledger;
        long memoryBytes = (long) (runtime.getMemoryBytes() * estimateMemoryShare(runtime, ledger));
        maxUndecidedCount = runtime.getCluster().settings().getInt("max_undecided_operations", 250_000);
        maxUnsettledPerAccount = runtime.getCluster().settings().getInt("max_unsettled_per_account", 2048);
        maxUnwrittenBytes = Math.clamp(memoryBytes / 8, 16 << 20, 256 << 20);
        var accounts = new Accounts(runtime);
        checkpoints = new CheckpointStore(runtime, directory.getCheckpointDirectory());
        byte[] stored = checkpoints.load(accounts::restoreAccount);
        Checkpointer.Metadata metadata = stored == null ? null : Checkpointer.Metadata.decode(stored);
        for (AccountShard shard : accounts.shards) {
            shard.table.markCheckpointed();
        }
        replayLocation = metadata == null ? 0 : metadata.historyLocation();
        long idMemoryBytes = memoryBytes * runtime.getCluster().settings().getInt("id_memory_percent", 33) / 100;
        idIndex = new IdIndex(
                runtime, directory.getIdDirectory(), metadata == null ? null : metadata.idManifest(), idMemoryBytes);
        // An open file would keep its disk space after the rebuild has deleted it.
        try {
            history = new History(runtime, directory.getHistoryDirectory(), replayLocation);
        } catch (CorruptDataException exception) {
            idIndex.close();
            throw exception;
        }
        executor = new Executor(runtime, ledger, accounts, history, idIndex);
        try {
            if (metadata != null) {
                executor.restoreState(new ByteReader(metadata.executorState()));
            }
        } catch (CorruptDataException exception) {
            history.close();
            idIndex.close();
            throw exception;
        }
        List<NodeConfig> siblings = findSiblings(runtime, ledger);
        balances = new BalanceReader(ledger, executor, history, runtime.createBackgroundQueue("balance-undo"));
        catchUp = new CatchUp(runtime, ledger, inbox, peers, siblings);
        repair = new OutcomeRepair(runtime, ledger, executor, history, peers, siblings);
        checkpointer = new Checkpointer(runtime, executor, history, idIndex, checkpoints);
        scrubber = new HistoryScrubber(runtime, history);
        queries = new ReplicaQueries(runtime, this, queryQueues);
    }

    static List<NodeConfig> findSiblings(NodeRuntime runtime, int ledger) {
        return runtime.getCluster().findReplicas(ledger).stream()
                .filter(node -> node.index() != runtime.getSelf().index())
                .toList();
    }

    /** Returns whether the replica is still replaying its own history, and so takes no other input. */
    boolean isRecovering() {
        return replayLocation >= 0;
    }

    long getDurablePosition() {
        return durablePosition;
    }

    /** diskFull stops the input and the checkpoints, but not the answers. */
    long doWork(long nowNanos, boolean diskFull) {
        long deadline = executeInput(nowNanos, diskFull);
        deadline = Math.min(deadline, executor.graph.rescanIfDue(nowNanos));
        deadline = Math.min(deadline, queries.doWork(nowNanos));
        balances.doWork();
        deadline = Math.min(deadline, Math.min(advanceCaptures(nowNanos), repair.doWork(nowNanos)));
        if (!isRecovering() && !diskFull) {
            deadline = Math.min(deadline, Math.min(checkpointer.doWork(nowNanos), syncHistory(nowNanos)));
            deadline = Math.min(deadline, scrubber.doWork(nowNanos, getDecidedPosition()));
        }
        return Math.min(deadline, Math.min(history.doWork(nowNanos), idIndex.doWork(nowNanos)));
    }

    void onFetchHistory(Link link, long afterPosition) {
        int replyBytes = CatchUp.getReplyBytes(runtime);
        if (link.getQueuedBytes() > 8L * replyBytes + (1 << 20)) {
            return;
        }
        if (!isRecovering()) {
            executor.markCursor();
        }
        ByteWriter reply = spareReply == null ? new ByteWriter() : spareReply.clear();
        spareReply = null;
        reply.writeByte(MessageType.HISTORY).writeVarint(ledger).writeVarint(afterPosition);
        history.fetchAfter(afterPosition, replyBytes, reply, filled -> {
            link.send(filled);
            // Reuse keeps a sibling's catch-up from filling this heap with large garbage; its last reply is short.
            spareReply = filled.getLength() >= replyBytes / 4 ? filled : null;
        });
    }

    ReplicaReport createReport(boolean hasDiskSpace) {
        var saturatedAccounts = new ArrayList<Long>();
        int stalledCheckCount = executor.graph.findSaturatedAccounts(maxUnsettledPerAccount, saturatedAccounts);
        var hashes = new ArrayList<ReplicaReport.Hash>();
        hashes.add(executor.decider.outcomeHash.closeRanges(executor.getDecidedPosition()));
        if (executor.graph.getUndecidedCount() == 0) {
            hashes.add(new ReplicaReport.Hash(
                    getExecutedPosition(), ReplicaReport.Scope.OUTCOMES_AND_ACCOUNTS, executor.getStateHash()));
        }
        ReplicaReport.Hash accountHash = executor.accountHash.getCompleted();
        if (accountHash != null) {
            hashes.add(accountHash);
        }
        return new ReplicaReport(
                getExecutedPosition(),
                hasDiskSpace && !isRecovering(),
                stalledCheckCount >= maxUndecidedCount / 2,
                saturatedAccounts,
                hashes);
    }

    void close() {
        queries.close();
        history.close();
        idIndex.close();
        checkpoints.close();
    }

    @Override
    public int getLedger() {
        return ledger;
    }

    @Override
    public History getHistory() {
        return history;
    }

    @Override
    public long getExecutedPosition() {
        return executor.getCursor().position();
    }

    @Override
    public long getDecidedPosition() {
        return executor.getDecidedPosition();
    }

    @Override
    public long findLocation(long principal, long idHigh, long idLow) {
        return executor.findLocation(principal, idHigh, idLow);
    }

    @Override
    public void captureAccounts(AccountVisitor visitor, LongConsumer onCaptured) {
        captures.add(new AccountCapture(executor, visitor, onCaptured));
    }

    @Override
    public BigInteger getIssued() {
        return executor.accounts.getIssued();
    }

    /** Splits a node's memory half by its ledgers' expected loads and half evenly, in case that expectation is wrong. */
    private static double estimateMemoryShare(NodeRuntime runtime, int ledger) {
        List<Integer> hosted = runtime.getSelf().ledgers();
        int ledgerCount = runtime.getCluster().ledgers().size();
        double loadShare = LedgerPlacement.estimateShare(List.of(ledger), ledgerCount)
                / LedgerPlacement.estimateShare(hosted, ledgerCount);
        return (loadShare + 1.0 / hosted.size()) / 2;
    }

    private long executeInput(long nowNanos, boolean diskFull) {
        for (int executedBytes = 0; isRecovering() || !inbox.isEmpty(); ) {
            // The results that would lift the cap may wait behind slices.
            ByteReader earlyResults = isAboveCap() ? inbox.takeEarlyResults() : null;
            if (earlyResults != null) {
                executor.applyResults(earlyResults);
                continue;
            }
            // The cap on undecided operations cannot deadlock: every participant has executed the oldest one.
            if (diskFull || idIndex.isBacklogged() || history.getUnwrittenBytes() > maxUnwrittenBytes || isAboveCap()) {
                return nowNanos + BLOCKED_INTERVAL_NANOS;
            }
            if (executedBytes >= TURN_BYTES) {
                return nowNanos;
            }
            executedBytes += isRecovering() ? replayHistory() : executeItem(nowNanos);
        }
        return Long.MAX_VALUE;
    }

    private boolean isAboveCap() {
        return executor.graph.getUndecidedCount() > maxUndecidedCount;
    }

    private int replayHistory() {
        byte[] records = history.readForReplay(replayLocation, TURN_BYTES);
        executor.decider.repairNanos = 0;
        executor.executeRecords(records, 0, records.length, replayLocation);
        replayLocation = records.length == 0 ? -1 : replayLocation + records.length;
        inbox.setCursor(executor.getCursor());
        return records.length;
    }

    private int executeItem(long nowNanos) {
        Inbox.Item item = inbox.remove();
        switch (item) {
            case Inbox.SliceItem slice -> {
                executor.decider.repairNanos = slice.live() ? nowNanos + OutcomeRepair.DELAY_NANOS : 0;
                ByteReader results = inbox.pollResults();
                executor.executeSlice(slice.items(), slice.end(), results);
                return slice.getByteCount() + results.getRemaining();
            }
            case Inbox.HistoryItem records -> {
                executor.decider.repairNanos = nowNanos;
                executor.executeRecords(records.bytes(), records.offset(), records.getByteCount(), -1);
            }
            case Inbox.ResultsItem results -> executor.applyResults(results.results());
            case Inbox.BalancesItem reads -> balances.read(reads.request());
        }
        return item.getByteCount();
    }

    private long advanceCaptures(long nowNanos) {
        if (captures.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextCaptureNanos) {
            // A completion callback may start another capture.
            List.copyOf(captures).stream().filter(AccountCapture::advance).forEach(captures::remove);
            boolean scanning = captures.stream().anyMatch(AccountCapture::isScanning);
            nextCaptureNanos = nowNanos + (scanning ? TableScan.STEP_INTERVAL_NANOS : BLOCKED_INTERVAL_NANOS);
        }
        return nextCaptureNanos;
    }

    private long syncHistory(long nowNanos) {
        long position = getExecutedPosition();
        if (syncing || position == durablePosition) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextSyncNanos) {
            return nextSyncNanos;
        }
        syncing = true;
        nextSyncNanos = nowNanos + SYNC_INTERVAL_NANOS;
        executor.markCursor();
        history.sync(() -> {
            syncing = false;
            durablePosition = position;
        });
        return Long.MAX_VALUE;
    }
}
