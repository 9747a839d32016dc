package com.hexmoor.server.ledger.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replica is at position 10, and its last record, at position 5, has no input hash. */
class UnhashedHistoryCheckTest {
    private static final byte[] PAYLOAD = {1, 2, 3};

    private final Inbox inbox = new Inbox();
    private final UnhashedHistoryCheck check =
            new UnhashedHistoryCheck(new ComponentHarness(1, Map.of()).getRuntime(), 0, inbox, () -> 5);

    @ParameterizedTest
    @CsvSource({"5, true, ACCEPTED", "6, true, OTHER_LOG", "11, true, OTHER_LOG", "5, false, UNHASHED"})
    void siblingMustHaveTheLastRecordAndHashesOfTheLaterOnes(
            long firstPosition, boolean isHashed, UnhashedHistoryCheck.Result expected) {
        inbox.setCursor(new LogCursor(10, 1));
        var records = new ByteWriter();
        encodeRecord(firstPosition, records);
        encodeRecord(12, records);
        long inputHash = isHashed ? InputHash.hashRecord(12, 0, PAYLOAD, 0, PAYLOAD.length) : InputHash.INITIAL;
        HistoryRecord.encodeMark(new LogCursor(12, 2, inputHash), records);
        var piece = new HistoryPiece(check.getRequestPosition(), true, new ByteReader(records.toByteArray()));

        assertThat(piece.afterPosition()).isEqualTo(4);
        assertThat(check.checkPiece(1, piece, true, List.of(1, 2))).isEqualTo(expected);
    }

    private static void encodeRecord(long position, ByteWriter out) {
        var record = new HistoryRecord();
        record.position = position;
        record.bytes = PAYLOAD;
        record.payloadLength = PAYLOAD.length;
        record.encode(out);
    }
}
