package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.messages.SubmittedChunk;
import com.hexmoor.server.rpc.chunks.ChunkCopier;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A gateway's chunks that the leader has not yet placed, in the order of their sequence numbers. */
final class ChunkQueue {
    private static final int MAX_CHUNKS_IN_FLIGHT = 512;
    private static final long MAX_BYTES_IN_FLIGHT = 8 << 20;

    /** An estimate of the heap of a chunk's objects, here and in the gateway's tracker. */
    private static final long CHUNK_OVERHEAD_BYTES = 1024;

    private record PendingChunk(
            Batch.Chunk chunk, BitSet ledgers, ChunkTokens tokens, long appendNanos, long minPosition) {}

    private final long session;
    private final ChunkCopier copier;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ArrayDeque<PendingChunk> chunksInFlight = new ArrayDeque<>();
    private final ArrayDeque<PendingChunk> chunksToSend = new ArrayDeque<>();
    private long nextSequenceNumber = 1;
    private long lastSentSequenceNumber;
    private long lastResentSequenceNumber;
    private long unplacedBytes;
    private long bytesInFlight;

    ChunkQueue(long session, ChunkCopier copier) {
        this.copier = copier;
        this.session = session;
    }

    long appendChunk(ChunkTokens tokens, byte[] records, int offset, int length, long nowNanos, long minPosition) {
        int operationCount = tokens.getOperationCount();
        if (operationCount <= 0 || length > SequencerClient.MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException(
                    "chunk has operationCount=" + operationCount + " and length=" + length + " (maximum 256 KiB)");
        }
        byte[] copy = Arrays.copyOfRange(records, offset, offset + length);
        var chunk = new Batch.Chunk(session, nextSequenceNumber, operationCount, copy, 0, length);
        chunksToSend.add(new PendingChunk(chunk, findLedgers(chunk), tokens, nowNanos, minPosition));
        unplacedBytes += length;
        return nextSequenceNumber++;
    }

    long getLastSentSequenceNumber() {
        return lastSentSequenceNumber;
    }

    void discardUnsentChunks() {
        while (nextSequenceNumber - 1 > lastSentSequenceNumber) {
            unplacedBytes -= chunksToSend.removeLast().chunk.length();
            nextSequenceNumber--;
        }
    }

    long getUnplacedBytes() {
        // The objects of one window of chunks take a fixed amount.
        int excessCount = Math.max(0, chunksInFlight.size() + chunksToSend.size() - MAX_CHUNKS_IN_FLIGHT);
        return unplacedBytes + excessCount * CHUNK_OVERHEAD_BYTES;
    }

    long getUnplacedAgeNanos(long nowNanos) {
        PendingChunk oldest = findOldestChunk();
        return oldest == null ? 0 : nowNanos - oldest.appendNanos;
    }

    /** Returns whether the oldest chunk may have a placement that the sequencers have evicted. */
    boolean mayHaveEvictedPlacement(long evictionLimitPosition) {
        PendingChunk oldest = findOldestChunk();
        return oldest != null
                && oldest.chunk.sequenceNumber() <= lastResentSequenceNumber
                && oldest.minPosition < evictionLimitPosition;
    }

    /** Makes the next send start again at the oldest chunk, because placements may have been lost. */
    void resendChunksInFlight() {
        lastResentSequenceNumber = lastSentSequenceNumber;
        requeueChunksInFlight();
    }

    private @Nullable PendingChunk findOldestChunk() {
        return chunksInFlight.isEmpty() ? chunksToSend.peek() : chunksInFlight.peek();
    }

    private void requeueChunksInFlight() {
        while (!chunksInFlight.isEmpty()) {
            chunksToSend.addFirst(chunksInFlight.removeLast());
        }
        bytesInFlight = 0;
    }

    void sendChunks(Link link, long epochMillis, ByteWriter out) {
        while (!chunksToSend.isEmpty()
                && chunksInFlight.size() < MAX_CHUNKS_IN_FLIGHT
                && bytesInFlight < MAX_BYTES_IN_FLIGHT) {
            chunksInFlight.add(chunksToSend.removeFirst());
            Batch.Chunk chunk = chunksInFlight.getLast().chunk;
            bytesInFlight += chunk.length();
            lastSentSequenceNumber = Math.max(lastSentSequenceNumber, chunk.sequenceNumber());
            new SubmittedChunk(
                            chunksInFlight.getFirst().chunk.sequenceNumber(),
                            epochMillis,
                            chunksInFlight.getLast().ledgers,
                            copier.sendCopies(chunk, link.getPeer()),
                            chunksInFlight.getLast().tokens.getTokenIds(),
                            chunk)
                    .encode(MessageType.APPEND_CHUNK.startMessage(out.clear()));
            link.send(out);
        }
    }

    /** Returns null unless sequenceNumber is the oldest chunk's. Any other placement is a repeat, or is reported again when its chunk is resent. */
    Batch.@Nullable Chunk removePlacedChunk(long sequenceNumber) {
        boolean wasInFlight = !chunksInFlight.isEmpty();
        ArrayDeque<PendingChunk> queue = wasInFlight ? chunksInFlight : chunksToSend;
        if (queue.isEmpty() || queue.getFirst().chunk.sequenceNumber() != sequenceNumber) {
            return null;
        }
        Batch.Chunk chunk = queue.removeFirst().chunk;
        unplacedBytes -= chunk.length();
        bytesInFlight -= wasInFlight ? chunk.length() : 0;
        return chunk;
    }

    /**
     * Removes the records that revokedIds submitted or approved from the chunk with sequenceNumber, which no leader can sequence as it is, and
     * returns their offsets. The rest keeps its number. The leader has dropped the later chunks, so all are resent.
     */
    BitSet removeRevokedOperations(long sequenceNumber, long[] revokedIds) {
        requeueChunksInFlight();
        // An emptied chunk can be skipped only at the head. A later one is refused again when it is resent.
        if (chunksToSend.isEmpty() || chunksToSend.getFirst().chunk.sequenceNumber() != sequenceNumber) {
            return new BitSet();
        }
        PendingChunk refused = chunksToSend.removeFirst();
        BitSet offsets =
                refused.tokens.findOperations(Arrays.stream(revokedIds).boxed().collect(Collectors.toSet()));
        var in = new ByteReader(refused.chunk.bytes());
        var records = new ByteWriter();
        ChunkTokens tokens = refused.tokens.copyWithout(offsets);
        for (int offset = 0; in.hasRemaining(); offset++) {
            int start = in.getOffset();
            in.skip(in.readCount());
            if (!offsets.get(offset)) {
                records.writeBytes(in.getArray(), start, in.getOffset() - start);
            }
        }
        unplacedBytes += records.getLength() - refused.chunk.length();
        if (!records.isEmpty()) {
            var chunk = new Batch.Chunk(
                    session, sequenceNumber, tokens.getOperationCount(), records.toByteArray(), 0, records.getLength());
            chunksToSend.addFirst(
                    new PendingChunk(chunk, findLedgers(chunk), tokens, refused.appendNanos, refused.minPosition));
        }
        return offsets;
    }

    private BitSet findLedgers(Batch.Chunk chunk) {
        var ledgers = new BitSet();
        var batch = new Batch(LogCursor.START, LogCursor.START, 0, List.of(chunk));
        Slice.visitRecords(batch, participants, (_, _, _, _, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                ledgers.set(participants[index]);
            }
        });
        return ledgers;
    }
}
