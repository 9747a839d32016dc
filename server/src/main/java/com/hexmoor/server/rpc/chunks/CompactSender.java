package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Sends a sequencer's messages without the records that the receiver has from a gateway. */
public final class CompactSender {
    /** Older records are sent in full, because either cache could drop them before the receiver needs them. */
    private static final long MAX_AGE_NANOS = 200_000_000;

    private final NodeRuntime runtime;
    private final ChunkCache cache;
    private final ByteWriter out = new ByteWriter();
    private final ByteWriter literal = new ByteWriter();
    private final ByteWriter lengthField = new ByteWriter(16);
    private long omittedBytes;

    public CompactSender(NodeRuntime runtime, ChunkCache cache) {
        this.runtime = runtime;
        this.cache = cache;
        runtime.registerMetric(
                "hexmoor_chunk_omitted_bytes_total", "Bytes of records that were sent by id.", () -> omittedBytes);
    }

    /** Sends message, which has an encoded {@link Batch} at each of the ascending batchOffsets. */
    public void sendMessage(Link link, ByteWriter message, IntArrayList batchOffsets) {
        sendMessage(link, message, batchOffsets, null);
    }

    /** Like {@link #sendMessage(Link, ByteWriter, IntArrayList)}; filter selects among the records that are not sent by id. */
    public void sendMessage(Link link, ByteWriter message, IntArrayList batchOffsets, @Nullable ChunkFilter filter) {
        byte[] bytes = message.getArray();
        int literalOffset = 0;
        MessageType.COMPACT.startMessage(out.clear());
        for (int index = 0; index < batchOffsets.size() && (filter != null || !cache.isEmpty()); index++) {
            int batchOffset = batchOffsets.getInt(index);
            Batch batch = Batch.decode(new ByteReader().wrap(bytes, batchOffset, message.getLength() - batchOffset));
            for (Batch.Chunk chunk : batch.chunks()) {
                ChunkId id = ChunkId.computeFrom(chunk);
                // The byte count is replaced too, because a relay's records may be fewer.
                int countOffset = chunk.offset()
                        - lengthField.clear().writeVarint(chunk.length()).getLength();
                if (wasSentTo(link.getPeer(), id, chunk.operationCount())) {
                    writeLiteral(bytes, literalOffset, countOffset);
                    id.encode(out);
                    literalOffset = chunk.offset() + chunk.length();
                    omittedBytes += chunk.length();
                } else if (filter != null) {
                    ByteWriter records = filter.filterRecords(chunk);
                    literal.writeBytes(bytes, literalOffset, countOffset - literalOffset);
                    literal.writeVarint(records.getLength()).writeBytes(records);
                    literalOffset = chunk.offset() + chunk.length();
                }
            }
        }
        if (literalOffset == 0) {
            MessageFragments.sendMessage(link, message);
        } else {
            writeLiteral(bytes, literalOffset, message.getLength());
            MessageFragments.sendMessage(link, out);
        }
    }

    /** Answers a FETCH_CHUNKS message. */
    public void onFetchChunks(Link link, ByteReader message) {
        while (message.hasRemaining()) {
            ChunkId id = ChunkId.decode(message);
            ChunkCache.Entry entry = cache.findEntry(id);
            if (entry == null) {
                id.encode(MessageType.CHUNK_UNAVAILABLE.startMessage(out.clear()));
            } else {
                entry.copy().encodeMessage(out);
            }
            link.send(out);
        }
    }

    private boolean wasSentTo(int node, ChunkId id, int operationCount) {
        ChunkCache.Entry entry = cache.findEntry(id);
        return entry != null
                && entry.copy().chunk().operationCount() == operationCount
                && entry.copy().recipients().get(node)
                && runtime.getNanoTime() - entry.receivedNanos() < MAX_AGE_NANOS;
    }

    private void writeLiteral(byte[] bytes, int fromOffset, int toOffset) {
        literal.writeBytes(bytes, fromOffset, toOffset - fromOffset);
        out.writeVarint(literal.getLength()).writeBytes(literal);
        literal.clear();
    }
}
