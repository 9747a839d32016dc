package com.hexmoor.server.sequencer.state;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link LedgerHashes} of the committed log. Each segment starts with them, so one retained segment suffices to
 * compute them anywhere in it. Methods are for the node thread.
 */
public final class LogHasher {
    /** Hashing a smaller batch takes less time than waking the background thread and being woken by it. */
    private static final int MIN_BACKGROUND_BYTES = 64 << 10;

    private static final int READ_STEP_BYTES = 1 << 20;
    private static final int MAX_CACHED_COUNT = 1024;
    private static final long[] NO_SUMS = {};

    /** A batch's log entry, with the hashes at its end. */
    public record HashedBatch(LogEntry entry, LedgerHashes hashes) {}

    private static final class PendingEntry {
        final LogEntry entry;
        /** Null while the background task runs. */
        long @Nullable [] sums;

        PendingEntry(LogEntry entry) {
            this.entry = entry;
        }
    }

    private final NodeRuntime runtime;
    private final SegmentLog log;
    private final BackgroundQueue queue;
    private final int minBackgroundBytes;
    private final long maxPendingBytes;
    private final int maxCachedCount;
    private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
    /** The hashes after the newest batches, by position. */
    private final TreeMap<Long, LedgerHashes> recentHashes = new TreeMap<>();
    /** The hashes at which reads of older batches have ended, by position. */
    private final TreeMap<Long, LedgerHashes> readHashes = new TreeMap<>();

    private LedgerHashes head = LedgerHashes.EMPTY;
    private long headIndex;
    private long appliedIndex;
    private long pendingBytes;
    private boolean isAppliedSegmentHashed;

    public LogHasher(NodeRuntime runtime, SegmentLog log) {
        this.runtime = runtime;
        this.log = log;
        queue = runtime.createBackgroundQueue("input-hash");
        minBackgroundBytes = Math.min(MIN_BACKGROUND_BYTES, log.getSegmentBytes() / 8);
        maxPendingBytes = runtime.getMemoryBytes() / 32;
        long bytesPerValue =
                128 + (long) Long.BYTES * runtime.getCluster().ledgers().size();
        maxCachedCount = Math.clamp(runtime.getMemoryBytes() / 512 / bytesPerValue, 16, MAX_CACHED_COUNT);
    }

    /** Returns the hashes after the newest hashed batch. */
    public LedgerHashes getHead() {
        return head;
    }

    /** Returns the index through which every entry is committed and hashed. */
    public long getHeadIndex() {
        return headIndex;
    }

    /** Must receive every committed entry, in order. */
    public void applyEntry(LogEntry entry) {
        appliedIndex = entry.getIndex();
        if (entry.getType() == LogEntry.SEGMENT_START) {
            isAppliedSegmentHashed = LedgerHashes.isPresent(entry.readPayload());
        }
        var pending = new PendingEntry(entry);
        pendingEntries.add(pending);
        pendingBytes += entry.getLength();
        if (!isAppliedSegmentHashed || entry.getType() != SequencerState.BATCH_ENTRY) {
            completeEntry(pending, NO_SUMS);
        } else if (entry.getLength() < minBackgroundBytes) {
            completeEntry(pending, sumRecords(entry));
        } else if (pendingBytes > maxPendingBytes) {
            completePendingEntries();
        } else {
            queue.compute(() -> sumRecords(entry), sums -> completeEntry(pending, sums));
        }
    }

    /** Brings the head to the last committed entry, without waiting for the background thread. */
    public void completePendingEntries() {
        while (!pendingEntries.isEmpty()) {
            completeEntry(pendingEntries.element(), sumRecords(pendingEntries.element().entry));
        }
    }

    /** Returns the hashes after the last entry, committed or not. Each sequencer needs them once for each segment. */
    public LedgerHashes computeAtLogEnd() {
        completePendingEntries();
        LedgerHashes hashes = head;
        boolean isHashed = isAppliedSegmentHashed;
        for (long index = appliedIndex + 1; index <= log.getLastIndex(); index++) {
            index = log.skipGap(index);
            LogEntry entry = log.getUnappliedEntry(index);
            if (entry.getType() == LogEntry.SEGMENT_START) {
                isHashed = LedgerHashes.isPresent(entry.readPayload());
                hashes = LedgerHashes.decode(entry.getPosition(), entry.readPayload());
            } else if (entry.getType() == SequencerState.BATCH_ENTRY) {
                hashes = addBatch(hashes, entry, isHashed);
            }
        }
        return hashes;
    }

    /** Returns whether a SEGMENT_START that follows the log's last entry has the hashes that this node computes. */
    public boolean acceptsStartEntry(LogEntry entry) {
        return !LedgerHashes.isPresent(entry.readPayload())
                || !LedgerHashes.decode(entry.getPosition(), entry.readPayload())
                        .contradicts(computeAtLogEnd());
    }

    /** Returns whether the first retained batch after position, which must exist, adds to the hashes. */
    public boolean isHashedAfter(long position) {
        return LedgerHashes.isPresent(getSegmentAfter(position).readStartState());
    }

