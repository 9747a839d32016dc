package com.hexmoor.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.PassSchedule.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The undecided operations that a replica has moved from its graph to disk, so that <b>waiting work never stops its input</b>. They precede all
 * operations in the graph. The account table omits their amounts, and a queue gets their bounds when it is created.
 *
 * <p>A <i>pass</i> loads the batches into the {@link EvictionWindow} in order, and stores what stays undecided again. An operation that can be decided
 * therefore waits for no stalled one, only for its turn. A stored check has the decided balance before it, which only the outcomes of earlier batches
 * change; the pass carries those forward.
 *
 * <p>The files do not outlive the replica: a checkpoint has an {@link EvictedCopy} of the batches. Methods block on them.
 */
public final class EvictedOperations {
    /** An operation's position and hash here, and later its outcome in the history's list of late ones. */
    private static final int OPERATION_BYTES = 28;

    /** The replica's accounts. */
    public interface Store extends TermsStore {
        /** Adds committedAmount to account, and passes the arguments to {@link AccountQueue#replaceEvicted} if it has a queue. */
        void updateEvicted(long account, EvictedSums sums, long committedAmount, long committedReservedChange);

        /** Returns whether the hold at holdPosition has committed with partHash for account, and no resolution has ended that part. */
        boolean isHoldOpen(long account, long holdPosition, long partHash);
    }

    /** The most heap and operations of one batch, unless it has only one operation. */
    public record BatchLimits(long byteCount, int operationCount) {}

    /** An account's record with the commits that the store has yet to get. */
    private static final class Change {
        final EvictedAccount record;
        long committedAmount;
        long committedReservedChange;
        /** The gain through the batch that is being stored, or 0. */
        long lowerBoundGain;

        private final Bounds previousTotal = new Bounds();

        Change(EvictedAccount record) {
            this.record = record;
            previousTotal.copyFrom(record.total.available);
        }
    }

    private record Waiter(long position, Runnable onDecided) {}

    private final Disk disk;
    private final String directory;
    private final Store store;
    private final LongUnaryOperator readHoldPosition;
    private final EvictedAccountFile accounts;
    private final EvictionWindow window;
    private final PassSchedule schedule = new PassSchedule();
    private final List<Waiter> waiters = new ArrayList<>();
    private final Map<Long, Change> changes = new LinkedHashMap<>();

    // The batches before and after the window.
    private final ArrayDeque<EvictedBatch> visitedBatches = new ArrayDeque<>();
    private final ArrayDeque<EvictedBatch> remainingBatches = new ArrayDeque<>();

    /** The batch in the window, as it was loaded. */
    private @Nullable EvictedBatch loadedBatch;

    /** Whether the current pass has found a change, which the later batches may not have yet. */
    private boolean hasPassChange;

    private long storedCount;
    private long fileCount;
    private long passNumber;

    /**
     * Deletes the files in directory. recorder gets the outcomes.
     *
     * @param readHoldPosition gives the hold that the resolution at a position names, or 0 if the history has deleted that record
     */
    public EvictedOperations(
            NodeRuntime runtime,
            String directory,
            Store store,
            DependencyGraph.Listener recorder,
            LongUnaryOperator readHoldPosition) {
        this.readHoldPosition = readHoldPosition;
        this.directory = directory;
        this.store = store;
        disk = runtime.getDisk();
        deleteFiles(disk, directory);
        accounts = new EvictedAccountFile(
                disk, directory + "/accounts", runtime.getRandom().nextLong());
        window = new EvictionWindow(
                Scheduling.readSetting(runtime.getCluster().settings()), store, recorder, this::decideLeg);
    }

    /** Returns the graph of the loaded operations. {@link #drainWindow} applies what is added to it. */
    public DependencyGraph getWindow() {
        return window.graph;
    }

    public ChainPublisher getWindowPublisher() {
        return window.publisher;
    }

    /** Returns the number of operations, the loaded ones included. */
    public long getCount() {
        return storedCount + window.graph.getUndecidedCount();
    }

    public long estimateHeapBytes() {
        return window.graph.estimateBytes() + storedCount * OPERATION_BYTES + accounts.estimateHeapBytes();
    }

    /** See {@link EvictedAccountFile#estimateGrowthBytes}. */
    public long estimateGrowthBytes() {
        return accounts.estimateGrowthBytes();
    }

    /** Returns whether the files have the present state of every operation, with absolute balances, and no resolution in the replica's graph waits for one. */
    public boolean isSettled() {
        return !hasPassChange && waiters.isEmpty() && computeHash(Long.MAX_VALUE) == computeStoredHash();
    }

