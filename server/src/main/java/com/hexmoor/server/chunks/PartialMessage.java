package com.hexmoor.server.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.wire.Batch;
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

    /** One more than ids; the byte count and the records of a chunk belong between two literals. */
    private final List<ByteReader> literals = new ArrayList<>();

    private final List<ChunkId> ids = new ArrayList<>();
    private final Map<ChunkId, ChunkCopy> chunks = new HashMap<>();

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
            message.ids.add(ChunkId.decode(in));
            message.addLiteral(in.readSection());
        }
        return message;
    }

    List<ChunkId> findMissingIds() {
        return ids.stream().filter(id -> !chunks.containsKey(id)).toList();
    }

    boolean isMissing(ChunkId id) {
        return ids.contains(id) && !chunks.containsKey(id);
    }

    boolean isComplete() {
        return chunks.keySet().containsAll(ids);
    }

    void addChunk(ChunkId id, ChunkCopy copy) {
        if (chunks.putIfAbsent(id, copy) == null) {
            byteCount += (long) copy.chunk().length() * Collections.frequency(ids, id);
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
        if (ids.isEmpty()) {
            return literals.getFirst();
        }
        var out = new ByteWriter(Math.toIntExact(byteCount + (long) ids.size() * MAX_VARINT_BYTES));
        for (int index = 0; index < literals.size(); index++) {
            ByteReader literal = literals.get(index);
            out.writeBytes(literal.getArray(), literal.getOffset(), literal.getRemaining());
            if (index < ids.size()) {
                Batch.Chunk chunk = getChunk(ids.get(index));
                out.writeVarint(chunk.length()).writeBytes(chunk.bytes(), chunk.offset(), chunk.length());
            }
        }
        return new ByteReader().wrap(out.getArray(), 0, out.getLength());
    }

    private void addLiteral(ByteReader literal) {
        literals.add(literal);
        byteCount += literal.getRemaining();
    }

    private Batch.Chunk getChunk(ChunkId id) {
        return Objects.requireNonNull(chunks.get(id)).chunk();
    }
}
