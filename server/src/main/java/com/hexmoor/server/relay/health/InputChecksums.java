package com.hexmoor.server.relay.health;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.InputChecksum;
import com.hexmoor.server.relay.feed.SlicedBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checksums of consecutive ranges of one ledger's input, as this relay has received it from the log. */
public final class InputChecksums {
    private static final int RANGE_BYTES = 8 << 20;
    private static final int MAX_RANGE_COUNT = 512;

    private final ArrayDeque<InputChecksum> closedRanges = new ArrayDeque<>(0);
    private InputChecksum.Builder openRange;

    /** Null until the {@link InputChecksumFile} has supplied them. */
    private @Nullable List<InputChecksum> earlierRanges;

    InputChecksums(long afterPosition) {
        openRange = new InputChecksum.Builder(afterPosition);
    }

    public void addBatch(Batch batch, SlicedBatch sliced, int ledger) {
        sliced.checksumRun(ledger, batch.timeMillis(), openRange);
        if (openRange.getByteCount() >= RANGE_BYTES) {
            closedRanges.add(openRange.buildChecksum(batch.end().position()));
            openRange = new InputChecksum.Builder(batch.end().position());
            if (closedRanges.size() > MAX_RANGE_COUNT) {
                closedRanges.remove();
            }
        }
    }

    /** Takes the ranges of the relay's earlier runs. Only the first call has an effect. */
    void initializeEarlierRanges(List<InputChecksum> ranges) {
        if (earlierRanges == null) {
            earlierRanges = ranges;
        }
    }

    /** Returns the newest ranges through headPosition, oldest first. Those of different runs may overlap or leave gaps. */
    List<InputChecksum> listRanges(long headPosition) {
        return selectNewest(listCurrentRanges(headPosition), headPosition, MAX_RANGE_COUNT + 1);
    }

    /** Encodes the newest ranges that fit maxBytes, after the count of those from earlier runs; nothing if there are none. */
    ByteWriter encodeRanges(long headPosition, int maxBytes) {
        List<InputChecksum> current = listCurrentRanges(headPosition);
        List<InputChecksum> ranges =
                selectNewest(current, headPosition, (maxBytes - Short.BYTES) / InputChecksum.MAX_ENCODED_BYTES);
        var out = new ByteWriter();
        if (!ranges.isEmpty()) {
            out.writeVarint(Math.max(0, ranges.size() - current.size()));
            ranges.forEach(range -> range.encode(out));
        }
        return out;
    }

    private List<InputChecksum> listCurrentRanges(long headPosition) {
        return Stream.concat(closedRanges.stream(), Stream.of(openRange.buildChecksum(headPosition)))
                .filter(range -> range.afterPosition() < range.endPosition())
                .toList();
    }

    /** An earlier range that ends after headPosition is of another log. */
    private List<InputChecksum> selectNewest(List<InputChecksum> current, long headPosition, int maxCount) {
        List<InputChecksum> ranges = Stream.concat(
                        Stream.ofNullable(earlierRanges)
                                .flatMap(List::stream)
                                .filter(range -> range.endPosition() <= headPosition),
                        current.stream())
                .toList();
        return ranges.subList(Math.max(0, ranges.size() - maxCount), ranges.size());
    }
}
