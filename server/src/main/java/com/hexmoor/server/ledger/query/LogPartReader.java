package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link Query.Log} or {@link Query.Events} on a replica. A repeat's outcome is in its original's record, which can be anywhere in the
 * history. A first scan reads a few local originals, and lists the others. Those are read in parallel, in rounds of growing
 * size, until {@link #MAX_ROUNDS_NANOS}. A second scan then ends the part before the first repeat that is still unresolved.
 * Each scan ends the part at its {@link ScanDeadline}.
 */
final class LogPartReader {

    private static final int MAX_INLINE_ORIGINALS = 2048;
    private static final int TASKS_PER_ROUND = 16;
    private static final int MAX_BLOCKS_PER_TASK = 32;
    private static final long MAX_ROUNDS_NANOS = 500_000_000;

    /** A listed original takes about 100 bytes, so one part uses under 0.2% of the heap for them. */
    private static final int HEAP_BYTES_PER_ORIGINAL = 64 << 10;
    /** With fewer on a small heap, a log of old repeats would take a round trip to every ledger for almost each of them. */
    private static final int MIN_ORIGINAL_COUNT = 256;

    private final NodeRuntime runtime;
    private final ReplicaView view;
    private final QueryQueues queues;
    private final PendingQuery pending;
    private final PartSelection selection;
    private final long maxOriginalCount;
    private final Consumer<HistoryUnavailableException> onUnavailable;

    // A scan or the node thread uses these, never both at once.
    private final Map<Long, Integer> outcomesByOriginal = new HashMap<>();
    private final SequencedSet<Long> unreadOriginals = new LinkedHashSet<>();
    private long endPosition;

    private int runningTaskCount;

    LogPartReader(
            NodeRuntime runtime,
            ReplicaView view,
            QueryQueues queues,
            PendingQuery pending,
            PartSelection selection,
            Consumer<HistoryUnavailableException> onUnavailable) {
        this.runtime = runtime;
        this.view = view;
        this.queues = queues;
        this.pending = pending;
        this.selection = selection;
        this.onUnavailable = onUnavailable;
        endPosition = selection.toPosition();
        maxOriginalCount = Math.max(MIN_ORIGINAL_COUNT, runtime.getMemoryBytes() / HEAP_BYTES_PER_ORIGINAL);
    }

    void startReading() {
        startScan(true);
    }

    private void startScan(boolean isFirstScan) {
        view.getHistory()
                .scan(
                        pending.readsArchive ? queues.archiveQueues.chooseQueue() : choosePageQueue(),
                        scanner -> Optional.ofNullable(pending.isFinished() ? null : readPart(scanner, isFirstScan))
                                .map(part -> pending.encodeAnswer(() -> part)),
                        answer -> answer.ifPresentOrElse(pending::finish, () -> startRound(2 * TASKS_PER_ROUND)),
                        onUnavailable);
    }

    private BackgroundQueue choosePageQueue() {
        return pending.query instanceof Query.Events events && events.isFeed()
                ? queues.feedQueue
                : queues.choosePageQueue();
    }

    /** Returns null if the first scan leaves originals unread. */
    private @Nullable Reply readPart(HistoryScanner scanner, boolean isFirstScan) {
        var page = new RecordPage.Builder();
        var decoder = new RecordDecoder();
        HistoryRecord record = scanner.record;
        var deadline = new ScanDeadline(runtime, pending);
        long scannedCount = 0;
        boolean found = scanner.seekPosition(selection.fromPosition());
        for (; found && record.position <= endPosition; found = tryReadNext(scanner)) {
            if (++scannedCount >= selection.maxScannedCount() || (scanner.isAtBufferEnd() && deadline.isReached())) {
                endPosition = record.position;
            }
            if (!selection.filter().test(record)) {
                continue;
            }
            if (RecordDecoder.getDecidedOutcome(record) == Outcome.REPEAT && !resolveRepeat(scanner)) {
                if (!isFirstScan) {
                    return new Reply.Records(record.position - 1, List.of(), page.buildPage());
                }
                unreadOriginals.add(record.originalPosition);
                endPosition = unreadOriginals.size() >= maxOriginalCount ? record.position : endPosition;
            }
            if (!Outcome.isDuplicate(record.outcome)) {
                RecordDecoder.addRecord(record, page);
            } else if (selection.includesDuplicates()) {
                decoder.addDuplicate(record, page);
            }
            endPosition = page.getByteCount() >= selection.maxPartBytes() ? record.position : endPosition;
        }
        return isFirstScan && !unreadOriginals.isEmpty()
                ? null
                : new Reply.Records(endPosition, List.of(), page.buildPage());
    }

    /** Returns false at the part's end, which an unreadable segment also sets: only the query that starts there fails. */
    private boolean tryReadNext(HistoryScanner scanner) {
        long position = scanner.record.position;
        try {
            return position < endPosition && scanner.next();
        } catch (HistoryUnavailableException unreadable) {
            endPosition = position;
            return false;
        }
    }

    /** Sets the outcome of the scanner's current record, and returns false instead if its original is unread. */
    private boolean resolveRepeat(HistoryScanner scanner) {
        HistoryRecord record = scanner.record;
        if (record.originalPosition > scanner.getLocalPosition() && outcomesByOriginal.size() < MAX_INLINE_ORIGINALS) {
            outcomesByOriginal.computeIfAbsent(record.originalPosition, _ -> scanner.readOriginalOutcome());
        }
        Integer originalOutcome = outcomesByOriginal.get(record.originalPosition);
        if (originalOutcome != null) {
            record.outcome = originalOutcome;
            record.outcome = Outcome.resolveRepeat(RecordDecoder.getDecidedOutcome(record));
        }
        return originalOutcome != null;
    }

    /** Reads the next originals in the order of their repeats. Each task takes neighbors, which often share a block. */
    private void startRound(int originalCount) {
        if (pending.isFinished()) {
            return;
        }
        List<List<Long>> groups = unreadOriginals.stream()
                .limit(originalCount)
                .sorted()
                .gather(Gatherers.windowFixed(
                        Math.ceilDiv(Math.min(originalCount, unreadOriginals.size()), TASKS_PER_ROUND)))
                .toList();
        runningTaskCount = groups.size();
        for (List<Long> positions : groups) {
            view.getHistory()
                    .scanThrough(
                            positions.getLast(),
                            queues.recordQueues.chooseQueue(),
                            scanner -> readOutcomes(scanner, positions),
                            outcomes -> finishTask(outcomes, originalCount),
                            onUnavailable);
        }
    }

    private Map<Long, Integer> readOutcomes(HistoryScanner scanner, List<Long> ascendingPositions) {
        var outcomes = new HashMap<Long, Integer>();
        int blockCount = 0;
        for (long position : ascendingPositions) {
            int archivedOutcome = scanner.findArchivedOutcome(position);
            if (archivedOutcome != Outcome.UNDECIDED) {
                outcomes.put(position, archivedOutcome);
                continue;
            }
            blockCount += scanner.isInCurrentBlock(position) ? 0 : 1;
            if (blockCount > MAX_BLOCKS_PER_TASK || pending.isFinished()) {
                break;
            }
            outcomes.put(position, scanner.readRecord(position).outcome);
        }
        return outcomes;
    }

    private void finishTask(Map<Long, Integer> outcomes, int originalCount) {
        outcomesByOriginal.putAll(outcomes);
        unreadOriginals.removeAll(outcomes.keySet());
        if (--runningTaskCount > 0) {
            return;
        }
        if (unreadOriginals.isEmpty() || runtime.getNanoTime() - pending.receivedNanos >= MAX_ROUNDS_NANOS) {
            startScan(false);
        } else {
            startRound(Math.min(4 * originalCount, unreadOriginals.size()));
        }
    }
}
