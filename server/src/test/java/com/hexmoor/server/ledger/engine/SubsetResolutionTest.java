package com.hexmoor.server.ledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A post that repeats only some legs of its hold, which no correct gateway creates. */
class SubsetResolutionTest {
    private static final int LEG_COUNT = 4;
    private static final long HOLD_POSITION = LEG_COUNT + 1;

    private final EngineHarness harness = new EngineHarness(Map.of());

    @Test
    void postOfAllLegsCommits() {
        assertThat(postLegs(LEG_COUNT)).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    @ExpectedFailure("outcome of the post")
    void postOfABalancedSubsetOfTheLegsIsRejected() {
        assertThat(Outcome.getCode(postLegs(2))).as("outcome of the post").isEqualTo(Outcome.HOLD_NOT_OPEN);
    }

    /** Returns the outcome of a post of the first legCount legs. */
    private int postLegs(int legCount) {
        harness.executeSlice(LongStream.range(0, LEG_COUNT)
                .mapToObj(account -> EngineHarness.createOpening(account, 1))
                .toList());
        harness.executeSlice(List.of(createHold(LEG_COUNT)));
        var payload = new ByteWriter();
        RecordPayload.encode(1, createHold(legCount).convertToResolution(HoldState.POSTED, HOLD_POSITION, 0), payload);
        RecordPayload.appendHoldCheck(payload);
        var items = new ByteWriter();
        items.writeVarint(1).writeSizedBytes(payload.toByteArray());
        var slice = new SliceInput(
                new ByteReader(items.toByteArray()),
                new LogCursor(HOLD_POSITION + 1, 0),
                new ByteReader(new byte[0]),
                0,
                () -> {});
        harness.engine.executeSlices(List.of(slice), true);
        var record = new HistoryRecord();
        harness.history.read(HOLD_POSITION + 1, record);
        return record.outcome;
    }

    private static Operation createHold(int legCount) {
        Operation transfer = new Operation().resetTransfer(0, 1);
        for (int account = 0; account < legCount; account++) {
            transfer.addLeg(0, account, account % 2 == 0 ? -1 : 1);
        }
        return transfer.convertToHold(1_000_000, "");
    }
}
