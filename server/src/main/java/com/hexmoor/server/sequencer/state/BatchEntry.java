package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.SubmittedChunk;
import com.hexmoor.server.sequencer.log.LogEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;

/**
 * The payload of a batch's log entry: the set of its ledgers, each chunk's first unplaced sequence number, and then the
 * {@link Batch} exactly as relays receive it.
 */
public record BatchEntry(BitSet ledgers, List<Long> firstUnplacedNumbers, Batch batch, int batchOffset) {
    private static final int MAX_OVERHEAD_BYTES_PER_CHUNK = 40;
    private static final int MAX_BATCH_HEADER_BYTES = 80;

    /** Returns the cursor after chunks. epoch is random for the first batch of a log, and otherwise 0. */
    public static LogCursor computeEnd(LogCursor start, long epoch, long timeMillis, List<SubmittedChunk> chunks) {
        long position = start.position();
        long checksum = mixChecksum(start.checksum() ^ epoch, timeMillis);
        var contentChecksum = new CRC32C();
        for (SubmittedChunk submitted : chunks) {
            Batch.Chunk chunk = submitted.chunk();
            position += chunk.operationCount();
            contentChecksum.update(chunk.bytes(), chunk.offset(), chunk.length());
            checksum = mixChecksum(checksum, chunk.session() + chunk.sequenceNumber());
            checksum = mixChecksum(checksum, (position << 32) ^ contentChecksum.getValue());
        }
        return new LogCursor(position, checksum);
    }

    /** Returns a log entry buffer with the payload. This is the only copy of the records into the log. */
    public static ByteWriter encode(LogCursor start, LogCursor end, long timeMillis, List<SubmittedChunk> chunks) {
        var ledgers = new BitSet();
        int byteCount = MAX_BATCH_HEADER_BYTES;
        for (SubmittedChunk submitted : chunks) {
            ledgers.or(submitted.ledgers());
            byteCount += submitted.chunk().length() + MAX_OVERHEAD_BYTES_PER_CHUNK;
        }
        ByteWriter out = LogEntry.createBuffer(byteCount + ledgers.length() / Byte.SIZE);
        out.writeSizedBytes(ledgers.toByteArray()).writeVarint(chunks.size());
        chunks.forEach(submitted -> out.writeVarint(submitted.firstUnplaced()));
        new Batch(
                        start,
                        end,
                        timeMillis,
                        chunks.stream().map(SubmittedChunk::chunk).toList())
                .encode(out);
        return out;
    }

    public static BatchEntry decode(LogEntry entry) {
        ByteReader in = entry.readPayload();
        BitSet ledgers = BitSet.valueOf(in.readSizedBytes());
        var firstUnplacedNumbers = new ArrayList<Long>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            firstUnplacedNumbers.add(in.readVarint());
        }
        int batchOffset = in.getOffset();
        return new BatchEntry(ledgers, firstUnplacedNumbers, Batch.decode(in), batchOffset);
    }

    /** Returns the offsets of the batches in a message of messageLength bytes that ends with entries. */
    public static IntArrayList findBatchOffsets(List<LogEntry> entries, int messageLength) {
        var offsets = new IntArrayList();
        int payloadOffset =
                messageLength - entries.stream().mapToInt(LogEntry::getLength).sum() + LogEntry.HEADER_BYTES;
        for (LogEntry entry : entries) {
            if (entry.getType() == SequencerState.BATCH_ENTRY) {
                offsets.addInt(payloadOffset
                        + decode(entry).batchOffset
                        - entry.readPayload().getOffset());
            }
            payloadOffset += entry.getLength();
        }
        return offsets;
    }

    /** A bijection of checksum for any value, so that equal batches keep diverged logs apart. */
    private static long mixChecksum(long checksum, long value) {
        long mixed = (checksum ^ value) * 0x9E3779B97F4A7C15L;
        return mixed ^ (mixed >>> 29);
    }
}
