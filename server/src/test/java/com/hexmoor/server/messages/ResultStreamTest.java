package com.hexmoor.server.messages;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultStreamTest implements ResultStream.Handler {
    private final List<List<Number>> decoded = new ArrayList<>();

    @Test
    void chainLinksSurviveRunsSplitsAndForwarding() {
        var random = new SplittableRandom(1);
        var stream = new ResultStream();
        var expected = new ArrayList<List<Number>>();
        for (long position = 1; position <= 5000; position += random.nextInt(3)) {
            long account = position / 400;
            long delta = random.nextBoolean() ? 0 : random.nextLong();
            long amount = random.nextLong() >> random.nextInt(64);
            long minimum = random.nextBoolean() ? -amount : random.nextLong();
            long maximum = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong();
            int code = 1 + (int) position % Outcome.MAX_CODE;
            stream.addChainLink(position, account, delta, amount, 113, code, minimum, maximum);
            expected.add(List.of(position, account, delta, amount, 113, code, minimum, maximum));
            if (random.nextInt(200) == 0) {
                stream.addPassed(position, 0, 0);
            }
        }
        var forwarded = new ResultStream();
        stream.splitIntoParts(2000, part -> {
            assertThat(part.getLength()).isLessThanOrEqualTo(2000);
            ResultStream.decode(new ByteReader(part.toByteArray()), new ResultStream.Handler() {
                @Override
                public void onChainRun(long firstPosition, long account, ByteReader links) {
                    forwarded.addChainRun(firstPosition, account, links);
                }
            });
        });
        var bytes = new ByteWriter();
        forwarded.drainTo(bytes);
        ResultStream.decode(new ByteReader(bytes.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onChainLink(
                    long position,
                    long account,
                    long delta,
                    long amount,
                    int rank,
                    int code,
                    long minimum,
                    long maximum) {
                decoded.add(List.of(position, account, delta, amount, rank, code, minimum, maximum));
            }
        });

        assertThat(decoded).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1100, 4096, 1 << 20})
    void partsFitTheLimitAndHoldEveryRecordInOrder(int maxBytes) {
        var stream = new ResultStream();
        var expected = new ArrayList<List<Number>>();
        for (long position = 1L << 40; expected.size() < 3000; position += 70) {
            stream.addCommittedRange(300, position - 60, position);
            expected.add(List.of(300, position - 60, position));
            stream.addMerged(position - 9, 0x8000_0001, 48);
            expected.add(List.of(position - 9, 0x8000_0001, 48L));
            int outcome = Outcome.markDuplicate(Outcome.encodeLegFailure(Outcome.MAX_CODE, Outcome.MAX_INDEX));
            stream.addOutcome(position, outcome, 6, 78);
            expected.add(List.of(position, outcome, 6L, 78L));
            stream.addRepeat(position + 1, 5, 77);
            expected.add(List.of(position + 1, 5L, 77L));
        }
        stream.splitIntoParts(maxBytes, part -> {
            assertThat(part.getLength()).isLessThanOrEqualTo(maxBytes);
            ResultStream.decode(new ByteReader(part.toByteArray()), this);
        });
        assertThat(decoded).isEqualTo(expected);
    }

    @Override
    public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
        decoded.add(List.of(ledger, firstPosition, lastPosition));
    }

    @Override
    public void onMerged(long position, int pendingParticipants, long tightestRead) {
        decoded.add(List.of(position, pendingParticipants, tightestRead));
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        decoded.add(List.of(position, originalPosition, originalTimeMillis));
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        decoded.add(List.of(position, outcome, originalPosition, originalTimeMillis));
    }
}
