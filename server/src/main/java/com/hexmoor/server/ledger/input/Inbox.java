package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.RecordVerifier;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Slice;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A replica's received input that it has not yet executed, in order and without gaps, whatever its source. It takes only records that match the sequencers' {@link InputHash}. */
public final class Inbox {
    /** What became of offered input. */
    public enum Admission {
        ADDED,
        /** It does not start at the cursor, or does not pass it. */
        NOT_CONTIGUOUS,
        /** It is altered, or is of another log than the earlier input. */
        HASH_MISMATCH
    }

    sealed interface Item {
        int getByteCount();
    }

    /** live says that the slice comes from a relay, which will also forward the other ledgers' reads. */
    record SliceItem(ByteReader items, LogCursor end, boolean live, int getByteCount) implements Item {}

    record HistoryItem(byte[] bytes, int offset, LogCursor end, OutcomeVerdict outcomes, int getByteCount)
            implements Item {}

    public record ResultsItem(ByteReader results, int getByteCount) implements Item {}

    /** Keeps a long run of empty items from growing without bound. */
    private static final int ITEM_OVERHEAD_BYTES = 256;

    private static final int MAX_SHARED_ITEMS = 8;

    /** The oldest items, which {@link #takeEarlyResults} has passed. They precede newerItems. */
    private final ArrayDeque<Item> scannedItems = new ArrayDeque<>();

    private final ArrayDeque<Item> newerItems = new ArrayDeque<>();
    private LogCursor cursor = LogCursor.START;
    private long restoredPosition;
    private int historyItemBytes = Integer.MAX_VALUE;
    private long byteCount;
    private RecordVerifier.Listener batchListener = (_, _) -> {};
    private ObjLongConsumer<ByteReader> sliceListener = (_, _) -> {};
    /** Pairs of a position and a time, for each offered record whose time differs from the previous one's. */
    private final LongArrayList batchStarts = new LongArrayList();

    private long lastTimeMillis;

    /**
     * Returns the end of the received input. The log of a restored cluster starts at restoredPosition with checksum 0, whereas
     * a snapshot of the old cluster, or the history of a sibling that loaded one, can end there with the old log's checksum.
     */
    public LogCursor getCursor() {
        return cursor.position() == restoredPosition ? new LogCursor(restoredPosition, 0) : cursor;
    }

    void setRestoredPosition(long restoredPosition) {
        this.restoredPosition = restoredPosition;
    }

    /** Has listener called for the first added record with each batch time. */
    void setBatchListener(RecordVerifier.Listener listener) {
        batchListener = listener;
    }

    /** Has listener called with the items and the start position of each added slice. */
    void setSliceListener(ObjLongConsumer<ByteReader> listener) {
        sliceListener = listener;
    }

    /** Returns whether the next item cannot be executed yet. */
    boolean isAwaitingVerdict() {
        return peek() instanceof HistoryItem records && records.outcomes.isPending();
    }

    /** Sets where the input starts, before any is added. */
    public void setCursor(LogCursor start) {
        cursor = start;
    }

