package com.hexmoor.server.gateway.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutcomeVotesTest {
    private static final int PARTICIPANT_COUNT = 3;
    private static final int ZONE_COUNT = 3;
    private static final int ALL_PENDING = (1 << PARTICIPANT_COUNT) - 1;

    /** Covers every subset of the passes, each of which arrives twice. */
    @Test
    void commitNeedsEachParticipantFromTwoZones() {
        for (int passes = 0; passes < 1 << (PARTICIPANT_COUNT * ZONE_COUNT); passes++) {
            var votes = new OutcomeVotes(2);
            var zoneCounts = new int[PARTICIPANT_COUNT];
            for (int bit = 0; bit < PARTICIPANT_COUNT * ZONE_COUNT; bit++) {
                if ((passes >> bit & 1) == 0) {
                    continue;
                }
                int participant = bit % PARTICIPANT_COUNT;
                zoneCounts[participant]++;
                boolean isExpected = IntStream.of(zoneCounts).allMatch(count -> count >= 2);
                for (int repetition = 0; repetition < 2; repetition++) {
                    assertThat(votes.addPassed(1, bit / PARTICIPANT_COUNT, ALL_PENDING & ~(1 << participant)))
                            .as("passes=%x, bit=%d", passes, bit)
                            .isEqualTo(isExpected);
                }
            }
        }
    }
}
