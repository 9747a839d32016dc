package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one ledger replica with their outcomes, addressed by position; also its write-ahead log. A mark is a
 * log cursor through which every operation of the ledger has been appended.
 *
 * <p>Methods are for the node thread unless stated. Background readers share no mutable records with execution. No
 * callback runs after {@link #close()} or after corruption has been found.
 */
public final class History {
    private static final int PAGES_IN_MEMORY = 64;
    /** A stalled ledger seals nothing, so its checkpoints would read ever more. */
    private static final long MAX_DIGEST_SCAN_BYTES = 128 << 20;

    final HistoryTasks tasks = new HistoryTasks();
    final SegmentStore store;
    final HistoryTail tail;

    private final SegmentSealer sealer;
    private final BackgroundQueue readQueue;
    private final BackgroundQueue digestQueue;

    /** Separate, because a sibling whose fetch waits behind many lookups turns to the log, and then needs lookups too. */
    private final BackgroundQueue outcomeQueue;

    /** Separate, so that a slow archive delays no read of local records. */
    private final BackgroundQueue archiveQueue;

    /** Values of the archived prefix that end after retainedPosition, oldest first. */
    private final ArrayDeque<SegmentPrefix> retainedPrefixes = new ArrayDeque<>();

    private final RetainedOutcomes retainedOutcomes;
    private long retainedPosition;
    private SegmentPrefix deletable;
    private DigestScan lastDigestScan = DigestScan.EMPTY;

    /** The end of the segments that the {@link SegmentDeleter} may delete without further notice. */
    long announcedDeletionPosition;

    /** Opens a node's only history, without an archive. */
    public History(NodeRuntime runtime, String directory, long checkpointPosition) {
        this(runtime, directory, checkpointPosition, runtime.getMemoryBytes(), null);
    }

    /**
     * Restores the state of the last sync, reading a bounded amount.
     *
     * @param memoryBytes the replica's share of the heap
     * @throws CorruptDataException if that state ends before checkpointPosition
     */
    public History(
            NodeRuntime runtime,
            String directory,
            long checkpointPosition,
            long memoryBytes,
            @Nullable LedgerObjects archive) {
        long configuredPageBytes =
                runtime.getCluster().settings().getLong(SettingKeys.HISTORY_PAGE_BYTES, memoryBytes / 4096);
        int pageBytes = Math.clamp(configuredPageBytes, 4 << 10, 256 << 10);
        store = new SegmentStore(new HistoryDirectory(runtime.getDisk(), directory), archive, pageBytes);
        try {
            tail = new HistoryTail(runtime, store, tasks, (long) pageBytes * PAGES_IN_MEMORY, checkpointPosition);
        } catch (CorruptDataException exception) {
            store.close();
            throw exception;
        }
        sealer = new SegmentSealer(store, tail, tasks, runtime.createBackgroundQueue("history-seal"));
        readQueue = runtime.createBackgroundQueue("history-read");
        digestQueue = runtime.createBackgroundQueue("history-digest");
        outcomeQueue = runtime.createBackgroundQueue("history-outcomes");
        archiveQueue = runtime.createBackgroundQueue("history-archived");
        retainedOutcomes = new RetainedOutcomes(memoryBytes);
        deletable = store.deleted;
        retainedPrefixes.add(store.archived);
    }

    /** Makes a segment count as damaged once a reader finds an operation in it that does not name ledger. */
    public void requireLedger(int ledger) {
        store.ledger = ledger;
    }

    /** Returns the position of the last mark. */
    public long getEndPosition() {
        return tail.getMark().position();
    }

    public LogCursor getEndMark() {
        return tail.getMark();
    }

    /** Returns the end of the segments that no longer change. Later records are always in memory or on local disk. */
    public long getSealedPosition() {
        return store.sealed.lastPosition();
    }

    public long getSealedCount() {
        return store.sealed.segmentCount();
    }

    /** Returns whether every segment is sealed that was full, durable and decided at the last {@link #doWork}. */
    public boolean isSealingComplete() {
        return sealer.isComplete(tail.decidedPosition);
    }

    /** Returns the end of the segments that equal those of a committed tree. */
    public long getArchivedPosition() {
        return store.archived.lastPosition();
    }

    /** Returns the position after which all records are in memory or on local disk. Any thread may call it. */
    public long getLocalPosition() {
        return store.deleted.lastPosition();
    }

    /** Returns the position through which records are, or may soon be, only in the archive. */
    public long getDeletionPosition() {
        return Math.max(announcedDeletionPosition, getLocalPosition());
    }

    /** Sets the function that {@link HistoryScanner#findArchivedOutcome} calls. */
    public void setArchivedOutcomes(LongToIntFunction findOutcome) {
        store.archivedOutcomes = findOutcome;
    }

    /** Keeps the records after position on local disk and in snapshots. Until the first call, that is all of them. */
    public void retainAfter(long position) {
        retainedPosition = position;
    }

    /** Returns the segments that are archived and not retained. */
    SegmentPrefix getDeletable() {
        while (!retainedPrefixes.isEmpty() && retainedPrefixes.element().lastPosition() <= retainedPosition) {
            deletable = deletable.selectLonger(retainedPrefixes.remove());
        }
        return deletable;
    }

    public RetainedOutcomes getRetainedOutcomes() {
        return retainedOutcomes;
    }

    long getRetainedPosition() {
        return retainedPosition;
    }

    /** Makes prefix deletable, unless it is retained or no longer archived. */
    void extendDeletable(SegmentPrefix prefix) {
        if (prefix.lastPosition() <= retainedPosition && prefix.segmentCount() <= store.archived.segmentCount()) {
            deletable = deletable.selectLonger(prefix);
        }
    }

    void setArchived(SegmentPrefix archived) {
        store.archived = archived;
        retainedPrefixes.add(archived);
        tail.markDirty();
    }

    public long getLocalByteCount() {
        return getByteCount() - store.deleted.byteCount();
    }

    /** Returns the size of all segments. */
    public long getByteCount() {
        SegmentWriter.Progress written = tail.getWritten();
        long unsealedCount = written.fullCount() - store.sealed.segmentCount();
        return store.sealed.byteCount() + unsealedCount * tail.segmentBytes + written.activeBytes();
    }

    /**
     * Appends an undecided record, and returns its slot, which is valid until the next mark. The payload must be written
     * by then. Any one thread may call it while no other uses the history.
     */
    public long reserve(long position, long timeMillis, int payloadLength) {
        return tail.reserve(position, timeMillis, payloadLength);
    }

    /** Like {@link #reserve} for the first count elements, whose positions ascend. */
    public void reserveAll(long[] positions, long[] timesMillis, int[] payloadLengths, int count, long[] slots) {
        for (int start = 0; start < count; ) {
            slots[start] = tail.reserve(positions[start], timesMillis[start], payloadLengths[start]);
            start = tail.fillLastBlock(positions, timesMillis, payloadLengths, start + 1, count, slots);
        }
    }

    /** Copies the payload of a reserved record. Workers may call it. */
    public void write(long slot, byte[] payload, int offset) {
        tail.blocks.writePayload(slot, payload, offset);
    }

    /** Sets the outcome of a reserved record. Workers may call it. */
    public void setOutcome(long slot, int outcome) {
        tail.blocks.initializeOutcome(slot, outcome);
    }

    /** Sets the outcomes of reserved records from firstSlot on to some leading elements of [start, limit); returns how many. */
    public int setOutcomes(long firstSlot, int[] outcomes, int start, int limit) {
        return tail.blocks.initializeOutcomes(firstSlot, outcomes, start, limit);
    }

    /** Sets the outcome of a record of any age. */
    public void setOutcomeAt(long position, int outcome) {
        tail.update(position, outcome, RecordDetails.NONE);
    }

    /** Like {@link #setOutcomeAt(long, int)}, but faster because slot is what {@link #reserve} returned for position. */
    public void setOutcomeAt(long position, long slot, int outcome) {
        if (tail.blocks.updateIfBuffered(slot, outcome)) {
            tail.markDirty();
        } else {
            setOutcomeAt(position, outcome);
        }
    }

    /** Sets {@link HistoryRecord#previousTerms} of a record that is undecided or follows the last mark. */
    public void setPreviousTermsAt(long position, AccountTerms previousTerms) {
        tail.update(position, Outcome.UNDECIDED, new RecordDetails(previousTerms, 0, 0));
    }

    /** Sets the first use of the id of a record that is undecided or follows the last mark. */
    public void setOriginalAt(long position, long originalPosition, long originalTimeMillis) {
        tail.update(
                position,
                Outcome.UNDECIDED,
                new RecordDetails(AccountTerms.DEFAULT, originalPosition, originalTimeMillis));
    }

    /** States that every operation through cursor has been appended. An earlier cursor than the last is ignored. */
    public void appendMark(LogCursor cursor) {
        tail.appendMark(cursor);
    }

    /** Returns whether {@link #read} needs no file for position. Workers may call it. */
    public boolean isInMemory(long position) {
        return tail.blocks.contains(position);
    }

    /**
     * Loads a local record, blocking if it is not in memory. Its bytes are valid until the next read into the
     * same record, and until the next reservation. Workers may call it concurrently.
     */
    public void read(long position, HistoryRecord into) {
        readStoredRecord(position, into);
        into.outcome = tail.unverifiedOutcomes.maskOutcome(position, into.outcome);
    }

    /**
     * Like {@link #read} for a record that is not in memory, but it never waits for the disk. Returns false unless the record is intact, its
     * segment is open and its block is in the page cache.
     */
    public boolean tryReadCached(long position, HistoryRecord into) {
        BlockReader reader = into.getBlockReader();
        if (position <= getLocalPosition() || !reader.tryLoadCachedBlock(store, tail.lateOutcomes, position)) {
            return false;
        }
        reader.block.loadRecord(reader.block.findIndex(position), into);
        into.outcome = tail.unverifiedOutcomes.maskOutcome(position, into.outcome);
        return into.position == position;
    }

    /**
     * Loads each record in (afterPosition, throughPosition] into record, like {@link #read}, and passes it to visitor. The range must
     * be {@link #isInMemory in memory}. Returns false as soon as visitor does.
     */
    public boolean visitRecentRecords(
            long afterPosition, long throughPosition, HistoryRecord record, Predicate<HistoryRecord> visitor) {
        return tail.blocks.visitRecords(afterPosition, throughPosition, record, () -> {
            record.outcome = tail.unverifiedOutcomes.maskOutcome(record.position, record.outcome);
            return visitor.test(record);
        });
    }

    public UnverifiedOutcomes getUnverifiedOutcomes() {
        return tail.unverifiedOutcomes;
    }

    private void readStoredRecord(long position, HistoryRecord into) {
        if (isInMemory(position)) {
            tail.blocks.read(position, into);
            return;
        }
        BlockReader reader = into.getBlockReader();
        reader.discardBuffer();
        readLocally(position, () -> reader.loadBlock(store, tail.lateOutcomes, position));
        reader.block.loadRecord(reader.block.findIndex(position), into);
        if (into.position != position) {
            throw new CorruptDataException("the history has no record at position=" + position);
        }
    }

    /** Returns the records after afterPosition through the first mark that ends maxBytes later, or the last mark. */
    public byte[] readForReplay(long afterPosition, int maxBytes) {
        var scanner = new HistoryScanner(store, tail, Long.MAX_VALUE);
        var out = new ByteWriter();
        readLocally(
                afterPosition + 1,
                () -> HistoryFetches.copyRecords(scanner, afterPosition, tail.getMark(), maxBytes, out));
        return out.toByteArray();
    }

    /**
     * Appends to out, in the background, about maxBytes of records after afterPosition, ending with a mark. It appends
     * nothing if there are none, or if they are unavailable.
     */
    public void fetchAfter(long afterPosition, int maxBytes, ByteWriter out, Consumer<ByteWriter> onRead) {
        int initialLength = out.getLength();
        LogCursor end = tail.getMark();
        scan(
                selectQueue(afterPosition + 1, readQueue),
                scanner -> HistoryFetches.copyRecords(scanner, afterPosition, end, maxBytes, out),
                _ -> onRead.accept(out),
                _ -> {
                    out.truncate(initialLength);
                    onRead.accept(out);
                });
    }

    /** Looks up positions in the background, and then adds those that are decided and available to the stream. */
    public void findOutcomes(long[] ascendingPositions, ResultStream into, Consumer<OutcomeLookup> onDone) {
        Consumer<HistoryFetches.FoundOutcomes> onRead = found -> {
            HistoryFetches.addOutcomes(found.outcomes(), into);
            onDone.accept(new OutcomeLookup(
                    HistoryFetches.findArchivedRepeats(found.outcomes(), getLocalPosition()), found.blockCount()));
        };
        scanThrough(
                Arrays.stream(ascendingPositions).max().orElse(0),
                selectQueue(Arrays.stream(ascendingPositions).findFirst().orElse(Long.MAX_VALUE), outcomeQueue),
                scanner -> HistoryFetches.readOutcomes(scanner, ascendingPositions, scanner.getLocalPosition()),
                onRead,
                _ -> onDone.accept(new OutcomeLookup(new long[0], 0)));
    }

    /** Like {@link #findOutcomes}, but reads the originals of repeats from the archive. */
    public void resolveArchivedRepeats(long[] ascendingPositions, ResultStream into, Runnable onDone) {
        Consumer<HistoryFetches.FoundOutcomes> onRead = found -> {
            HistoryFetches.addOutcomes(found.outcomes(), into);
            onDone.run();
        };
        scan(
                archiveQueue,
                scanner -> HistoryFetches.readOutcomes(scanner, ascendingPositions, 0),
                onRead,
                _ -> onDone.run());
    }

    /**
     * Runs reader on queue over the records through the last mark, with the outcomes that are set so far. A reader
     * that throws {@link CorruptDataException} fails only itself, because the same request may fail on every replica. The
     * unsealed records are then verified, and only their damage, or that of the {@link SegmentDigests}, is rethrown from {@link #doWork}.
     */
    public <T> void scan(
            BackgroundQueue queue,
            Function<HistoryScanner, T> reader,
            Consumer<T> onRead,
            Consumer<HistoryUnavailableException> onUnavailable) {
        scanThrough(Long.MAX_VALUE, queue, reader, onRead, onUnavailable);
    }

    /** Like {@link #scan} for a reader that needs no record after position. It copies no later unwritten blocks. */
    public <T> void scanThrough(
            long position,
            BackgroundQueue queue,
            Function<HistoryScanner, T> reader,
            Consumer<T> onRead,
            Consumer<HistoryUnavailableException> onUnavailable) {
        var scanner = new HistoryScanner(store, tail, position);
        Supplier<T> task = () -> {
            try {
                return reader.apply(scanner);
            } catch (SegmentDigests.DamagedEntryException damage) {
                throw damage;
            } catch (CorruptDataException failure) {
                scanner.verifyUnsealedBlocks();
                throw new HistoryUnavailableException(failure);
            }
        };
        tasks.compute(queue, task, onRead, onUnavailable);
    }

    /** Like {@link #scan} for a reader of (afterPosition, endPosition], on the queue that serves siblings. */
    public <T> void scanRange(
            long afterPosition,
            long endPosition,
            Function<HistoryScanner, T> reader,
            Consumer<T> onRead,
            Consumer<HistoryUnavailableException> onUnavailable) {
        scanThrough(endPosition, selectQueue(afterPosition + 1, readQueue), reader, onRead, onUnavailable);
    }

    /**
     * Computes the {@link RecordDigest} of the records through the last mark in the background. It covers only the input of those that
     * isUndecided accepts, which all follow decidedPosition. The result is empty if that would be slow, or a segment is unavailable.
     */
    public void computeDigest(long decidedPosition, LongPredicate isUndecided, Consumer<OptionalLong> onComputed) {
        if (getSealedPosition() > decidedPosition
                || getByteCount() - store.sealed.byteCount() > Math.max(MAX_DIGEST_SCAN_BYTES, 2 * tail.segmentBytes)) {
            onComputed.accept(OptionalLong.empty());
        } else {
            DigestScan previous = lastDigestScan;
            scan(
                    digestQueue,
                    scanner -> previous.continueScan(scanner, decidedPosition, isUndecided),
                    result -> {
                        lastDigestScan = result;
                        onComputed.accept(OptionalLong.of(result.totalDigest()));
                    },
                    _ -> onComputed.accept(OptionalLong.empty()));
        }
    }

    /** Runs onDurable once the records through the last mark, and the outcomes that are set so far, are durable. */
    public void sync(Runnable onDurable) {
        tail.sync(onDurable);
    }

    /** Starts due background work, and returns when to call again. Every record through decidedPosition has its outcome. */
    public long doWork(long nowNanos, long decidedPosition) {
        tasks.throwIfCorrupt();
        tail.decidedPosition = decidedPosition;
        sealer.doWork(decidedPosition);
        return tail.doWork(nowNanos);
    }

    /** Opens the files whose copies give the state of the last sync or a later one. There must have been a sync. */
    public List<SnapshotFile> openSnapshotFiles() {
        // The journal is opened first, because the other files already hold whatever it names.
        var files = new ArrayList<>(List.of(tail.journal.openSnapshotFile()));
        try {
            store.openSnapshotFiles(getDeletable(), tail.getDurable().fullCount(), files);
        } catch (CorruptDataException damage) {
            files.forEach(opened -> opened.file().close());
            throw damage;
        }
        return files;
    }

    /** Reads a whole copy of a snapshot file, and throws {@link CorruptDataException} if it is damaged. It blocks. */
    public static void verifySnapshotFile(DiskFile file, String path, boolean isCanonical) {
        if (isCanonical) {
            Segment.verifyCopy(file, path).requireDecided(path);
        } else if (!path.endsWith(SegmentCatalog.FILE_NAME)
                && !path.endsWith(SegmentDigests.FILE_NAME)
                && !path.endsWith(HistoryFormat.MARKS_SUFFIX)) {
            // Readers check the entries of those files, whose ends may be incomplete.
            HistoryFormat.verifyBlocks(file, path);
        }
    }

    /** Returns the heap of the blocks that wait for the background writer. */
    public long getUnwrittenBytes() {
        return tail.getUnwrittenBytes();
    }

    /** Abandons unwritten data and background tasks. */
    public void close() {
        tasks.close();
        store.close();
    }

    private BackgroundQueue selectQueue(long firstPosition, BackgroundQueue localQueue) {
        return firstPosition <= getLocalPosition() ? archiveQueue : localQueue;
    }

    /** Execution can wait neither for the archive nor for a repair, so the replica rebuilds instead. */
    private void readLocally(long firstPosition, Runnable reader) {
        if (firstPosition <= getLocalPosition()) {
            throw new CorruptDataException("execution needs position=" + firstPosition + ", which is only archived");
        }
        try {
            reader.run();
        } catch (HistoryUnavailableException cause) {
            throw new CorruptDataException(String.valueOf(cause.getMessage()));
        }
    }
}
