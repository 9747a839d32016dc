package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a batch from id shards. Its chunks have no records, and are followed by one chunk without operations for each shard.
 *
 * <pre>
 * shard's chunk: sections in ascending order
 * section:       signed varint ledger or SHAPES, varint byte count, items
 * item:          varint position delta, varint length, a leg record or a shape
 * shape:         participant count, ledgers; for a root also leg count, condition count, and the ledger of each
 * </pre>
 */
public final class LegBatch {
    /** The section that describes multi-ledger operations. */
    public static final int SHAPES = -1;

    public static final int NO_SECTION = Integer.MAX_VALUE;

    private static final int SHARD_BITS = 6;
    private static final int MAX_SHARD_COUNT = 1 << SHARD_BITS;

    private final ByteReader[] sections;
    private final int[] nextSubjects;
    private final ByteReader[] items;
    /** By shard: the position of its next item above its index, or Long.MAX_VALUE. */
    private final long[] keys;

    // The current item, with its length prefix.
    public long position;
    public final byte[] bytes;
    public int offset;
    public int length;

    /** batch must be decoded from one array. */
    public LegBatch(Batch batch) {
        List<Batch.Chunk> chunks = batch.chunks();
        int firstIndex = chunks.size();
        while (firstIndex > 0 && chunks.get(firstIndex - 1).operationCount() == 0) {
            firstIndex--;
        }
        bytes = chunks.isEmpty() ? new byte[0] : chunks.getFirst().bytes();
        sections = new ByteReader[chunks.size() - firstIndex];
        nextSubjects = new int[sections.length];
        items = new ByteReader[sections.length];
        keys = new long[sections.length];
        for (int shard = 0; shard < sections.length; shard++) {
            Batch.Chunk chunk = chunks.get(firstIndex + shard);
            sections[shard] = new ByteReader(bytes).wrap(bytes, chunk.offset(), chunk.length());
            readSubject(shard);
        }
    }

    /** Starts the next section of any shard, and returns its ledger, SHAPES or NO_SECTION. */
    public int openNextSection() {
        int subject = NO_SECTION;
        for (int next : nextSubjects) {
            subject = Math.min(subject, next);
        }
        Arrays.fill(keys, Long.MAX_VALUE);
        for (int shard = 0; shard < sections.length && subject != NO_SECTION; shard++) {
            if (nextSubjects[shard] == subject) {
                items[shard] = sections[shard].readSection();
                keys[shard] = items[shard].readVarint() << SHARD_BITS | shard;
                readSubject(shard);
            }
        }
        return subject;
    }

    /** Advances to the section's next item in position order, and returns false at its end. */
    public boolean readNextItem() {
        long key = Long.MAX_VALUE;
        for (long candidate : keys) {
            // The next shard is random, so a mask replaces the branch.
            key += (candidate - key) & ((candidate - key) >> 63);
        }
        if (key == Long.MAX_VALUE) {
            return false;
        }
        int shard = (int) key & (MAX_SHARD_COUNT - 1);
        ByteReader in = items[shard];
        position = key >>> SHARD_BITS;
        offset = in.getOffset();
        in.skip(in.readVarintAsInt());
        length = in.getOffset() - offset;
        keys[shard] = in.hasRemaining() ? key + (in.readShortVarint() << SHARD_BITS) : Long.MAX_VALUE;
        return true;
    }

    public static void encodeShape(Operation transfer, boolean isForRoot, ByteWriter out) {
        writeLedgers(transfer.participants, transfer.participantCount, out);
        if (isForRoot) {
            writeLedgers(transfer.legLedgers, transfer.legCount, out);
            writeLedgers(transfer.conditionLedgers, transfer.conditionCount, out);
        }
    }

    public static void decodeShape(ByteReader in, Operation transfer) {
        transfer.participantCount = readLedgers(in, transfer.participants);
        if (in.hasRemaining()) {
            transfer.legCount = readLedgers(in, transfer.legLedgers);
            transfer.conditionCount = readLedgers(in, transfer.conditionLedgers);
        }
    }

    private static void writeLedgers(int[] ledgers, int count, ByteWriter out) {
        out.writeByte(count);
        for (int index = 0; index < count; index++) {
            if (ledgers[index] < 0x80) {
                out.writeByte(ledgers[index]);
            } else {
                out.writeVarint(ledgers[index]);
            }
        }
    }

    private static int readLedgers(ByteReader in, int[] ledgers) {
        int count = in.readByte();
        for (int index = 0; index < count; index++) {
            ledgers[index] = in.readVarintAsInt();
        }
        return count;
    }

    private void readSubject(int shard) {
        nextSubjects[shard] = sections[shard].hasRemaining() ? (int) sections[shard].readSignedVarint() : NO_SECTION;
    }
}
