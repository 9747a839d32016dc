package com.hexmoor.server.gateway.events;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.server.gateway.sequencing.KnownHistory;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** For each ledger, the position through which a reader has had its events. Instances are immutable. */
final class EventCursor {
    /** The first cluster version whose gateways all parse a filter hash. */
    static final int FILTER_HASH_VERSION = 5;

    static final int NO_FILTER_HASH = 0;

    private static final int MAX_TEXT_LENGTH = 64 << 10;

    private final HistoryMark mark;

    /** The position of each ledger beyond positions, such as one that is added later. */
    private final long startPosition;

    private final long[] positions;

    /** See {@link Subscription#filterHash}. */
    private final int filterHash;

    private EventCursor(HistoryMark mark, long startPosition, long[] positions, int filterHash) {
        this.filterHash = filterHash;
        this.mark = mark;
        this.startPosition = startPosition;
        this.positions = positions;
    }

    /** Returns the cursor whose first event is at or after firstPosition. */
    static EventCursor startAt(long firstPosition) {
        return new EventCursor(HistoryMark.NONE, Math.max(0, firstPosition - 1), new long[0], NO_FILTER_HASH);
    }

    /** Returns null unless text is a result of {@link #formatText}. */
    static @Nullable EventCursor parseText(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            return null;
        }
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var in = new ByteReader(bytes);
            HistoryMark mark = HistoryMark.decode(in);
            long startPosition = in.readVarint();
            var positions = new long[in.readCount()];
            boolean isValid = startPosition >= 0 && mark.position() >= 0;
            long position = startPosition;
            for (int ledger = 0; ledger < positions.length; ledger++) {
                position += in.readSignedVarint();
                positions[ledger] = position;
                isValid &= position >= 0;
            }
            int filterHash = in.getRemaining() > Integer.BYTES ? in.readInt() : NO_FILTER_HASH;
            isValid &= computeChecksum(bytes, in.getOffset()) == in.readInt() && !in.hasRemaining();
            return isValid ? new EventCursor(mark, startPosition, positions, filterHash) : null;
        } catch (IllegalArgumentException | MalformedDataException _) {
            return null;
        }
    }

    /** Returns the text for clients. Its checksum detects a typing error. */
    String formatText() {
        ByteWriter out =
                mark.encode(new ByteWriter()).writeVarint(startPosition).writeVarint(positions.length);
        long previousPosition = startPosition;
        for (long position : positions) {
            out.writeSignedVarint(position - previousPosition);
            previousPosition = position;
        }
        if (filterHash != NO_FILTER_HASH) {
            out.writeInt(filterHash);
        }
        out.writeInt(computeChecksum(out.getArray(), out.getLength()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
    }

    /** Returns a copy of the positions of at least ledgerCount ledgers. Another gateway may know more ledgers. */
    long[] copyPositions(int ledgerCount) {
        long[] copy = Arrays.copyOf(positions, Math.max(ledgerCount, positions.length));
        Arrays.fill(copy, positions.length, copy.length, startPosition);
        return copy;
    }

    /** Returns whether this cursor may have passed events of subscription without returning them. */
    boolean hasOtherFilter(Subscription subscription) {
        return filterHash != NO_FILTER_HASH && filterHash != subscription.filterHash;
    }

    long getHighestPosition() {
        return findMaximum(positions);
    }

    /** Returns the mark that the log must include, or NONE if the cursor is from no page. Release 3.0.0 stored a lower one. */
    HistoryMark getMark() {
        return positions.length == 0 ? HistoryMark.NONE : new HistoryMark(getHighestPosition(), mark.branchId());
    }

    /** Returns the cursor at newPositions, which the caller must not change afterwards. */
    EventCursor advanceTo(long[] newPositions, KnownHistory history, int newFilterHash) {
        return new EventCursor(
                history.createMarkAt(findMaximum(newPositions)), startPosition, newPositions, newFilterHash);
    }

    private long findMaximum(long[] ledgerPositions) {
        long maximum = startPosition;
        for (long position : ledgerPositions) {
            maximum = Math.max(maximum, position);
        }
        return maximum;
    }

    static int computeChecksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
