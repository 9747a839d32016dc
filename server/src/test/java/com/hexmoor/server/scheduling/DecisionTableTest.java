package com.hexmoor.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecisionTableTest {
    private final DecisionTable table = new DecisionTable();

    @ParameterizedTest
    @ValueSource(longs = {1, 40, 4096})
    void tableMatchesAListUnderRandomRemovals(long positionStride) {
        var random = new Random(1);
        var expected = new ArrayList<Long>();
        for (long position = positionStride; position < 20_000 * positionStride; position += positionStride) {
            // Ids are reused, so they stay proportional to the number of decisions.
            assertThat(table.createDecision(position).id).isLessThan(2000);
            expected.add(position);
            while (expected.size() > 500 + random.nextInt(500)) {
                long removed = expected.remove(random.nextInt(expected.size()));
                table.removeDecision(table.findDecision(removed));
                assertThat(table.findDecision(removed)).isNull();
            }
        }
        var actual = new ArrayList<Long>();
        for (Decision decision = table.getOldest(); decision != null; decision = table.getNewer(decision)) {
            actual.add(decision.position);
        }
        assertThat(actual).isEqualTo(expected).hasSize(table.getCount());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 50, 2000})
    void searchesInAndOutOfOrderFindExactlyTheUndecidedOperations(int meanRunLength) {
        var random = new Random(1);
        var undecided = new ArrayDeque<Long>();
        for (long created = 1; created < 20_000; created++) {
            // The XOR makes positions non-monotonic, as on a relay.
            long position = (created + 8) ^ 5;
            table.createDecision(position);
            undecided.addLast(position);
            if (random.nextInt(meanRunLength) == 0) {
                long searched = position - random.nextInt(300);
                Decision found = table.findDecision(searched);
                assertThat(found == null ? 0 : found.position).isEqualTo(undecided.contains(searched) ? searched : 0);
            }
            while (undecided.size() > created % 200) {
                Decision oldest = table.findDecision(undecided.getFirst());
                assertThat(oldest.position).isEqualTo(undecided.removeFirst());
                table.removeDecision(oldest);
            }
        }
    }

    @Test
    void participantsBeyondThePackedFormAreKept() {
        for (int[] expected : new int[][] {{0, 4095, 1, 2, 3}, {4096, 1}, {1, 2, 3, 4, 5, 6}, {7, 8}}) {
            Decision decision = table.createDecision(1);
            decision.setParticipants(expected, expected.length);

            assertThat(IntStream.range(0, decision.getParticipantCount())
                            .map(decision::getParticipant)
                            .toArray())
                    .isEqualTo(expected);
            table.removeDecision(decision);
        }
    }

    @Test
    void rewrittenReadsHoldOnlyOwnRanksThroughTheFirstOwnFailure() {
        Decision source = table.createDecision(1);
        source.addRead(Rank.FIRST_LEG, LegRead.encodeFailure(Outcome.ACCOUNT_FROZEN));
        source.addOwnRead(Rank.FIRST_LEG + 1, LegRead.PASSED);
        source.addOwnRead(Rank.FIRST_CONDITION, LegRead.encodeFailure(Outcome.CONDITION_FAILED));
        source.addOwnRead(Rank.FIRST_CONDITION + 1, LegRead.encodeFailure(Outcome.ACCOUNT_NOT_FOUND));
        Decision target = table.createDecision(2);
        target.addReads(new ByteReader(source.writeOwnReads(new ByteWriter()).toByteArray()));
        assertThat(~target.pendingLow).isEqualTo(1L << (Rank.FIRST_LEG + 1));
        assertThat(~target.pendingHigh).isEqualTo(1L << (Rank.FIRST_CONDITION - Long.SIZE));
        assertThat(Decision.toOutcome(target.failure))
                .isEqualTo(Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0));
    }
}
