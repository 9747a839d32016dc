package com.hexmoor.server.ledger.history;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the hashes of the local sealed segments with the siblings' and the archive's, which finds a file that is wrong
 * although its checksums are valid. An outvoted file is no longer read, and the {@link SegmentRepair} replaces it. Copied
 * segments are compared at once, suspect ones until they are decided, and all in each pass of the scrub. The copied
 * prefix of the active segment is compared at once too, because a sibling may be lost before that segment is sealed.
 */
final class SegmentComparer {
    private static final long MAX_STEP_BYTES = 8 << 20;
    private static final int MAX_STEP_SEGMENTS = 32;
    private static final long MIN_RETRY_INTERVAL_NANOS = 250_000_000;
    private static final long MAX_RETRY_INTERVAL_NANOS = 16_000_000_000L;

    private final NodeRuntime runtime;
    private final String ledgerCode;
    private final History history;
    private final SegmentStore store;
    private final CopiedSegments copies;
    private final SegmentVoteExchange exchange;
    private final BackgroundQueue treeQueue;
    private final ScrubSchedule schedule;
    private final int stepSegmentCount;

    /** The segments that differ from a sibling's without a majority. */
    private final NavigableSet<Long> tiedNumbers = new TreeSet<>();

    private boolean isBusy;
    private boolean isReadingTree;
    private long lastSuspectNumber = -1;
    private long retryIntervalNanos = MIN_RETRY_INTERVAL_NANOS;
    private long nextRetryNanos;

    // The end position of the last compared prefix, and the backoff of its comparisons.
    private long lastPrefixPosition;
    private long prefixIntervalNanos;
    private long lastPrefixNanos;

    // A pass covers the segments in [passStartNumber, passEndNumber), and wraps around.
    private long passStartNumber;
    private long passEndNumber;
    private long nextNumber;
    private long remainingCount;

    SegmentComparer(
            NodeRuntime runtime,
            String ledgerCode,
            History history,
            CopiedSegments copies,
            SegmentVoteExchange exchange) {
        this.runtime = runtime;
        this.ledgerCode = ledgerCode;
        this.history = history;
        this.copies = copies;
        this.exchange = exchange;
        store = history.store;
        treeQueue = runtime.createBackgroundQueue("history-tree");
        schedule = new ScrubSchedule(runtime);
        stepSegmentCount = Math.clamp(MAX_STEP_BYTES / history.tail.segmentBytes, 1, MAX_STEP_SEGMENTS);
    }

    /** Returns whether a copied segment differs from a sibling's, whose disk may thus have the only correct file. */
    boolean hasTiedCopy() {
        return !tiedNumbers.isEmpty() && tiedNumbers.stream().anyMatch(copies::contains);
    }

    @Nullable
    String getProblem() {
        return tiedNumbers.isEmpty()
                ? null
                : "has %d sealed segments that differ from a sibling's without a majority; the first is file=%s"
                        .formatted(
                                tiedNumbers.size(),
                                HistoryFormat.getFileName(tiedNumbers.first(), HistoryFormat.SEGMENT_SUFFIX));
    }

    long doWork(long nowNanos) {
        copies.doWork();
        long deadline = exchange.doWork(nowNanos);
        if (isBusy) {
            return deadline;
        }
        // That sibling's vote may be the missing one, so the backoff restarts.
        lastPrefixPosition = exchange.pollNewSiblingPrefix() ? 0 : lastPrefixPosition;
        if (!copies.uncomparedNumbers.isEmpty()) {
            List<Long> numbers =
                    copies.uncomparedNumbers.stream().limit(stepSegmentCount).toList();
            compareSegments(numbers, () -> {
                numbers.forEach(copies.uncomparedNumbers::remove);
                scheduleRetry(true);
            });
        } else if (nowNanos >= getPrefixDeadlineNanos()) {
            comparePrefix();
        } else if (!store.suspectNumbers.isEmpty() && nowNanos >= nextRetryNanos) {
            compareSuspects();
        } else if (schedule.startStepIfDue(nowNanos)) {
            continuePass();
        }
        return isBusy
                ? Long.MAX_VALUE
                : Math.min(
                        Math.min(schedule.getDeadlineNanos(), getPrefixDeadlineNanos()),
                        store.suspectNumbers.isEmpty() ? Long.MAX_VALUE : nextRetryNanos);
    }

    /** Full segments are sealed first and compared as files, which also covers their indexes and footers. */
    private long getPrefixDeadlineNanos() {
        long endPosition = copies.getUnsealedEndPosition();
        if (endPosition == 0
                || !exchange.isDecidedThrough(endPosition)
                || store.sealed.segmentCount() < history.tail.getWritten().fullCount()) {
            return Long.MAX_VALUE;
        }
        return lastPrefixNanos + (endPosition == lastPrefixPosition ? prefixIntervalNanos : MIN_RETRY_INTERVAL_NANOS);
    }

    /** A prefix that differs stays copied, and is repaired after its segment is sealed. */
    private void comparePrefix() {
        long endPosition = copies.getUnsealedEndPosition();
        isBusy = true;
        exchange.collectPrefixVotes(store.sealed.lastPosition(), endPosition, tallies -> {
            for (SegmentTally tally : tallies) {
                Sha256 agreedHash = tally.findAgreedHash(null, false);
                if (agreedHash != null && agreedHash.equals(tally.own().hash())) {
                    copies.removeUnsealedSegments(endPosition);
                }
            }
            prefixIntervalNanos = computeRetryInterval(prefixIntervalNanos, endPosition != lastPrefixPosition);
            lastPrefixPosition = endPosition;
            lastPrefixNanos = runtime.getNanoTime();
            isBusy = false;
        });
    }

