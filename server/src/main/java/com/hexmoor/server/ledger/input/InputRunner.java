package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.SliceInput;
import com.hexmoor.server.ledger.engine.plan.SliceIdSearch;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.QueuePool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves a replica's input through its engine: first its own history, and then its inbox, as far as memory allows. */
public final class InputRunner {
    private static final long BLOCKED_INTERVAL_NANOS = 5_000_000;
    /** The input to execute before publishing and returning to the event loop. */
    private static final int TURN_BYTES = 256 << 10;

    private static final int MAX_JOINED_SLICES = 16;

    // The history that a node's busiest ledger, and the least that any ledger, executes in a turn.
    private static final int MAX_HISTORY_TURN_BYTES = 512 << 10;
    private static final int MIN_HISTORY_TURN_BYTES = 8 << 10;

    /** Every checkpoint, rescan and repair round takes time for each stalled check, whatever the heap. */
    private static final int MAX_STALLED_CHECKS = 125_000;

    /** A replica is stalled once its oldest undecided operation has been the same for this long. */
    private static final long STALL_NANOS = 200_000_000;

    /** Without progress for this long, a replica may be stalling, so it offers no allowance beyond its free heap until that is known. */
    private static final long SUSPECTED_STALL_NANOS = 25_000_000;

    private final LedgerEngine engine;
    private final Inbox inbox;
    private final History history;
    private final IdIndex idIndex;
    private final SliceIdSearch idSearch;
    private final BalanceReader balances;
    private final Evictor evictor;
    private final DiskSpaceCheck diskSpace;
    private final HistoryPrefetcher prefetcher;
    /** What a byte of history counts in a turn. It is larger for quieter ledgers, so that all advance at one rate. */
    private final double historyByteCost;

    private final long repairDelayNanos;
    private final int maxUndecidedCount;
    private final int maxUndecidedAccountCount;
    /** Slices that are joined pass no check of the memory limits between them. */
    private final long maxJoinedBytes;

    private final int maxUnsettledPerAccount;
    private final HeapBudget.Share memory;
    private boolean isReplayingOwnHistory = true;
    /** The input executed since the last {@link #doWork}. */
    private int turnBytes;

    private long decidedPosition;
    private long lastProgressNanos;
    private boolean isStallSuspected;

    private @Nullable CorruptDataException workerFailure;

