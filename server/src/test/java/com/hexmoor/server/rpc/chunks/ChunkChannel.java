package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.collections.IntArrayList;

/** A {@link CompactSender} and a relay's {@link MessageAssembler}, between which the test moves each message. */
final class ChunkChannel {
    static final int RECEIVER = 3;

    final ComponentHarness harness = new ComponentHarness(1, Map.of());
    final NodeRuntime runtime = harness.getRuntime();
    final ChunkCache senderCache = new ChunkCache(runtime);
    final CompactSender sender = new CompactSender(runtime, senderCache);
    final RecordingLink toReceiver = new RecordingLink(RECEIVER);
    final RecordingLink toSender = new RecordingLink(0);
    final List<byte[]> deliveredMessages = new ArrayList<>();
    final MessageAssembler assembler = new MessageAssembler(
            runtime,
            new ChunkCache(runtime),
            (_, in) -> deliveredMessages.add(
                    Arrays.copyOfRange(in.getArray(), in.getOffset(), in.getOffset() + in.getRemaining())));

    private final RecordingLink toGateway = new RecordingLink(1);

    /** Returns a chunk of length bytes that depend on sequenceNumber, with {@link #RECEIVER} as its recipient. */
    static ChunkCopy createCopy(long sequenceNumber, int length) {
        var records = new byte[length];
        new SplittableRandom(sequenceNumber).nextBytes(records);
        var recipients = new BitSet();
        recipients.set(RECEIVER);
        return new ChunkCopy(recipients, new Batch.Chunk(7, sequenceNumber, 1, records, 0, length));
    }

    /** Returns a new chunk of 100 bytes that the sender has cached. */
    ChunkCopy cacheCopy(long sequenceNumber) {
        ChunkCopy copy = createCopy(sequenceNumber, 100);
        senderCache.addCopy(copy);
        return copy;
    }

    /** Sends one batch of the chunks of copies on {@link #toReceiver}, and returns the original message. */
    byte[] sendBatch(ChunkCopy... copies) {
        var message = MessageType.BATCHES.startMessage();
        var batchOffsets = new IntArrayList();
        batchOffsets.addInt(message.getLength());
        List<Batch.Chunk> chunks = Arrays.stream(copies).map(ChunkCopy::chunk).toList();
        new Batch(LogCursor.START, new LogCursor(chunks.size(), 99), 1000, chunks).encode(message);
        sender.sendMessage(toReceiver, message, batchOffsets);
        return message.toByteArray();
    }

    void deliverGatewayCopy(ChunkCopy copy) {
        assembler.onMessage(
                toGateway, new ByteReader(copy.encodeMessage(new ByteWriter()).toByteArray()));
    }

    void deliverSenderMessages() {
        while (!toReceiver.messages.isEmpty() && toSender.isOpen()) {
            assembler.onMessage(toSender, toReceiver.takeMessage());
        }
    }

    /** Lets the receiver fetch what is overdue after durationNanos, and the sender answer. */
    void fetchAfter(long durationNanos) {
        harness.runFor(durationNanos);
        assembler.doWork(runtime.getNanoTime());
        while (!toSender.messages.isEmpty()) {
            ByteReader fetch = toSender.takeMessage();
            fetch.readByte();
            sender.onFetchChunks(toReceiver, fetch);
        }
    }
}
