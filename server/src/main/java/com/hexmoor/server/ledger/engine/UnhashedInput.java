package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.engine.plan.PlanInput;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;

/** The executed records that the sequencers' {@link InputHash} omits: those from before format version 4, or before a restore. */
final class UnhashedInput {
    private final long restoredPosition;
    /** As of the end of the last whole input. */
    private long sum;

    private long lastPosition;
    /** The hashes of the records of the input in progress, some of which the sequencers may cover. */
    private long pendingSum;

    private long pendingLastPosition;

    UnhashedInput(long restoredPosition) {
        this.restoredPosition = restoredPosition;
    }

    /** Returns the sum of the hashes of these records. It is arbitrary inside the input that has the first hashed one. */
    long getSum() {
        return sum + pendingSum;
    }

    /** Returns the position of the last of these records, or 0. It is valid only while the input hash is INITIAL. */
    long getLastPosition() {
        return lastPosition > restoredPosition ? lastPosition : 0;
    }

    /** Returns the sum of the hashes of all records through cursor, which is the end of the last input. */
    long getTotalHash(LogCursor cursor) {
        return sum + getSequencedHash(cursor);
    }

    /** Takes executed operations of an input that follows start. */
    void addOperations(LogCursor start, PlanInput executed) {
        if (getSequencedHash(start) == InputHash.INITIAL) {
            pendingSum += executed.sumInputHashes();
            pendingLastPosition = executed.positions[executed.count - 1];
        }
    }

    void finishInput(LogCursor start, LogCursor end) {
        if (getSequencedHash(start) == InputHash.INITIAL) {
            sum += pendingSum - getSequencedHash(end);
            pendingSum = 0;
            lastPosition = Math.max(lastPosition, pendingLastPosition);
        }
    }

    /** Stores the total, because the cluster that loads it may have a later restoredPosition. */
    void encode(LogCursor cursor, ByteWriter out) {
        out.writeLong(getTotalHash(cursor)).writeVarint(lastPosition);
    }

    void decode(LogCursor cursor, ByteReader in) {
        sum = in.readLong() - getSequencedHash(cursor);
        lastPosition = in.readVarint();
    }

    private long getSequencedHash(LogCursor cursor) {
        return cursor.position() <= restoredPosition ? InputHash.INITIAL : cursor.inputHash();
    }
}
