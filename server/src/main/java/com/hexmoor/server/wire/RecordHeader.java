package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import java.util.Arrays;

/** A reusable view of a record's ledgers and of the key that it claims on an id shard. It decodes no legs. */
public final class RecordHeader {
    public final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    public int participantCount;
    public int tag;

    public long space;
    public long high;
    public long low;

    /** The bytes after the key. */
    public final ByteReader remainder = new ByteReader();

    private int operationOffset;
    private int endOffset;

    /** Parses a principal and the operation that follows it. */
    public RecordHeader parsePayload(byte[] bytes, int offset, int length) {
        ByteReader in = remainder.wrap(bytes, offset, length);
        space = in.readShortVarint();
        operationOffset = in.getOffset();
        endOffset = offset + length;
        tag = bytes[operationOffset];
        participantCount = OperationCodec.decodeParticipants(in, participants);
        if (opensAccount() || tag == Operation.CREATE_LEDGER.getTag()) {
            space = -tag;
            high = participants[0];
            low = opensAccount() ? in.readVarint() : 0;
        } else {
            high = in.readLong();
            low = in.readLong();
        }
        return this;
    }

    public boolean opensAccount() {
        return tag == Operation.OPEN_ACCOUNT.getTag();
    }

    /** Every use of one id has the same shard, whatever its ledgers. */
    public int computeShard(int shardCount) {
        long hash = (high * 0xD6E8FEB86659FD93L + low) * 0x9E3779B97F4A7C15L;
        return (int) (((hash >>> Integer.SIZE) * shardCount) >>> Integer.SIZE);
    }

    /** Compares the operations without their principals. */
    public boolean hasSameContent(RecordHeader other) {
        return Arrays.equals(
                remainder.getArray(),
                operationOffset,
                endOffset,
                other.remainder.getArray(),
                other.operationOffset,
                other.endOffset);
    }
}
