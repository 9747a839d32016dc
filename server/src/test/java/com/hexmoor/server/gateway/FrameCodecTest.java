package com.hexmoor.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.SubmitFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameCodecTest {
    @ParameterizedTest
    @MethodSource("com.hexmoor.server.gateway.SampleFrames#listRequests")
    void requestSurvivesARoundTrip(Request request) {
        var in = new ByteReader(SampleFrames.encodeFrame(request::encode));

        assertThat(Request.decode(in)).isEqualTo(request);
        assertThat(in.hasRemaining()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("com.hexmoor.server.gateway.SampleFrames#listReplies")
    void replySurvivesARoundTrip(Reply reply) {
        var in = new ByteReader(SampleFrames.encodeFrame(reply::encode));

        assertThat(Reply.decode(in)).usingRecursiveComparison().isEqualTo(reply);
        assertThat(in.hasRemaining()).isFalse();
    }

    @Test
    void consecutiveResultsTakeThreeBytesAndRepeatedRefusalsTwo() {
        var results = new ResultFrame();
        results.addOutcome(1L << 40, Outcome.COMMITTED, 1L << 40, 1L << 41);
        results.addError(1L << 40, new Reply.Failure(ErrorCode.OVERLOADED, "full"));
        int startLength = results.getFrame().getLength();

        results.addOutcome((1L << 40) + 1, Outcome.COMMITTED, (1L << 40) + 1, 1L << 41);
        results.addError((1L << 40) + 2, new Reply.Failure(ErrorCode.OVERLOADED, "full"));

        assertThat(results.getFrame().getLength() - startLength).isEqualTo(5);
    }

    @Test
    void alternatingRefusalsSendEachMessageOnce() {
        var errors = List.of(
                new Reply.Failure(ErrorCode.OVERLOADED, "ledger USD"),
                new Reply.Failure(ErrorCode.OVERLOADED, "ledger EUR"),
                new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, "ledger EUR"));
        var expected =
                IntStream.range(0, 100).mapToObj(index -> errors.get(index % 3)).toList();
        var results = new ResultFrame();
        results.addError(0, errors.get(2));
        results.clear();
        IntStream.range(0, 100).forEach(index -> results.addError(index, expected.get(index)));

        var decoded = new ArrayList<Reply.Failure>();
        var in = new ByteReader(results.getFrame().toByteArray());
        in.readByte();
        ResultFrame.decode(in, new ResultFrame.Handler() {
            @Override
            public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {}

            @Override
            public void onError(long operationNumber, ErrorCode code, String message) {
                decoded.add(new Reply.Failure(code, message));
            }
        });

        assertThat(decoded).isEqualTo(expected);
        assertThat(results.getFrame().getLength()).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 127, 128, OperationCodec.MAX_ENCODED_BYTES})
    void itemPrefixIsTheVarintOfItsLength(int length) {
        var item = new byte[length];
        new SplittableRandom(1).nextBytes(item);
        var out = new ByteWriter(1);

        int prefixOffset = SubmitFrame.startItem(out);
        SubmitFrame.finishItem(out.writeBytes(item, 0, length), prefixOffset);

        assertThat(out.toByteArray())
                .isEqualTo(new ByteWriter().writeSizedBytes(item).toByteArray());
    }
}
