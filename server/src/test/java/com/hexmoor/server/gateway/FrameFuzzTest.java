package com.hexmoor.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Ancestors;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.read.RequestValidator;
import com.hexmoor.server.gateway.submission.OperationValidator;
import com.hexmoor.server.messages.Fuzzing;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Decoders of the client protocol may reject input only with {@link MalformedDataException}. */
class FrameFuzzTest {
    static Stream<byte[]> listEncodedOperations() {
        return SampleFrames.listOperations().stream()
                .flatMap(operation -> Fuzzing.listVariants(out -> OperationCodec.encode(operation, out)));
    }

    static Stream<byte[]> listFrames() {
        return Stream.concat(SampleFrames.listClientFrames().stream(), SampleFrames.listGatewayFrames().stream());
    }

    /** An accepted operation must have one bounded encoding, which is what the id check compares. */
    @MethodSource("listEncodedOperations")
    @FuzzTest(maxDuration = "1m")
    void acceptedOperationHasACanonicalEncoding(byte[] input) {
        var operation = new Operation();
        try {
            OperationCodec.decode(new ByteReader(input == null ? new byte[0] : input), operation);
        } catch (MalformedDataException e) {
            return;
        }
        if (new OperationValidator(Operations.LEDGERS).findDefect(operation) != null) {
            return;
        }
        byte[] encoded = Operations.encode(operation);
        var decoded = new Operation();
        OperationCodec.decode(new ByteReader(encoded), decoded);

        assertThat(encoded.length).isLessThanOrEqualTo(OperationCodec.MAX_ENCODED_BYTES);
        assertThat(decoded.legAmounts).isEqualTo(operation.legAmounts);
        assertThat(decoded.legAccounts).isEqualTo(operation.legAccounts);
        assertThat(decoded.legLedgers).isEqualTo(operation.legLedgers);
        assertThat(Operations.encode(decoded)).isEqualTo(encoded);
        assertThat(OperationCodec.decodeParticipants(new ByteReader(encoded), new int[Operation.MAX_PARTICIPANTS]))
                .isEqualTo(operation.participantCount);
    }

    @MethodSource("listFrames")
    @FuzzTest(maxDuration = "1m")
    void frameIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> {
            switch (in.readByte()) {
                case FrameType.HELLO -> Hello.decode(in);
                case FrameType.WELCOME -> Welcome.decode(in);
                case FrameType.GOODBYE -> Reply.Failure.decodeBody(in);
                case FrameType.RESULTS -> ResultFrame.decode(in, new IgnoredResults());
                case FrameType.REQUEST -> checkRequest(RequestFrame.decode(in).request());
                case FrameType.REPLY -> decodeRecords(ReplyFrame.decode(in).reply());
                default -> {}
            }
        });
    }

    private static void checkRequest(Request request) {
        if (new RequestValidator(Operations.LEDGERS.size()).findDefect(request) == null) {
            var scope = new Scope(List.of(new ScopeRange(Operations.USD, 1, 2)));
            new AccessPolicy(Operations.LEDGERS)
                    .checkRequest(
                            new Token(1, "", "bank", 2, TokenRole.ADMIN, scope, false, Token.NO_EXPIRY, Ancestors.NONE),
                            request);
        }
        assertThat(Request.decode(new ByteReader(SampleFrames.encodeFrame(request::encode))))
                .isEqualTo(request);
    }

    private static void decodeRecords(Reply reply) {
        if (reply instanceof Reply.Records records) {
            var operation = new Operation();
            for (RecordPage.Cursor cursor = records.page().openCursor(); cursor.readNext(); ) {
                cursor.decodeOperation(operation);
            }
        }
    }

    private static final class IgnoredResults implements ResultFrame.Handler {
        @Override
        public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {}

        @Override
        public void onError(long operationNumber, ErrorCode code, String message) {}
    }
}