    /** Returns the {@link UndecidedHash} of the operations through lastPosition. A stored one counts as it was at its last visit. */
    public long computeHash(long lastPosition) {
        return UndecidedHash.computeHash(window.graph, lastPosition)
                + streamBatches()
                        .mapToLong(batch -> batch.computeHashThrough(lastPosition))
                        .sum();
    }

    long computeStoredHash() {
        return streamAllBatches().mapToLong(batch -> batch.hash).sum();
    }

    /** There must be an operation. */
    public long getOldestPosition() {
        if (!visitedBatches.isEmpty()) {
            return visitedBatches.getFirst().positions[0];
        }
        return window.graph.getUndecidedCount() > 0
                ? window.graph.getOldestPosition()
                : remainingBatches.getFirst().positions[0];
    }

    /** Returns them in ascending order. */
    public LongStream streamPositions() {
        return Stream.of(
                        visitedBatches.stream().map(batch -> batch.positions),
                        Stream.of(window.graph.listUndecidedPositions()),
                        remainingBatches.stream().map(batch -> batch.positions))
                .flatMap(arrays -> arrays)
                .flatMapToLong(Arrays::stream);
    }

    public boolean isUndecided(long position) {
        return window.graph.findDecision(position) != null || isStored(position);
    }

    /** Runs onDecided once the operation at position has been decided and has had its effects, unless {@link #evictGraph} runs first. */
    public void awaitOutcome(long position, Runnable onDecided) {
        waiters.add(new Waiter(position, onDecided));
    }

    /** Returns whether the operation at position is on disk, and not in the window. */
    private boolean isStored(long position) {
        return streamBatches().anyMatch(batch -> batch.containsPosition(position));
    }

    /** Passes visitor a temporary copy of each of the operations at ascendingPositions that is on disk. */
    public void visitStoredDecisions(long[] ascendingPositions, Consumer<Decision> visitor) {
        streamBatches()
                .filter(batch -> Arrays.stream(ascendingPositions).anyMatch(batch::containsPosition))
                .forEach(batch -> GraphCodec.visitDecisions(batch.readContent(), decision -> {
                    if (Arrays.binarySearch(ascendingPositions, decision.position) >= 0) {
                        visitor.accept(decision);
                    }
                }));
    }

    /** Returns the decision that takes a result for position, or null. The result of a stored operation is fetched again in its window. */
    public @Nullable Decision findForResult(long position) {
        Decision decision = window.graph.findDecision(position);
        if (decision == null) {
            streamBatches()
                    .filter(batch -> batch.containsPosition(position))
                    .forEach(batch -> batch.urgency = Urgency.RESULT);
        }
        return decision;
    }

    /** Returns null if account has no evicted entry. */
    public @Nullable EvictedSums findSums(long account) {
        EvictedAccount record = accounts.findAccount(account, passNumber);
        return record == null || record.total.entryCount == 0 ? null : record.total;
    }

    /** Moves all operations of the replica's graph here. It must be drained, and {@link DependencyGraph#isEvictable}. Its waiting reads are dropped. */
    public void evictGraph(DependencyGraph graph, BatchLimits limits) {
        long[] positions = graph.listResidentPositions();
        long batchBytes = 0;
        int start = 0;
        for (int index = 0; index < positions.length; index++) {
            batchBytes += graph.estimateOperationBytes(positions[index]);
            if (batchBytes >= limits.byteCount
                    || index + 1 - start >= limits.operationCount
                    || index + 1 == positions.length) {
                remainingBatches.add(storeBatch(graph, Arrays.copyOfRange(positions, start, index + 1), false));

                // The graph's queues are about to be removed, so the store needs no update.
                storeAddedRecords();
                start = index + 1;
                batchBytes = 0;
            }
        }
        graph.removeAllOperations();
        waiters.clear();
    }

    /**
     * Appends a batch of a checkpoint, before the replica's graph is restored.
     *
     * @param readOutcome gives the outcome that the history has for a position, or UNDECIDED
     */
    public void restoreBatch(ByteReader in, LongToIntFunction readOutcome) {
        var content = new ByteWriter().writeBytes(in.getArray(), in.getOffset(), in.getRemaining());
        EvictedBatch batch = writeBatch(addLegs(content, false), content);
        storeAddedRecords();
        int[] outcomes = Arrays.stream(batch.positions).mapToInt(readOutcome).toArray();
        if (Arrays.stream(outcomes).anyMatch(outcome -> outcome != Outcome.UNDECIDED)) {
            batch.storedOutcomes = outcomes;
        }
        remainingBatches.add(batch);
    }

