package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.retry.RetryLookup;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A SUBMIT frame with operations that are neither admitted nor refused yet. */
public final class QueuedFrame {
    /** What a frame costs beyond its bytes. */
    private static final int OVERHEAD_BYTES = 128;

    public interface ItemDecoder {
        /** Returns null unless the item is a valid operation that token may submit. */
        @Nullable
        Operation decodeItem(ByteReader item, Token token);
    }

    /** Positioned at the next item. */
    public final ByteReader items;

    public final long firstOperationNumber;
    public final int timeoutMillis;
    public final long arrivalNanos;

    /** The arrival in admission control's service time. */
    public final long arrivalServiceNanos;

    /** The arrival by the connection's backlog clock, which also stops during waits for lookups. */
    public long arrivalBacklogNanos;

    public final int itemCount;
    public int nextItemIndex;

    /** The items that were dropped to free memory, and are refused in this frame's turn. */
    public final int discardedCount;

    /** The RESUME frames that followed this one. */
    public int resumeCount;

    /** The cost of the approvals and wide transfers that were checked in the current turn, in operations. */
    public int extraWork;

    /** Whether the leader is being asked for its token table, because an approval names an unknown token or key. */
    public boolean awaitsTokenTable;

    /** Whether the gateway has every token that was created before this frame arrived. */
    public boolean isTokenTableCurrent;

    public @Nullable FrameLookups lookups;

    public @Nullable FrameProbe probe;

    /** The lookups of the items that a probe has not cleared, by item index. */
    private @Nullable Int2ObjectHashMap<RetryLookup> unclearedLookups;

    /** Reads frame after its type byte, and throws MalformedDataException if its framing is broken. */
    public QueuedFrame(ByteReader frame, long arrivalNanos, long arrivalServiceNanos) {
        this.arrivalNanos = arrivalNanos;
        this.arrivalServiceNanos = arrivalServiceNanos;
        items = frame;
        discardedCount = 0;
        firstOperationNumber = frame.readVarint();
        timeoutMillis = frame.readVarintAsInt();
        if (firstOperationNumber < 0 || firstOperationNumber >= SubmitFrame.MAX_OPERATION_NUMBER) {
            throw new MalformedDataException("operation number=" + firstOperationNumber + " is outside [0, 2^60)");
        }
        itemCount = countItems(
                new ByteReader(frame.getArray()).wrap(frame.getArray(), frame.getOffset(), frame.getRemaining()));
    }

    /** Creates a frame without items that keeps the turn of discarded, none of whose items has been handled. */
    public QueuedFrame(QueuedFrame discarded) {
        arrivalNanos = discarded.arrivalNanos;
        arrivalServiceNanos = discarded.arrivalServiceNanos;
        items = new ByteReader(new byte[0]);
        firstOperationNumber = discarded.firstOperationNumber;
        timeoutMillis = discarded.timeoutMillis;
        itemCount = 0;
        discardedCount = discarded.itemCount;
    }

    public int getMemoryBytes() {
        return items.getArray().length + OVERHEAD_BYTES;
    }

    /** Returns a reader of the items from the next one. */
    public ByteReader createItemReader() {
        return new ByteReader().wrap(items.getArray(), items.getOffset(), items.getRemaining());
    }

    public @Nullable RetryLookup getUnclearedLookup(int itemIndex) {
        return unclearedLookups == null ? null : unclearedLookups.get(itemIndex);
    }

    public void addUnclearedLookup(int itemIndex, RetryLookup lookup) {
        if (unclearedLookups == null) {
            unclearedLookups = new Int2ObjectHashMap<>();
        }
        unclearedLookups.put(itemIndex, lookup);
    }

    /** Returns lookups whose scan has reached the next item. */
    public FrameLookups getOrCreateLookups() {
        if (lookups == null || lookups.scannedCount < nextItemIndex) {
            lookups = new FrameLookups(this);
        }
        return lookups;
    }

    /** Returns whether the next item has an unfinished lookup, whose work a refusal would waste. */
    public boolean awaitsLookup() {
        RetryLookup lookup = lookups == null ? null : lookups.getLookup(nextItemIndex);
        return lookup != null && !lookup.isFinished();
    }

    /** Returns whether, in addition, some item cannot be admitted without its lookup. */
    public boolean awaitsMandatoryLookup() {
        return lookups != null && lookups.hasMandatoryLookup && awaitsLookup();
    }

    public int getRemainingCount() {
        return itemCount - nextItemIndex;
    }

    private static int countItems(ByteReader items) {
        int itemCount = 0;
        while (items.hasRemaining()) {
            if (itemCount++ == FrameLimits.MAX_ITEMS) {
                throw new MalformedDataException("a submission has at most " + FrameLimits.MAX_ITEMS + " operations");
            }
            items.skip(items.readCount());
        }
        return itemCount;
    }
}