    /** repairDelayNanos is how long an operation from a relay's feed may wait for that relay
     */
    public InputRunner(
            NodeRuntime runtime,
            int ledger,
            LedgerEngine engine,
            Inbox inbox,
            History history,
            IdIndex idIndex,
            HeapBudget.Share memory,
            OutcomeCheck storedOutcomeCheck,
            long repairDelayNanos,
            String evictionDirectory) {
        evictor = new Evictor(runtime, ledger, engine, memory, evictionDirectory);
        diskSpace = new DiskSpaceCheck(runtime, history);
        this.engine = engine;
        this.inbox = inbox;
        this.history = history;
        this.idIndex = idIndex;

        this.repairDelayNanos = repairDelayNanos;
        maxUndecidedCount = runtime.getCluster().settings().get(SettingKeys.MAX_UNDECIDED_OPERATIONS);
        maxUndecidedAccountCount = runtime.getCluster().settings().get(SettingKeys.MAX_UNDECIDED_ACCOUNTS);
        maxUnsettledPerAccount = runtime.getCluster().settings().get(SettingKeys.MAX_UNSETTLED_PER_ACCOUNT);
        this.memory = memory;
        engine.setMaxNewChainBytes(memory::getFreeGraphBytes);
        maxJoinedBytes = Math.min(TURN_BYTES, memory.getTotalBytes() / 1024);

        memory.setAccountCount(engine.getAccountCount());
        double historyTurnBytes = Math.max(
                MIN_HISTORY_TURN_BYTES,
                MAX_HISTORY_TURN_BYTES
                        * LedgerPlacement.estimateRelativeLoad(
                                ledger, runtime.getSelf().ledgers()));
        historyByteCost = TURN_BYTES / historyTurnBytes;
        // The limit on accounts is checked between items, so one item's openings must be a small part of the heap.
        long maxItemBytes = Math.clamp(memory.getTotalBytes() / 128, MIN_HISTORY_TURN_BYTES, TURN_BYTES);
        inbox.setHistoryItemBytes((int) Math.min(maxItemBytes, (long) historyTurnBytes));
        inbox.setRestoredPosition(runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION));
        inbox.setCursor(engine.getCursor());
        inbox.setBatchListener(engine.getHashes()::announceRecord);
        idSearch = new SliceIdSearch(idIndex, history);
        inbox.setSliceListener(idSearch::addSlice);
        prefetcher = new HistoryPrefetcher(history, inbox, storedOutcomeCheck, memory.getMaxInboxBytes());
        balances = new BalanceReader(ledger, engine, history, runtime.createBackgroundQueue("balance-undo"), memory);
    }

    /** Returns whether the replica is still replaying its own history, and so takes no other input. */
    public boolean isReplaying() {
        return isReplayingOwnHistory;
    }

    /** Returns a deadline. diskFull stops the input, but not the answers to earlier balance reads. */
    public long doWork(long nowNanos, boolean diskFull) {
        if (workerFailure != null) {
            throw workerFailure;
        }
        if (idIndex.deliverChecks(engine.getIdCheckListener()) > 0) {
            // The engine drains its results first, because their outcomes narrow the bounds that the next input sees.
            engine.doWork(nowNanos);
        }
        long deadline = Math.min(executeInput(nowNanos, diskFull), evictor.doWork(nowNanos, isAboveCap(), diskFull));
        deadline = Math.min(deadline, engine.doWork(nowNanos));
        balances.doWork();
        memory.setGraphBytes(estimateOperationBytes());
        if (engine.getUndecidedCount() == 0 || engine.getDecidedPosition() != decidedPosition) {
            decidedPosition = engine.getDecidedPosition();
            lastProgressNanos = nowNanos;
        }
        memory.setStalled(nowNanos - lastProgressNanos >= STALL_NANOS);
        isStallSuspected = !memory.isStalled() && nowNanos - lastProgressNanos >= SUSPECTED_STALL_NANOS;
        turnBytes = 0;
        return deadline;
    }

    /** Takes a relay's balance reads. They precede any waiting slice that they do not need, which would have to be undone. */
    public void addBalanceReads(BalanceReader.Request request) {
        balances.addRequest(request);
        if (inbox.peek() instanceof Inbox.SliceItem) {
            balances.startDueReads();
        }
    }

    public ReplicaReport createReport(boolean available) {
        var saturatedAccounts = new ArrayList<Long>();
        int stalledCheckCount = engine.getWaitProbes().findSaturatedAccounts(maxUnsettledPerAccount, saturatedAccounts);
        boolean saturated = memory.isSaturated()
                || engine.hasEvicted()
                || stalledCheckCount >= MAX_STALLED_CHECKS
                || (memory.isStalled() && getCountRatio() >= 0.5);
        memory.setAccountCount(engine.getAccountCount());
        return new ReplicaReport(
                engine.getCursor().position(),
                available,
                saturated,
                saturatedAccounts,
                engine.getHashes().collectHashes(),
                (int) (idIndex.getLocalCheckDelayNanos() / 1_000_000),
                idIndex.pollStatus(),
                engine.getAccountCount(),
                engine.getOpenHolds().createStatus(memory.getMaxHoldBytes()));
    }

    public HeapAllowance computeAllowance() {
        long byteCount =
                isStallSuspected && !memory.isSaturated() ? memory.getFreeGraphBytes() : memory.getAllowanceBytes();
        // Gateways charge each check at least an entry, and one check takes at most one account.
        double freeAccountCount = Math.max(
                maxUndecidedAccountCount * 0.6 - engine.getUndecidedAccountCount(), maxUndecidedAccountCount * 0.1);
        byteCount = Math.min(byteCount, (long) (freeAccountCount * QueuePool.ENTRY_BYTES));
        return new HeapAllowance(
                engine.getCursor().position(),
                balances.reserveQueueAllowance(byteCount),
                engine.getUndecidedCount() > 0);
    }

    /** Answers a PROBE_WAITS message, after its ledger. */
    public void onProbeWaits(Link link, ByteReader request, long nowNanos) {
        var reply = MessageType.WAITS.startMessage().writeVarint(request.readVarint());
        var waitingItems = new BitSet();
        var operation = new Operation();
        Predicate<Operation> mayWait = engine.getWaitProbes().startWaitProbe(nowNanos);
        while (request.hasRemaining()) {
            int itemIndex = request.readVarintAsInt();
            OperationCodec.decode(request.readSection(), operation);
            if (mayWait.test(operation)) {
                waitingItems.set(itemIndex);
            }
        }
        reply.writeSizedBytes(waitingItems.toByteArray());
        link.send(reply.writeSizedBytes(new byte[0]).writeBoolean(false));
    }

    /** Returns about how much input {@link #executeOnWorker} would execute. */
    long getReadyBytes() {
        return Math.min(
                inbox.getPayloadBytes(),
                inbox.peek() instanceof Inbox.HistoryItem ? (long) (TURN_BYTES / historyByteCost) : TURN_BYTES);
    }

    /** Does the part of this turn's execution that needs no node thread. {@link #doWork} must follow. */
    void executeOnWorker(long nowNanos) {
        try {
            while (turnBytes < TURN_BYTES
                    && canExecuteOnWorker(inbox.peek())
                    && !isBlocked()
                    && !awaitsIdSearch(nowNanos)) {
                turnBytes += executeItem(nowNanos, false);
            }
            memory.setGraphBytes(estimateOperationBytes());
        } catch (CorruptDataException failure) {
            workerFailure = failure;
        }
    }

    private boolean canExecuteOnWorker(Inbox.@Nullable Item item) {
        return switch (item) {
            case null -> false;
            case Inbox.HistoryItem records -> !records.outcomes().isPending() && !engine.crossesBoundary(records.end());
            case Inbox.SliceItem slice -> !engine.crossesBoundary(slice.end());
            case Inbox.ResultsItem _ -> true;
        };
    }

    /** The cap on undecided operations cannot deadlock: every participant has executed the oldest one. */
    private boolean isBlocked() {
        return idIndex.isBacklogged()
                || history.getUnwrittenBytes() > memory.getMaxUnwrittenBytes()
                || diskSpace.checkFull()
                || isAboveCap()
                || memory.checkAccountLimit(engine.getAccountCount());
    }

    private boolean awaitsIdSearch(long nowNanos) {
        return inbox.peek() instanceof Inbox.SliceItem slice
                && idSearch.delaysSlice(slice.end().position(), nowNanos);
    }

    private long executeInput(long nowNanos, boolean diskFull) {
        while (prepareInput()) {
            idSearch.startSearches(engine.getCursor().position());
            // Results free memory, and those that would lift the cap may wait behind slices.
            boolean blocked = diskFull || isBlocked() || inbox.isAwaitingVerdict();
            ByteReader earlyResults = blocked ? inbox.takeEarlyResults() : null;
            if (earlyResults != null) {
                engine.applyResults(earlyResults);
                continue;
            }
            if (blocked) {
                return nowNanos + BLOCKED_INTERVAL_NANOS;
            }
            if (awaitsIdSearch(nowNanos)) {
                return idSearch.getTimeoutNanos();
            }
            if (turnBytes >= TURN_BYTES) {
                return nowNanos;
            }
            turnBytes += executeItem(nowNanos, true);
        }
        return Long.MAX_VALUE;
    }

    /** Waiting balance reads have their own limit, and must not stop the input. */
    private long estimateOperationBytes() {
        return engine.estimateUndecidedBytes() - balances.estimateWaitingBytes();
    }

    private boolean isAboveCap() {
        return memory.checkGraphFull(estimateOperationBytes()) || getCountRatio() > 1;
    }

    /** Returns the undecided operations or their accounts, whichever are nearer to their limit, as a share of that limit. */
    private double getCountRatio() {
        return Math.max(
                (double) engine.getEvictableCount() / maxUndecidedCount,
                (double) engine.getUndecidedAccountCount() / maxUndecidedAccountCount);
    }

    /** Returns whether there is input to execute now. */
    private boolean prepareInput() {
        if (isReplayingOwnHistory) {
            prefetcher.readAhead();
            isReplayingOwnHistory = engine.getCursor().position() < history.getEndPosition();
        }
        return !inbox.isEmpty();
    }

    private int executeItem(long nowNanos, boolean mayUseWorkers) {
        Inbox.Item item = inbox.remove();
        diskSpace.addInput(isReplayingOwnHistory ? 0 : item.getByteCount());
        switch (item) {
            case Inbox.SliceItem slice -> {
                return executeSlices(slice, nowNanos, mayUseWorkers);
            }
            case Inbox.HistoryItem records
            when !records.outcomes().isAccepted() ->
                engine.executeWithoutOutcomes(
                        records.bytes(),
                        records.offset(),
                        records.getByteCount(),
                        isReplayingOwnHistory,
                        mayUseWorkers);
            case Inbox.HistoryItem records -> {
                engine.executeRecords(
                        records.bytes(),
                        records.offset(),
                        records.getByteCount(),
                        isReplayingOwnHistory,
                        isReplayingOwnHistory ? 0 : nowNanos,
                        mayUseWorkers);
            }
            case Inbox.ResultsItem results -> engine.applyResults(results.results());
        }
        return item instanceof Inbox.HistoryItem
                ? (int) Math.min(TURN_BYTES, item.getByteCount() * historyByteCost)
                : item.getByteCount();
    }

    /** Executes first with the slices that wait behind it, so that a backlog of small slices is worth the workers too. */
    private int executeSlices(Inbox.SliceItem first, long nowNanos, boolean mayUseWorkers) {
        long initialBytes = inbox.getPayloadBytes() + first.getByteCount();
        var slices = new ArrayList<>(List.of(takeSliceInput(first, nowNanos)));
        while (mayUseWorkers
                && slices.size() < MAX_JOINED_SLICES
                && inbox.peek() instanceof Inbox.SliceItem next
                && !engine.crossesBoundary(next.end())
                && !awaitsIdSearch(nowNanos)
                && initialBytes - inbox.getPayloadBytes() + next.getByteCount() <= maxJoinedBytes) {
            diskSpace.addInput(inbox.remove().getByteCount());
            slices.add(takeSliceInput(next, nowNanos));
        }
        engine.executeSlices(slices, mayUseWorkers);
        return (int) (initialBytes - inbox.getPayloadBytes());
    }

    /** Takes the results that follow slice from the inbox. */
    private SliceInput takeSliceInput(Inbox.SliceItem slice, long nowNanos) {
        ByteReader results = inbox.pollResults();
        var laterResults = new ArrayList<ByteReader>(0);
        while (inbox.peek() instanceof Inbox.ResultsItem) {
            laterResults.add(inbox.pollResults());
        }
        long repairNanos = slice.live() ? nowNanos + repairDelayNanos : 0;
        return new SliceInput(slice.items(), slice.end(), results, repairNanos, () -> {
            laterResults.forEach(engine::applyResults);
            balances.startDueReads();
        });
    }
}
