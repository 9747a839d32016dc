package com.hexmoor.server.rpc.chunks;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Fuzzing;
import com.hexmoor.server.messages.MessageType;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** An input reaches a sender that caches one chunk, or a receiver that has one chunk and waits for another. */
class ChunkFuzzTest {
    static Stream<byte[]> listMessages() {
        var channel = new ChunkChannel();
        ChunkCopy copy = channel.cacheCopy(1);
        ChunkId id = ChunkId.computeFrom(copy.chunk());
        channel.sendBatch(copy, channel.cacheCopy(2));
        byte[] compact = channel.toReceiver.messages.getFirst();
        return Stream.<Consumer<ByteWriter>>of(
                        copy::encodeMessage,
                        out -> out.writeBytes(compact, 0, compact.length),
                        out -> id.encode(MessageType.FETCH_CHUNKS.startMessage(out)),
                        out -> id.encode(MessageType.CHUNK_UNAVAILABLE.startMessage(out)))
                .flatMap(Fuzzing::listVariants);
    }

    @MethodSource("listMessages")
    @FuzzTest(maxDuration = "1m")
    void messageIsHandledOrMalformed(byte[] input) {
        var channel = new ChunkChannel();
        channel.sendBatch(channel.cacheCopy(1));
        channel.deliverSenderMessages();
        channel.deliverGatewayCopy(ChunkChannel.createCopy(2, 100));

        Fuzzing.checkDecoder(input, in -> {
            if (MessageType.read(in) == MessageType.FETCH_CHUNKS) {
                channel.sender.onFetchChunks(channel.toReceiver, in);
            } else {
                channel.assembler.onMessage(channel.toSender, new ByteReader(input));
            }
        });

        channel.fetchAfter(5 * MILLISECOND);
        channel.deliverSenderMessages();
    }
}
