package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;
import java.util.function.Predicate;

/** A decoded record block of history format version 2, without the details that execution derives. */
final class LegacyBlock {
    private final long[] positions;
    private final long[] timesMillis;
    private final int[] outcomes;
    private final int[] payloadLengths;
    private final ByteReader payloads;

    LegacyBlock(ByteReader in) {
        int recordCount = in.readCount();
        if (recordCount == 0) {
            throw new CorruptDataException("a record block has recordCount=0");
        }
        positions = new long[recordCount];
        timesMillis = new long[recordCount];
        outcomes = new int[recordCount];
        payloadLengths = new int[recordCount];
        long position = 0;
        for (int index = 0; index < recordCount; index++) {
            position += in.readVarint();
            positions[index] = position;
            payloadLengths[index] = in.readVarintAsInt();
        }
        try {
            decodeTimes(in);
            decodeOutcomes(in);
        } catch (IndexOutOfBoundsException cause) {
            throw new CorruptDataException("a block is no record block: " + cause.getMessage());
        }
        payloads = in;
    }

    long getFirstPosition() {
        return positions[0];
    }

    long getLastPosition() {
        return positions[positions.length - 1];
    }

    /** Passes the records after afterPosition to visitor, and returns false as soon as it does. */
    boolean visitRecords(long afterPosition, Predicate<HistoryRecord> visitor) {
        var record = new HistoryRecord();
        for (int index = 0, offset = payloads.getOffset();
                index < positions.length;
                offset += payloadLengths[index++]) {
            record.position = positions[index];
            record.timeMillis = timesMillis[index];
            record.outcome = outcomes[index];
            record.bytes = payloads.getArray();
            record.payloadOffset = offset;
            record.payloadLength = payloadLengths[index];
            if (record.position > afterPosition && !visitor.test(record)) {
                return false;
            }
        }
        return true;
    }

    /** Skips the previous terms, and the position and time of the original. */
    static void skipDetails(ByteReader in) {
        in.readVarint();
        in.readVarint();
        in.readVarint();
    }

    private void decodeTimes(ByteReader in) {
        long timeMillis = 0;
        for (int start = 0, end; start < timesMillis.length; start = end) {
            end = start + in.readVarintAsInt();
            timeMillis += in.readSignedVarint();
            Arrays.fill(timesMillis, start, end, timeMillis);
        }
    }

    private void decodeOutcomes(ByteReader in) {
        Arrays.fill(outcomes, Outcome.COMMITTED);
        for (int index = -1, delta = in.readVarintAsInt(); delta != 0; delta = in.readVarintAsInt()) {
            index += delta;
            int word = in.readVarintAsInt();
            outcomes[index] = word >>> 1;
            if ((word & 1) != 0) {
                skipDetails(in);
            }
        }
    }
}
