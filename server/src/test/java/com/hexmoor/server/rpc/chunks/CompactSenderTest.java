package com.hexmoor.server.rpc.chunks;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The records that a receiver may lack are sent in full. All durations are on the simulated clock. */
class CompactSenderTest {
    private final ChunkChannel channel = new ChunkChannel();

    @Test
    void aChunkIsSentInFullToANodeThatIsNoRecipient() {
        var copy = new ChunkCopy(new BitSet(), ChunkChannel.createCopy(1, 100).chunk());
        channel.senderCache.addCopy(copy);

        checkSentInFull(copy);
    }

    @Test
    void anOldChunkIsSentInFull() {
        ChunkCopy copy = channel.cacheCopy(1);
        channel.harness.runFor(200 * MILLISECOND);

        checkSentInFull(copy);
    }

    @Test
    void aChunkBeyondTheByteLimitOfTheCacheIsSentInFull() {
        ChunkCopy copy = channel.cacheCopy(1);
        // The simulated heap gives the cache its minimum size of 1 MiB.
        for (int sequenceNumber = 2; sequenceNumber <= 5; sequenceNumber++) {
            channel.senderCache.addCopy(ChunkChannel.createCopy(sequenceNumber, 256 << 10));
        }

        checkSentInFull(copy);
    }

    @ParameterizedTest
    @CsvSource({"false, 2 5 6", "true, 2 4 5 6"})
    void aRelayGetsOnlyTheRecordsOfItsSelection(boolean isRoot, String expectedPositions) {
        var records = new ByteWriter();
        // Ledger 3 was added after the relay made its selection.
        for (int[] ledgers : new int[][] {{0, 0}, {1, 1}, {2, 2}, {0, 2}, {2, 1}, {3, 3}, {0, 0}}) {
            var payload = new ByteWriter().writeVarint(1);
            OperationCodec.encode(
                    new Operation()
                            .resetTransfer(0, 1)
                            .addLeg(ledgers[0], 1, -1)
                            .addLeg(ledgers[1], 2, 1),
                    payload);
            records.writeSizedBytes(payload.toByteArray());
        }
        var chunk = new Batch.Chunk(7, 1, 7, records.getArray(), 0, records.getLength());
        var message = MessageType.BATCHES.startMessage();
        new Batch(LogCursor.START, new LogCursor(7, 99), 1000, List.of(chunk)).encode(message);
        var batchOffsets = new IntArrayList();
        batchOffsets.addInt(1);
        var filter = new ChunkFilter(List.of(new RecordSelection(BitSet.valueOf(new long[] {0b101}), isRoot)));

        channel.sender.sendMessage(channel.toReceiver, message, batchOffsets, filter);
        channel.deliverSenderMessages();

        var delivered = new ByteReader(channel.deliveredMessages.getFirst());
        delivered.readByte();
        var positions = new ArrayList<String>();
        Slice.visitRecords(
                Batch.decode(delivered), new int[2], (position, _, _, _, _) -> positions.add(Long.toString(position)));
        assertThat(String.join(" ", positions)).isEqualTo(expectedPositions);
    }

    private void checkSentInFull(ChunkCopy copy) {
        byte[] expected = channel.sendBatch(copy);
        assertThat(channel.toReceiver.messages).containsExactly(expected);
    }
}
