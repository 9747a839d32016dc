package com.hexmoor.server.rpc.chunks;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.Slice;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A chunk that the leader refused, and the part of it that its gateway resent, have the same checksum. */
class ChunkRevisionTest {
    /** Has a CRC32C of 0, and therefore does not change the checksum of the bytes that follow it. */
    private static final byte[] REVOKED_RECORDS = HexFormat.of().parseHex("ab9be09b");

    private final ChunkChannel channel = new ChunkChannel();
    private final ChunkCopy resent = createRevision(new byte[0], 200);
    private final ChunkCopy refused = createRevision(REVOKED_RECORDS, 201);

    @BeforeEach
    void checkCollision() {
        assertThat(refused.computeId()).isEqualTo(resent.computeId());
    }

    @Test
    void senderThatCachesOnlyTheRefusedRevisionSendsTheRecords() {
        channel.senderCache.addCopy(refused);

        byte[] expected = channel.sendBatch(resent);

        assertThat(channel.toReceiver.messages).containsExactly(expected);
    }

    @Test
    void receiverThatCachesTheRefusedRevisionFetchesTheResentOne() {
        channel.senderCache.addCopy(resent);
        channel.deliverGatewayCopy(refused);
        byte[] expected = channel.sendBatch(resent);
        channel.deliverSenderMessages();

        channel.fetchAfter(5 * MILLISECOND);
        channel.deliverSenderMessages();

        assertThat(channel.deliveredMessages).containsExactly(expected);
    }

    @Test
    void lateCopyOfTheRefusedRevisionCompletesNoMessage() {
        channel.senderCache.addCopy(resent);
        byte[] expected = channel.sendBatch(resent);
        channel.deliverSenderMessages();

        channel.deliverGatewayCopy(refused);
        channel.deliverGatewayCopy(resent);

        assertThat(channel.deliveredMessages).containsExactly(expected);
    }

    @Test
    void fetchThatReturnsTheRefusedRevisionClosesTheLink() {
        channel.senderCache.addCopy(resent);
        channel.sendBatch(resent);
        channel.deliverSenderMessages();
        channel.senderCache.addCopy(refused);

        channel.fetchAfter(5 * MILLISECOND);
        channel.deliverSenderMessages();

        assertThat(channel.deliveredMessages).isEmpty();
        assertThat(channel.toSender.isOpen()).isFalse();
    }

    @Test
    void chunkWithMoreRecordsThanItsOperationCountIsMalformed() {
        var payload = new ByteWriter().writeVarint(1);
        OperationCodec.encode(
                new Operation().resetTransfer(0, 1).addLeg(0, 1, -1).addLeg(0, 2, 1), payload);
        var records = new ByteWriter().writeSizedBytes(payload.toByteArray()).writeSizedBytes(payload.toByteArray());
        var chunk = new Batch.Chunk(7, 1, 1, records.getArray(), 0, records.getLength());

        assertThatThrownBy(() -> Slice.visitRecords(chunk, 10, new int[2], (_, _, _, _, _) -> {}))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("operationCount=1");
    }

    private static ChunkCopy createRevision(byte[] prefix, int operationCount) {
        ChunkCopy base = ChunkChannel.createCopy(300, 100);
        byte[] records = ByteBuffer.allocate(prefix.length + base.chunk().length())
                .put(prefix)
                .put(base.chunk().bytes())
                .array();
        return new ChunkCopy(base.recipients(), new Batch.Chunk(7, 300, operationCount, records, 0, records.length));
    }
}
