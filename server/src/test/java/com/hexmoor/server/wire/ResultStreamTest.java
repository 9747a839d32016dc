package com.hexmoor.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultStreamTest implements ResultStream.Handler {
    private final List<List<Number>> decoded = new ArrayList<>();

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
}
