package com.hexmoor.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckLayoutTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void restoresLedgersOfEveryCheckCountThatFits() {
        for (int legCount = 2; legCount <= CheckLayout.MAX_CHECKS; legCount++) {
            for (int conditionCount = 0; legCount + conditionCount <= CheckLayout.MAX_CHECKS; conditionCount++) {
                Operation expected = createTransfer(legCount, conditionCount);
                long layout = CheckLayout.pack(expected);
                assertThat(CheckLayout.isLayout(layout)).isTrue();
                var actual = new Operation();
                System.arraycopy(expected.participants, 0, actual.participants, 0, expected.participantCount);
                CheckLayout.unpack(layout, actual);
                assertThat(Arrays.copyOf(actual.legLedgers, actual.legCount))
                        .isEqualTo(Arrays.copyOf(expected.legLedgers, legCount));
                assertThat(Arrays.copyOf(actual.conditionLedgers, actual.conditionCount))
                        .isEqualTo(Arrays.copyOf(expected.conditionLedgers, conditionCount));
            }
        }
    }

    @Test
    void doesNotPackTooManyChecks() {
        assertThat(CheckLayout.pack(createTransfer(CheckLayout.MAX_CHECKS, 1))).isEqualTo(CheckLayout.NOT_PACKED);
    }

    @Test
    void ringOffsetsAreNotLayouts() {
        assertThat(CheckLayout.isLayout(0)).isFalse();
        assertThat(CheckLayout.isLayout(1L << 60)).isFalse();
        assertThat(CheckLayout.isLayout(ReadMerges.FORGOTTEN)).isFalse();
    }

    private Operation createTransfer(int legCount, int conditionCount) {
        var transfer = new Operation().resetTransfer(0, 0);
        for (int leg = 0; leg < legCount; leg++) {
            transfer.addLeg(100 * random.nextInt(8), 1, 1);
        }
        for (int condition = 0; condition < conditionCount; condition++) {
            transfer.addCondition(100 * random.nextInt(8), 1, 0, 0);
        }
        transfer.collectParticipants();
        return transfer;
    }
}
