package com.hexmoor.server.sequencer;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.Fuzzing;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SubmittedChunk;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class GatewayProtocolFuzzTest {
    static Stream<byte[]> listMessages() {
        var creation =
                new TokenCommand.Create("ab", "bank", TokenRole.READ, new Scope(List.of(new ScopeRange(0, 1, 2))));
        var chunk = new SubmittedChunk(
                1,
                1_800_000_000_000L,
                BitSet.valueOf(new long[] {5}),
                BitSet.valueOf(new long[] {6}),
                new long[] {1, 300},
                new Batch.Chunk(7, 1, 1, new byte[4], 0, 4));
        return Stream.<Consumer<ByteWriter>>of(
                        out -> chunk.encode(MessageType.APPEND_CHUNK.startMessage(out)),
                        out -> creation.encode(out.writeByte(MessageType.COMMAND.getNumber())),
                        out -> SequencerGroup.createConfig(new UUID(1, 1), Map.of())
                                .layout()
                                .encode(out.writeByte(MessageType.LAYOUT.getNumber())),
                        out -> creation.applyTo(TokenTable.EMPTY)
                                .encode(out.writeByte(MessageType.TOKEN_TABLE.getNumber())))
                .flatMap(Fuzzing::listVariants);
    }

    @MethodSource("listMessages")
    @FuzzTest(maxDuration = "1m")
    void messageIsDecodedOrMalformed(byte[] input) {
        Fuzzing.checkDecoder(input, in -> {
            switch (MessageType.read(in)) {
                case APPEND_CHUNK -> SubmittedChunk.decode(in);
                case LAYOUT -> Layout.decode(in);
                case COMMAND -> TokenCommand.decode(in);
                case TOKEN_TABLE -> TokenTable.decode(in);
                default -> {}
            }
        });
    }
}