    /** Decides what the window's results allow. The caller must then drain the replica's graph. */
    public void drainWindow() {
        window.graph.drain();
        applyChanges();
        for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
            Waiter waiter = iterator.next();
            if (!isUndecided(waiter.position)) {
                iterator.remove();
                waiter.onDecided.run();
            }
        }
    }

    /** Advances the pass, and returns a deadline. The caller must then drain the replica's graph. graphCount is its number of operations. Nothing new is written unless mayWrite. */
    public long doWork(long nowNanos, int graphCount, boolean mayWrite) {
        long deadline = window.graph.rescanIfDue(nowNanos);
        drainWindow();
        int windowCount = window.graph.getUndecidedCount();
        schedule.recordWindowCount(windowCount, nowNanos);
        if (windowCount > 0 ? !mayWrite : storedCount == 0) {
            return deadline;
        }
        if (windowCount > 0) {
            boolean isFirst = visitedBatches.isEmpty();
            boolean hasDueBatch = isFirst && remainingBatches.stream().anyMatch(batch -> batch.urgency != Urgency.NONE);
            long endNanos = isFirst
                    ? schedule.computeFirstWindowEnd(graphCount, storedCount, hasDueBatch)
                    : schedule.computeWindowEnd(graphCount);
            if (nowNanos < endNanos) {
                return Math.min(deadline, endNanos);
            }
            if (isFirst) {
                schedule.startPass(storedCount, nowNanos);
                remainingBatches.forEach(batch -> batch.urgency = hasDueBatch ? batch.urgency : Urgency.POLL);
            }
            unloadWindow();
        }
        if (loadedBatch != null) {
            hasPassChange |= windowCount == 0 || visitedBatches.getLast().hash != loadedBatch.hash;
            loadedBatch.deleteFile();
        }
        loadWindow(nowNanos);
        // A rescan visits only the checks that the previous one found waiting, and the window may end before two are
        // due.
        window.graph.rescan();
        window.graph.rescan();
        drainWindow();
        return nowNanos;
    }

    /** Closes and deletes the files. */
    public void close() {
        accounts.close();
        deleteFiles(disk, directory);
    }

    public static void deleteFiles(Disk disk, String directory) {
        disk.list(directory).forEach(name -> disk.delete(directory + "/" + name));
    }

    private void unloadWindow() {
        visitedBatches.add(storeBatch(window.graph, window.graph.listResidentPositions(), true));
        visitedBatches.getLast().urgency = schedule.getRemainingUrgency();
        window.unloadGraph().forEach(leg -> decideLeg(leg, false));
        applyChanges();
    }

    private void loadWindow(long nowNanos) {
        if (remainingBatches.isEmpty()) {
            remainingBatches.addAll(visitedBatches);
            visitedBatches.clear();
            passNumber++;
            hasPassChange = false;
        }
        EvictedBatch batch = remainingBatches.remove();
        storedCount -= batch.positions.length;
        schedule.startWindow(visitedBatches.isEmpty(), batch.urgency, nowNanos);
        ByteReader content = batch.readContent();
        var trailer = new ByteReader().wrap(content.getArray(), content.getOffset(), content.getRemaining());
        EvictedBatch.visitLegs(trailer, (_, _, _) -> {});
        var precedingByAccount = new HashMap<Long, EvictedAccount>();
        while (trailer.hasRemaining()) {
            EvictedAccount preceding = precedingByAccount.computeIfAbsent(trailer.readVarint(), this::readAccount);
            preceding.committedAmount -= trailer.readSignedVarint();
            preceding.reservedIncrease -= trailer.readSignedVarint();
        }
        window.loadGraph(
                content,
                account -> precedingByAccount.containsKey(account)
                        ? requireNonNull(precedingByAccount.get(account))
                        : readAccount(account));
        loadedBatch = batch;
        settleLoadedResolutions();
        int[] outcomes = batch.storedOutcomes;
        for (int index = 0; outcomes != null && index < outcomes.length; index++) {
            if (outcomes[index] != Outcome.UNDECIDED) {
                window.graph.addOutcome(
                        requireNonNull(window.graph.findDecision(batch.positions[index])), outcomes[index]);
            }
        }
    }

    /** Settles the window's resolutions whose holds were decided in an earlier batch. No other batch is decided while this one is loaded. */
    private void settleLoadedResolutions() {
        for (QueueTracker tracker : window.graph.pool.trackers) {
            AccountQueue queue = tracker.queue;
            for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
                if (!entry.awaitsHold()) {
                    continue;
                }
                // A resolution that is certain to be rejected has no holdChange.
                long holdPosition = entry.holdChange != null
                        ? entry.holdChange.holdPosition()
                        : readHoldPosition.applyAsLong(entry.position);
                if (holdPosition != 0 && !isUndecided(holdPosition)) {
                    queue.settleResolution(entry.maximum, store.isHoldOpen(queue.account, holdPosition, entry.maximum));
                }
            }
        }
    }

    /** Leaves the records of the batch's accounts, and no others, in changes, which must be empty. */
    private EvictedBatch storeBatch(DependencyGraph graph, long[] positions, boolean isVisited) {
        var content = new ByteWriter();
        GraphCodec.encodeOperations(graph, positions, content);
        BatchHasher hasher = addLegs(content, isVisited);
        for (QueueTracker tracker : graph.pool.trackers) {
            Change change = changes.get(tracker.queue.account);
            if (change != null && tracker.hasCursor()) {
                change.lowerBoundGain = tracker.computeGainThrough(positions[positions.length - 1]);
            }
        }
        // A batch that the current pass has yet to visit names the part of the pass's changes that it already has.
        changes.forEach((account, change) -> {
            if (!isVisited && (change.record.committedAmount | change.record.reservedIncrease) != 0) {
                content.writeVarint(account)
                        .writeSignedVarint(change.record.committedAmount)
                        .writeSignedVarint(change.record.reservedIncrease);
            }
        });
        return writeBatch(hasher, content);
    }

    /** Adds the legs of an encoded graph to the records in changes, and hashes it. */
    private BatchHasher addLegs(ByteWriter content, boolean isVisited) {
        var hasher = new BatchHasher(new ByteReader().wrap(content.getArray(), 0, content.getLength()));
        EvictedBatch.visitLegs(
                new ByteReader().wrap(content.getArray(), 0, content.getLength()), (leg, entry, decidedBalance) -> {
                    EvictedAccount record = getChange(leg.account()).record;
                    hasher.addEntry(
                            leg.account(), entry, decidedBalance, (isVisited ? record.visited : record.total).reserved);
                    record.total.addLeg(leg);
                    if (isVisited) {
                        record.visited.addLeg(leg);
                        record.reservedIncrease += Math.min(0, leg.reservedChange());
                    }
                });
        return hasher;
    }

    private EvictedBatch writeBatch(BatchHasher hasher, ByteWriter content) {
        storedCount += hasher.positions.length;
        return new EvictedBatch(
                disk, directory + "/" + fileCount++ + ".batch", hasher.positions, hasher.hashTerms, content);
    }

    /** Writes the records in changes, after a batch was appended. */
    private void storeAddedRecords() {
        changes.forEach((account, change) -> {
            change.record.total.raiseGain(change.lowerBoundGain);
            accounts.putAccount(account, change.record, passNumber);
        });
        changes.clear();
    }

    private void decideLeg(EvictedSums.Leg leg, boolean committed) {
        Change change = getChange(leg.account());
        long amount = committed ? leg.amount() : 0;
        long reservedChange = committed ? leg.reservedChange() : 0;
        change.committedAmount += amount;
        change.committedReservedChange += reservedChange;
        change.record.total.removeLeg(leg);
        change.record.committedAmount += amount;
        change.record.reservedIncrease += reservedChange - Math.min(0, leg.reservedChange());
    }

    private void applyChanges() {
        changes.forEach((account, change) -> {
            EvictedAccount record = change.record;
            record.total.reduceGain(change.previousTotal, change.committedAmount);
            record.visited.raiseGain(change.lowerBoundGain);
            if (record.visited.entryCount == record.total.entryCount) {
                record.total.raiseGain(record.visited.lowerBoundGain);
            }
            accounts.putAccount(account, record, passNumber);
            store.updateEvicted(account, change.record.total, change.committedAmount, change.committedReservedChange);
        });
        changes.clear();
    }

    private Change getChange(long account) {
        return changes.computeIfAbsent(account, _ -> new Change(readAccount(account)));
    }

    private EvictedAccount readAccount(long account) {
        EvictedAccount record = accounts.findAccount(account, passNumber);
        return record == null ? new EvictedAccount() : record;
    }

    /** Returns the batches in order, with the window's as it was loaded. */
    Stream<EvictedBatch> streamAllBatches() {
        return Stream.concat(
                Stream.concat(visitedBatches.stream(), Stream.ofNullable(loadedBatch)), remainingBatches.stream());
    }

    private Stream<EvictedBatch> streamBatches() {
        return Stream.concat(visitedBatches.stream(), remainingBatches.stream());
    }
}
