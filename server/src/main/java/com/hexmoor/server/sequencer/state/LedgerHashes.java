package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.Slice;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The {@link InputHash} of every ledger at one position. Immutable. */
public final class LedgerHashes {
    static final LedgerHashes EMPTY = new LedgerHashes(0, new long[0]);

    /** A varint with a redundant byte, so no start state of an earlier format version starts with it. */
    private static final byte[] START_STATE_TAG = {(byte) 0x80, 0};

    private final long position;
    private final long[] hashes;

    private LedgerHashes(long position, long[] hashes) {
        this.position = position;
        this.hashes = hashes;
    }

    public long getPosition() {
        return position;
    }

    public long getHash(int ledger) {
        return ledger < hashes.length ? hashes[ledger] : InputHash.INITIAL;
    }

    /** Returns what batch adds to the hash of each of the first ledgerCount ledgers. */
    static long[] sumRecords(Batch batch, int ledgerCount) {
        var sums = new long[ledgerCount];
        var participants = new int[Operation.MAX_PARTICIPANTS];
        try {
            Slice.visitRecords(batch, participants, (recordPosition, bytes, offset, length, participantCount) -> {
                long hash = InputHash.hashPrefixedRecord(recordPosition, batch.timeMillis(), bytes, offset, length);
                for (int index = 0; index < participantCount; index++) {
                    if (participants[index] < ledgerCount) {
                        sums[participants[index]] += hash;
                    }
                }
            });
        } catch (MalformedDataException malformed) {
            // The leader commits records unread, so an exception here would stop every sequencer at every start.
        }
        return sums;
    }

    /** Returns the hashes after the next batch, which ends at endPosition and has the result sums of {@link #sumRecords}. */
    LedgerHashes addSums(long endPosition, long[] sums) {
        long[] next = Arrays.copyOf(hashes, Math.max(hashes.length, sums.length));
        for (int ledger = 0; ledger < sums.length; ledger++) {
            next[ledger] += sums[ledger];
        }
        return new LedgerHashes(endPosition, next);
    }

    boolean contradicts(LedgerHashes other) {
        return position == other.position
                && IntStream.range(0, Math.max(hashes.length, other.hashes.length))
                        .anyMatch(ledger -> getHash(ledger) != other.getHash(ledger));
    }

    /** Writes the first part of a segment's start state. */
    public ByteWriter encode(ByteWriter out) {
        out.writeBytes(START_STATE_TAG, 0, START_STATE_TAG.length).writeVarint(hashes.length);
        Arrays.stream(hashes).forEach(out::writeLong);
        return out;
    }

    /** Returns false for a segment from before format version 4, whose batches add nothing to the hashes. */
    public static boolean isPresent(ByteReader startState) {
        int offset = startState.getOffset();
        return Arrays.equals(
                startState.getArray(),
                offset,
                offset + START_STATE_TAG.length,
                START_STATE_TAG,
                0,
                START_STATE_TAG.length);
    }

    /** Consumes the hashes, if any, of the start state of a segment that starts at position. */
    public static LedgerHashes decode(long position, ByteReader startState) {
        if (!isPresent(startState)) {
            return new LedgerHashes(position, EMPTY.hashes);
        }
        startState.skip(START_STATE_TAG.length);
        var hashes = new long[startState.readCount()];
        Arrays.setAll(hashes, _ -> startState.readLong());
        return new LedgerHashes(position, hashes);
    }
}
