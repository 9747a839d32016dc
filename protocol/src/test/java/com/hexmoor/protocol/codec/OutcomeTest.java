package com.hexmoor.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeTest {
    private static final int WIDEST =
            Outcome.markDuplicate(Outcome.encodeLegFailure(Outcome.MAX_CODE, Outcome.MAX_INDEX));

    @Test
    void everyCodeAndIndexIsDecoded() {
        for (int code = Outcome.ID_CONFLICT; code <= Outcome.MAX_CODE; code++) {
            assertThat(decodeFields(Outcome.encodeFailure(code))).isEqualTo(List.of(code, -1, -1, false));
            for (int index = 0; index <= Outcome.MAX_INDEX; index++) {
                assertThat(decodeFields(Outcome.encodeLegFailure(code, index)))
                        .isEqualTo(List.of(code, index, -1, false));
                assertThat(decodeFields(Outcome.markDuplicate(Outcome.encodeConditionFailure(code, index))))
                        .isEqualTo(List.of(code, -1, index, true));
            }
        }
        assertThat(WIDEST).isBetween(0, Outcome.TOTAL_MASK);
    }

    @Test
    void releasedOutcomesKeepTheirValues() {
        for (int code = Outcome.ID_CONFLICT; code <= Outcome.BALANCE_NOT_ZERO; code++) {
            assertThat(Outcome.encodeFailure(code)).isEqualTo(code);
            for (int index = 0; index < 64; index++) {
                assertThat(Outcome.encodeLegFailure(code, index)).isEqualTo(code | index << 4 | 1 << 11);
                assertThat(Outcome.markDuplicate(Outcome.encodeConditionFailure(code, index)))
                        .isEqualTo(code | index << 4 | 1 << 12 | 1 << 13);
            }
        }
    }

    /** Every release takes the code from the low four bits, and reports those above 11 as unrecognized. */
    @Test
    void releasedClientReadsNoKnownCodeFromANewOne() {
        for (int code = Outcome.BALANCE_NOT_ZERO + 1; code <= Outcome.MAX_CODE; code++) {
            int outcome = Outcome.encodeLegFailure(code, 63);
            assertThat(outcome & 0xF).isGreaterThan(Outcome.BALANCE_NOT_ZERO);
            assertThat(outcome >> 4 & 0x3FF).isEqualTo(63 | 1 << 7);
        }
    }

    @Test
    void valuesOutsideTheLayoutAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> Outcome.encodeFailure(Outcome.MAX_CODE + 1));
        assertThatIllegalArgumentException().isThrownBy(() -> Outcome.encodeFailure(Outcome.COMMITTED));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Outcome.encodeLegFailure(Outcome.EXPIRED, Outcome.MAX_INDEX + 1));
    }

    @Test
    void widestOutcomeReachesTheResultThroughAFrame() {
        var frame = new ResultFrame();
        frame.addOutcome(1, WIDEST, 5, 6);
        var in = new ByteReader(frame.getFrame().toByteArray());
        in.readByte();
        var results = new ArrayList<Result>();
        ResultFrame.decode(in, new ResultFrame.Handler() {
            @Override
            public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
                assertThat(outcome).isEqualTo(WIDEST);
                results.add(Result.fromOutcome(null, outcome, position, timeMillis));
            }

            @Override
            public void onError(long operationNumber, ErrorCode code, String message) {
                throw new AssertionError(message);
            }
        });
        assertThat(results)
                .singleElement()
                .returns(ResultCode.UNRECOGNIZED, Result::code)
                .returns(Status.REJECTED, Result::status)
                .returns(Outcome.MAX_INDEX, Result::leg)
                .returns(true, Result::duplicate);
    }

    @Test
    void widestOutcomeSurvivesAPage() {
        var builder = new RecordPage.Builder();
        builder.addRecord(9, 6, WIDEST, 5, new byte[1], 0, 1);
        var out = new ByteWriter();
        builder.buildPage().encode(out);
        RecordPage.Cursor cursor =
                RecordPage.decode(new ByteReader(out.toByteArray())).openCursor();
        assertThat(cursor.readNext()).isTrue();
        assertThat(cursor.getOutcome()).isEqualTo(WIDEST);
        assertThat(cursor.getOriginalPosition()).isEqualTo(5);
    }

    private static List<Object> decodeFields(int outcome) {
        return List.of(
                Outcome.getCode(outcome),
                Outcome.getLegIndex(outcome),
                Outcome.getConditionIndex(outcome),
                Outcome.isDuplicate(outcome));
    }
}
