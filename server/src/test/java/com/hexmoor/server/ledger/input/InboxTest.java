package com.hexmoor.server.ledger.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Slice;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final long TIME_MILLIS = 1_800_000_000_000L;
    private static final byte[] RECORD = {11, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};

    private final Inbox inbox = new Inbox();

    @Test
    void pollsOnlyResultsAtTheHead() {
        inbox.addSlice(createSlice(0, 1, hashRecords(1, 1)), true);
        inbox.addResults(new ByteReader(new byte[] {1}));

        assertThat(inbox.pollResults().hasRemaining()).isFalse();
        assertThat(inbox.remove()).isInstanceOf(Inbox.SliceItem.class);
        assertThat(inbox.pollResults().readByte()).isEqualTo(1);
        assertThat(inbox.pollResults().hasRemaining()).isFalse();
        assertThat(inbox.getByteCount()).isZero();
    }

    @Test
    void earlyResultsKeepTheirTurnOnlyBehindOtherInput() {
        inbox.addResults(new ByteReader(new byte[] {1}));
        inbox.addSlice(createSlice(0, 0, 0), true);
        inbox.addResults(new ByteReader(new byte[] {2}));

        assertThat(requireNonNull(inbox.takeEarlyResults()).readByte()).isEqualTo(1);
        assertThat(requireNonNull(inbox.takeEarlyResults()).readByte()).isEqualTo(2);
        assertThat(inbox.takeEarlyResults()).isNull();
        inbox.addResults(new ByteReader(new byte[] {3}));

        assertThat(inbox.remove()).isInstanceOf(Inbox.SliceItem.class);
        assertThat(((Inbox.ResultsItem) inbox.remove()).results().readByte()).isEqualTo(2);
        assertThat(((Inbox.ResultsItem) inbox.remove()).results().readByte()).isEqualTo(3);
        assertThat(inbox.isEmpty()).isTrue();
        assertThat(inbox.getByteCount()).isZero();
    }

    @Test
    void refusesASliceWithAnyFlippedBit() {
        Slice.Received slice = createSlice(0, 3, hashRecords(1, 3));
        ByteReader items = slice.items();
        for (int bit = 0; bit < Byte.SIZE * items.getRemaining(); bit++) {
            items.getArray()[items.getOffset() + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(inbox.addSlice(slice, true)).as("bit=%d", bit).isEqualTo(Inbox.Admission.HASH_MISMATCH);
            items.getArray()[items.getOffset() + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }
        assertThat(inbox.isEmpty()).isTrue();
        assertThat(inbox.addSlice(slice, true)).isEqualTo(Inbox.Admission.ADDED);
    }

    @Test
    void refusesTheRecordAfterAnOmittedOne() {
        inbox.addSlice(createSlice(0, 1, hashRecords(1, 1)), true);
        inbox.addSlice(new Slice.Received(new LogCursor(1, 0), new LogCursor(2, 0), new ByteReader()), true);

        assertThat(inbox.addSlice(createSlice(2, 3, hashRecords(1, 3)), true)).isEqualTo(Inbox.Admission.HASH_MISMATCH);
    }

    @Test
    void acceptsUnhashedRecordsOnlyBeforeTheFirstHashedOne() {
        assertThat(inbox.addSlice(createSlice(0, 2, InputHash.INITIAL), true)).isEqualTo(Inbox.Admission.ADDED);
        assertThat(inbox.addSlice(createSlice(2, 6, hashRecords(5, 6)), true)).isEqualTo(Inbox.Admission.ADDED);
        assertThat(inbox.addSlice(createSlice(6, 7, hashRecords(5, 6)), true)).isEqualTo(Inbox.Admission.HASH_MISMATCH);
    }

    private static Slice.Received createSlice(long afterPosition, long endPosition, long inputHash) {
        var slice = new Slice(new LogCursor(afterPosition, 0));
        LongStream.rangeClosed(afterPosition + 1, endPosition)
                .forEach(position -> slice.addRecord(position, TIME_MILLIS, RECORD, 0, RECORD.length));
        slice.setInputHash(inputHash);
        var out = new ByteWriter();
        slice.drainTo(new LogCursor(endPosition, 0), out);
        return Slice.decode(new ByteReader(out.toByteArray()));
    }

    private static long hashRecords(long firstPosition, long lastPosition) {
        return LongStream.rangeClosed(firstPosition, lastPosition)
                .map(position -> InputHash.hashPrefixedRecord(position, TIME_MILLIS, RECORD, 0, RECORD.length))
                .sum();
    }
}
