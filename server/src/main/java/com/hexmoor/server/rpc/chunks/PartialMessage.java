package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A received message, and the chunks found so far of those that its sender omitted. */
final class PartialMessage {
    private static final int MAX_VARINT_BYTES = 10;

    final long receivedNanos;
    boolean isFetching;

    /** One more than revisions; the byte count and the records of a chunk belong between two literals. */
    private final List<ByteReader> literals = new ArrayList<>();

    private final List<ChunkRevision> revisions = new ArrayList<>();
    private final Map<ChunkRevision, ChunkCopy> chunks = new HashMap<>();

    private long byteCount;

    private PartialMessage(ByteReader firstLiteral, long receivedNanos) {
        this.receivedNanos = receivedNanos;
        addLiteral(firstLiteral);
    }

    /** Wraps a message from which nothing was omitted. */
    static PartialMessage wrapComplete(ByteReader message, long nowNanos) {
        return new PartialMessage(message, nowNanos);
    }

    /** Decodes a COMPACT message after its type. */
    static PartialMessage decodeCompact(ByteReader in, long nowNanos) {
        var message = new PartialMessage(in.readSection(), nowNanos);
        while (in.hasRemaining()) {
            message.revisions.add(
                    new ChunkRevision(ChunkId.decode(in), readOperationCount(message.literals.getLast())));
            message.addLiteral(in.readSection());
        }
        return message;
    }

    List<ChunkRevision> findMissingRevisions() {
        return revisions.stream()
                .filter(revision -> !chunks.containsKey(revision))
                .toList();
    }

    boolean isMissing(ChunkRevision revision) {
        return revisions.contains(revision) && !chunks.containsKey(revision);
    }

    boolean isComplete() {
        return chunks.keySet().containsAll(revisions);
    }

    void addChunk(ChunkRevision revision, ChunkCopy copy) {
        if (chunks.putIfAbsent(revision, copy) == null) {
            byteCount += (long) copy.chunk().length() * Collections.frequency(revisions, revision);
        }
    }

    /** Drops the copies that may lack records of ledgers, so that they are fetched. */
    void dropCopiesWithout(BitSet ledgers) {
        boolean hasDropped =
                chunks.values().removeIf(copy -> copy.omittedLedgers().intersects(ledgers));
        isFetching &= !hasDropped;
    }

    /** Returns the size of the parts that are present. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns the message as it was before its sender compacted it. */
    ByteReader assemble() {
        if (revisions.isEmpty()) {
            return literals.getFirst();
        }
        var out = new ByteWriter(Math.toIntExact(byteCount + (long) revisions.size() * MAX_VARINT_BYTES));
        for (int index = 0; index < literals.size(); index++) {
            ByteReader literal = literals.get(index);
            out.writeBytes(literal.getArray(), literal.getOffset(), literal.getRemaining());
            if (index < revisions.size()) {
                Batch.Chunk chunk = getChunk(revisions.get(index));
                out.writeVarint(chunk.length()).writeBytes(chunk.bytes(), chunk.offset(), chunk.length());
            }
        }
        return new ByteReader().wrap(out.getArray(), 0, out.getLength());
    }

    /** The literal before an omitted chunk ends with two varints: its sequence number and its operation count. */
    private static int readOperationCount(ByteReader literal) {
        byte[] bytes = literal.getArray();
        int endOffset = literal.getOffset() + literal.getRemaining();
        int offset = Math.max(literal.getOffset(), endOffset - 1);
        // Every byte of a varint except its last is negative.
        while (offset > literal.getOffset() && bytes[offset - 1] < 0) {
            offset--;
        }
        return new ByteReader().wrap(bytes, offset, endOffset - offset).readVarintAsInt();
    }

    private void addLiteral(ByteReader literal) {
        literals.add(literal);
        byteCount += literal.getRemaining();
    }

    private Batch.Chunk getChunk(ChunkRevision revision) {
        return Objects.requireNonNull(chunks.get(revision)).chunk();
    }
}