    private static long computeRetryInterval(long previousNanos, boolean hasProgressed) {
        return hasProgressed ? MIN_RETRY_INTERVAL_NANOS : Math.min(2 * previousNanos, MAX_RETRY_INTERVAL_NANOS);
    }

    /** The suspects take turns, so that none blocks the others. */
    private void compareSuspects() {
        lastSuspectNumber = store.suspectNumbers.higher(lastSuspectNumber) == null ? -1 : lastSuspectNumber;
        List<Long> numbers = store.suspectNumbers.tailSet(lastSuspectNumber, false).stream()
                .limit(stepSegmentCount)
                .toList();
        lastSuspectNumber = numbers.getLast();
        compareSegments(numbers, () -> scheduleRetry(!store.suspectNumbers.containsAll(numbers)));
    }

    private void scheduleRetry(boolean hasProgressed) {
        retryIntervalNanos = computeRetryInterval(retryIntervalNanos, hasProgressed);
        nextRetryNanos = runtime.getNanoTime() + retryIntervalNanos;
    }

    private void continuePass() {
        if (remainingCount == 0) {
            passStartNumber = store.deleted.segmentCount();
            passEndNumber = store.sealed.segmentCount();
            remainingCount = passEndNumber - passStartNumber;
            nextNumber = passStartNumber + runtime.getRandom().nextLong(Math.max(1, remainingCount));
        }
        long count = Math.min(Math.min(stepSegmentCount, remainingCount), passEndNumber - nextNumber);
        List<Long> numbers =
                LongStream.range(nextNumber, nextNumber + count).boxed().toList();
        remainingCount -= count;
        nextNumber = nextNumber + count == passEndNumber ? passStartNumber : nextNumber + count;
        // Each replica also reads its files for the passes of its siblings.
        long byteCount =
                count * history.tail.segmentBytes * (exchange.listSiblings().size() + 1);
        compareSegments(numbers, () -> schedule.finishStep(byteCount, remainingCount == 0));
    }

    private void compareSegments(List<Long> numbers, Runnable onCompared) {
        isBusy = true;
        exchange.collectVotes(numbers, tallies -> {
            // A copy that cannot be read now is compared after its repair.
            numbers.stream().filter(copies::contains).forEach(store.suspectNumbers::add);
            LedgerObjects archive = store.archive;
            Map<Boolean, List<SegmentTally>> talliesByNeed =
                    tallies.stream().collect(Collectors.partitioningBy(tally -> archive != null && tally.needsTree()));
            if (archive != null) {
                applyWithTree(talliesByNeed.getOrDefault(true, List.of()));
            }
            applyTallies(talliesByNeed.getOrDefault(false, List.of()), Map.of());
            isBusy = false;
            onCompared.run();
        });
    }

    /** The next step does not wait for the archive. A contradicted segment counts as tied meanwhile. */
    private void applyWithTree(List<SegmentTally> tallies) {
        tallies.stream().filter(SegmentTally::isContradicted).forEach(this::recordTie);
        if (tallies.isEmpty() || isReadingTree) {
            return;
        }
        isReadingTree = true;
        Consumer<Map<Long, Sha256>> onRead = committedHashes -> {
            isReadingTree = false;
            applyTallies(tallies, committedHashes);
        };
        history.tasks.compute(treeQueue, () -> readCommittedHashes(tallies), onRead, _ -> onRead.accept(Map.of()));
    }

    private Map<Long, Sha256> readCommittedHashes(List<SegmentTally> tallies) {
        var hashesByNumber = new HashMap<Long, Sha256>();
        for (SegmentTally tally : tallies) {
            long number = tally.own().number();
            ObjectRef ref = store.findObject(number, HistoryFormat.SEGMENT_SUFFIX);
            if (ref != null) {
                hashesByNumber.put(number, ref.hash());
            }
        }
        return hashesByNumber;
    }

    private void applyTallies(List<SegmentTally> tallies, Map<Long, Sha256> committedHashes) {
        int suspectCount = store.suspectNumbers.size();
        tallies.forEach(
                tally -> applyTally(tally, committedHashes.get(tally.own().number())));
        store.suspectNumbers.headSet(store.deleted.segmentCount()).clear();
        tiedNumbers.retainAll(store.suspectNumbers);
        if (store.suspectNumbers.size() < suspectCount) {
            scheduleRetry(true);
        }
    }

    private void recordTie(SegmentTally tally) {
        long number = tally.own().number();
        store.suspectNumbers.add(number);
        if (tiedNumbers.add(number)) {
            runtime.log(Level.WARNING, "segment_disputed", "ledger", ledgerCode, "segment", number);
        }
    }

    private void applyTally(SegmentTally tally, @Nullable Sha256 committedHash) {
        long number = tally.own().number();
        Sha256 agreedHash = tally.findAgreedHash(committedHash, number < store.archived.segmentCount());
        if (agreedHash == null) {
            if (tally.isContradicted()) {
                recordTie(tally);
            }
            return;
        }
        store.suspectNumbers.remove(number);
        if (agreedHash.equals(tally.own().hash())) {
            // A repair may have started since the file was read.
            if (tally.own().isCopied() && !store.damagedNumbers.contains(number)) {
                copies.removeSegment(number);
            }
        } else {
            runtime.log(Level.ERROR, "segment_outvoted", "ledger", ledgerCode, "segment", number);
            store.rejectSegment(number, agreedHash);
        }
    }
}
