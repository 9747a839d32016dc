package com.hexmoor.server.shard;

import com.hexmoor.server.storage.ids.IdRecords;
import com.hexmoor.server.wire.Batch;
import java.util.Arrays;
import java.util.TreeMap;

/** A shard's records of one batch, from their claims until their legs are sent. */
final class ClaimedBatch {
    final Batch batch;
    final byte[] bytes;
    final long receivedNanos;
    /** The first use of each id that is not fresh, by the position that uses it again. */
    final TreeMap<Long, IdRecords.Original> originals = new TreeMap<>();

    int recordCount;
    int pendingCheckCount;

    /** For each record: its position relative to the batch's start, and the offset and length of its payload. */
    private int[] fields;

    ClaimedBatch(Batch batch, byte[] bytes, int shardCount, long receivedNanos) {
        this.batch = batch;
        this.bytes = bytes;
        this.receivedNanos = receivedNanos;
        fields = new int[3 * ((int) (batch.end().position() - batch.start().position()) * 5 / 4 / shardCount + 8)];
    }

    void addRecord(long position, int offset, int length) {
        if (3 * recordCount == fields.length) {
            fields = Arrays.copyOf(fields, 2 * fields.length);
        }
        fields[3 * recordCount] = (int) (position - batch.start().position());
        fields[3 * recordCount + 1] = offset;
        fields[3 * recordCount++ + 2] = length;
    }

    long getPosition(int index) {
        return batch.start().position() + fields[3 * index];
    }

    int getOffset(int index) {
        return fields[3 * index + 1];
    }

    int getLength(int index) {
        return fields[3 * index + 2];
    }
}