    /** Returns the batches among entries with their hashes, or none if one of those is not in memory. */
    public List<HashedBatch> findRecentBatches(List<LogEntry> entries) {
        var batches = new ArrayList<HashedBatch>();
        for (LogEntry entry : entries) {
            if (entry.getType() == SequencerState.BATCH_ENTRY) {
                LedgerHashes hashes = recentHashes.get(entry.getPosition());
                if (hashes == null) {
                    return List.of();
                }
                batches.add(new HashedBatch(entry, hashes));
            }
        }
        return batches;
    }

    /** Reads hashed batches on readQueue, from the one that has the operation after position. It passes none if that is dropped or damaged. */
    public void readBatches(BackgroundQueue readQueue, long position, Consumer<List<HashedBatch>> onRead) {
        findHashes(readQueue, position, found -> {
            if (found.isEmpty() || getSegmentAfter(position).getStartPosition() > position) {
                onRead.accept(List.of());
            } else {
                readStep(readQueue, found.get(), onRead);
            }
        });
    }

    /**
     * Finds the hashes at the last batch end through position, which must precede the head. If the log has dropped the batch
     * after position, they are those at the start of the next segment. The result is empty if a read fails. onFound may run at once.
     */
    public void findHashes(BackgroundQueue readQueue, long position, Consumer<Optional<LedgerHashes>> onFound) {
        LedgerHashes known = findNearestKnown(position);
        if (known.getPosition() >= position) {
            onFound.accept(Optional.of(known));
            return;
        }
        readStep(readQueue, known, batches -> {
            if (batches.isEmpty()) {
                onFound.accept(Optional.empty());
            } else if (batches.getLast().hashes.getPosition() <= position) {
                findHashes(readQueue, position, onFound);
            } else {
                onFound.accept(Optional.of(batches.stream()
                        .map(HashedBatch::hashes)
                        .filter(hashes -> hashes.getPosition() <= position)
                        .reduce(known, (_, later) -> later)));
            }
        });
    }

    private LedgerHashes findNearestKnown(long position) {
        Segment segment = getSegmentAfter(position);
        return Stream.of(recentHashes, readHashes)
                .flatMap(cache -> Stream.ofNullable(cache.floorEntry(position)))
                .filter(cached -> cached.getKey() > segment.getStartPosition())
                .max(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .orElseGet(() -> LedgerHashes.decode(segment.getStartPosition(), segment.readStartState()));
    }

    private void readStep(BackgroundQueue readQueue, LedgerHashes start, Consumer<List<HashedBatch>> onRead) {
        boolean isHashed = isHashedAfter(start.getPosition());
        log.readAfterPosition(
                readQueue,
                start.getPosition(),
                headIndex,
                READ_STEP_BYTES,
                entries -> hashBatches(start, entries, isHashed),
                result -> {
                    List<HashedBatch> batches = result.orElse(List.of());
                    if (readHashes.size() >= maxCachedCount) {
                        readHashes.clear();
                    }
                    if (!batches.isEmpty()) {
                        readHashes.put(batches.getLast().hashes.getPosition(), batches.getLast().hashes);
                    }
                    onRead.accept(batches);
                });
    }

    private Segment getSegmentAfter(long position) {
        return Objects.requireNonNull(log.getSegments().floorEntry(log.findIndexAfter(position)))
                .getValue();
    }

    private void completeEntry(PendingEntry completed, long[] sums) {
        completed.sums = sums;
        for (PendingEntry next = pendingEntries.peek();
                next != null && next.sums != null;
                next = pendingEntries.peek()) {
            advanceHead(next.entry, next.sums);
            pendingEntries.remove();
        }
    }

    private void advanceHead(LogEntry entry, long[] sums) {
        pendingBytes -= entry.getLength();
        headIndex = entry.getIndex();
        if (entry.getType() == LogEntry.SEGMENT_START) {
            LedgerHashes committed = LedgerHashes.decode(entry.getPosition(), entry.readPayload());
            if (committed.contradicts(head)) {
                runtime.log(Level.ERROR, "input_hashes_differ", "position", entry.getPosition());
                recentHashes.clear();
                readHashes.clear();
            }
            head = committed;
        } else if (entry.getType() == SequencerState.BATCH_ENTRY) {
            head = head.addSums(entry.getPosition(), sums);
            recentHashes.put(entry.getPosition(), head);
            if (recentHashes.size() > maxCachedCount) {
                recentHashes.pollFirstEntry();
            }
        }
    }

    private static List<HashedBatch> hashBatches(LedgerHashes start, List<LogEntry> entries, boolean isHashed) {
        var batches = new ArrayList<HashedBatch>();
        LedgerHashes hashes = start;
        for (LogEntry entry : entries) {
            if (entry.getType() == SequencerState.BATCH_ENTRY) {
                hashes = addBatch(hashes, entry, isHashed);
                batches.add(new HashedBatch(entry, hashes));
            }
        }
        return batches;
    }

    private static LedgerHashes addBatch(LedgerHashes hashes, LogEntry entry, boolean isHashed) {
        return hashes.addSums(entry.getPosition(), isHashed ? sumRecords(entry) : NO_SUMS);
    }

    private static long[] sumRecords(LogEntry entry) {
        BatchEntry decoded = BatchEntry.decode(entry);
        return LedgerHashes.sumRecords(decoded.batch(), decoded.ledgers().length());
    }
}
