package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.InputChecksum;
import java.util.ArrayDeque;
import java.util.ArrayList;

/** The checksums of consecutive ranges of one ledger's input, as this relay has received it from the log. */
final class InputChecksums {
    private static final int RANGE_BYTES = 8 << 20;
    private static final int MAX_RANGE_COUNT = 512;

    private final ArrayDeque<InputChecksum> closedRanges = new ArrayDeque<>(0);
    private InputChecksum.Builder openRange;

    InputChecksums(long afterPosition) {
        openRange = new InputChecksum.Builder(afterPosition);
    }

    void addBatch(Batch batch, SlicedBatch sliced, int ledger) {
        sliced.checksumRun(ledger, batch.timeMillis(), openRange);
        if (openRange.getByteCount() >= RANGE_BYTES) {
            closedRanges.add(openRange.buildChecksum(batch.end().position()));
            openRange = new InputChecksum.Builder(batch.end().position());
            if (closedRanges.size() > MAX_RANGE_COUNT) {
                closedRanges.remove();
            }
        }
    }

    /** Encodes the newest ranges through headPosition that fit maxBytes, oldest first. */
    ByteWriter encodeRanges(long headPosition, int maxBytes) {
        var ranges = new ArrayList<>(closedRanges);
        ranges.add(openRange.buildChecksum(headPosition));
        var out = new ByteWriter();
        ranges.stream()
                .skip(Math.max(0, ranges.size() - maxBytes / InputChecksum.MAX_ENCODED_BYTES))
                .filter(range -> range.afterPosition() < range.endPosition())
                .forEach(range -> range.encode(out));
        return out;
    }
}