    /** Makes later records execute in pieces of about itemBytes, so that they do not hold up the node's other replicas. */
    void setHistoryItemBytes(int itemBytes) {
        historyItemBytes = itemBytes;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the size of the items without their overhead. */
    long getPayloadBytes() {
        return byteCount - (long) ITEM_OVERHEAD_BYTES * (scannedItems.size() + newerItems.size());
    }

    public boolean isEmpty() {
        return scannedItems.isEmpty() && newerItems.isEmpty();
    }

    /** live says that the slice comes from a relay. */
    public Admission addSlice(Slice.Received slice, boolean live) {
        LogCursor start = getCursor();
        if (!slice.start().hasSamePrefix(start)) {
            return Admission.NOT_CONTIGUOUS;
        }
        boolean hasItems = slice.items().hasRemaining();
        if (hasItems && !finishCheck(SliceVerifier.verifyItems(start.inputHash(), slice, this::onOfferedRecord))) {
            return Admission.HASH_MISMATCH;
        }
        cursor = hasItems ? slice.end() : slice.end().withInputHash(start.inputHash());
        ByteReader items = detachIfBacklogged(slice.items());
        sliceListener.accept(items, start.position());
        add(new SliceItem(items, cursor, live, items.getRemaining()));
        return Admission.ADDED;
    }

    public Admission addHistory(long afterPosition, ByteReader records) {
        return addHistory(afterPosition, records, OutcomeCheck.ACCEPT_ALL);
    }

    /** Adds history records that follow afterPosition. Those through restoredPosition are of another log, and are not checked. */
    public Admission addHistory(long afterPosition, ByteReader records, OutcomeCheck outcomeCheck) {
        if (afterPosition > cursor.position() || !records.hasRemaining()) {
            return Admission.NOT_CONTIGUOUS;
        }
        LogCursor end = findEndCursor(records);
        if (end.position() <= cursor.position()) {
            return Admission.NOT_CONTIGUOUS;
        }
        LogCursor start = cursor.position() <= restoredPosition ? new LogCursor(restoredPosition, 0) : cursor;
        if (!finishCheck(RecordVerifier.findMismatch(start, records, this::onOfferedRecord) == null)) {
            return Admission.HASH_MISMATCH;
        }
        OutcomeVerdict outcomes = outcomeCheck.startCheck(cursor.position(), end.position(), records);
        cursor = end;
        while (records.hasRemaining()) {
            int byteCount = HistoryRecord.measureThroughMark(
                    records.getArray(), records.getOffset(), Math.min(historyItemBytes, records.getRemaining()));
            int offset = records.skip(byteCount);
            LogCursor itemEnd = findEndCursor(new ByteReader().wrap(records.getArray(), offset, byteCount));
            add(new HistoryItem(records.getArray(), offset, itemEnd, outcomes, byteCount));
        }
        return Admission.ADDED;
    }

    /** Returns the cursor of the mark that ends records. */
    public static LogCursor findEndCursor(ByteReader records) {
        var mark = new HistoryRecord();
        mark.parse(records.getArray(), records.getOffset() + records.getRemaining() - HistoryRecord.MARK_BYTES);
        return mark.getCursor();
    }

    /** Queues results behind the slices that they may refer to. */
    public void addResults(ByteReader results) {
        add(new ResultsItem(detachIfBacklogged(results), results.getRemaining()));
    }

    public void add(Item item) {
        newerItems.add(item);
        byteCount += item.getByteCount() + ITEM_OVERHEAD_BYTES;
    }

    @Nullable
    Item peek() {
        return scannedItems.isEmpty() ? newerItems.peek() : scannedItems.peek();
    }

    Item remove() {
        Item item = scannedItems.isEmpty() ? newerItems.remove() : scannedItems.remove();
        byteCount -= item.getByteCount() + ITEM_OVERHEAD_BYTES;
        return item;
    }

    /** Removes and returns the results at the head. Returns an empty reader if the head is another item or absent. */
    ByteReader pollResults() {
        return peek() instanceof ResultsItem ? ((ResultsItem) remove()).results() : new ByteReader();
    }

    /**
     * Returns the oldest results that it has not returned before, or null. Results at the head leave the inbox. Any
     * others also keep their turn, because they may refer to the slices ahead of them.
     */
    @Nullable
    ByteReader takeEarlyResults() {
        while (!newerItems.isEmpty()) {
            scannedItems.add(newerItems.remove());
            if (scannedItems.getLast() instanceof ResultsItem(ByteReader results, int resultBytes)) {
                if (scannedItems.size() == 1) {
                    remove();
                }
                return new ByteReader().wrap(results.getArray(), results.getOffset(), resultBytes);
            }
        }
        return null;
    }

    /** A section that waits would retain its whole message, with every other ledger's sections, beyond byteCount. */
    private ByteReader detachIfBacklogged(ByteReader section) {
        int length = section.getRemaining();
        if (scannedItems.size() + newerItems.size() < MAX_SHARED_ITEMS
                || length >= section.getArray().length * 3L / 4) {
            return section;
        }
        return new ByteReader(
                Arrays.copyOfRange(section.getArray(), section.getOffset(), section.getOffset() + length));
    }

    private void onOfferedRecord(long position, long timeMillis) {
        if (timeMillis != lastTimeMillis) {
            lastTimeMillis = timeMillis;
            batchStarts.addLong(position);
            batchStarts.addLong(timeMillis);
        }
    }

    /** Notifies the listener of the offered records if they are valid, and returns isValid. */
    private boolean finishCheck(boolean isValid) {
        for (int index = 0; isValid && index < batchStarts.size(); index += 2) {
            batchListener.onRecord(batchStarts.getLong(index), batchStarts.getLong(index + 1));
        }
        batchStarts.clear();
        lastTimeMillis = 0;
        return isValid;
    }
}
