package com.hexmoor.server.ledger.input;

import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Varints;
import com.hexmoor.server.ledger.history.RecordVerifier;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.Slice;
import java.util.Objects;

/** Checks the items of a slice against the input hash at its end. */
final class SliceVerifier {
    private SliceVerifier() {}

    /** Returns whether the items are well formed, and lead from startHash to the slice's hash. It does not consume them. */
    static boolean verifyItems(long startHash, Slice.Received slice, RecordVerifier.Listener listener) {
        byte[] bytes = slice.items().getArray();
        int offset = slice.items().getOffset();
        int limit = offset + slice.items().getRemaining();
        var hash = new InputHash(startHash);
        long position = slice.start().position();
        long timeMillis = 0;
        try {
            while (offset < limit) {
                long positionDelta = Varints.decodeShort(bytes, offset);
                int valueOffset = Varints.findShortEnd(bytes, offset);
                if (positionDelta == 0) {
                    timeMillis = Varints.decode(bytes, valueOffset);
                    offset = Varints.findEnd(bytes, valueOffset);
                } else {
                    position += positionDelta;
                    int length = (int) Varints.decodeShort(bytes, valueOffset);
                    int payloadOffset =
                            Objects.checkFromIndexSize(Varints.findShortEnd(bytes, valueOffset), length, limit);
                    hash.addRecord(position, timeMillis, bytes, payloadOffset, length);
                    listener.onRecord(position, timeMillis);
                    offset = payloadOffset + length;
                }
            }
        } catch (IndexOutOfBoundsException | MalformedDataException malformed) {
            return false;
        }
        return hash.verifyHash(slice.end().inputHash());
    }
}
