package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The end of a batch. The checksum chain covers every earlier batch and the log's random epoch, so equal cursors mean
 * equal log prefixes. Its low bits count the token revocations before the batch, so whoever has a cursor can tell
 * whether a token table of that log is still current there.
 *
 * @param inputHash in a replica, its ledger's {@link InputHash} through position; 0 in a cursor of the whole log
 */
public record LogCursor(long position, long checksum, long inputHash) {
    /** The empty log; the first operation has position 1. */
    public static final LogCursor START = new LogCursor(0, 0);

    private static final long REVOCATION_COUNT_MASK = 0xFFFF;

    public LogCursor(long position, long checksum) {
        this(position, checksum, InputHash.INITIAL);
    }

    public LogCursor withInputHash(long newInputHash) {
        return new LogCursor(position, checksum, newInputHash);
    }

    public LogCursor withRevocationCount(long revocationCount) {
        return new LogCursor(
                position, (checksum & ~REVOCATION_COUNT_MASK) | (revocationCount & REVOCATION_COUNT_MASK), inputHash);
    }

    /** Returns whether the batch follows revocationCount token revocations, modulo 65,536. */
    public boolean hasRevocationCount(long revocationCount) {
        return ((checksum ^ revocationCount) & REVOCATION_COUNT_MASK) == 0;
    }

    /** Compares the cursors without their input hashes. */
    public boolean hasSamePrefix(LogCursor other) {
        return position == other.position && checksum == other.checksum;
    }

    /** Omits inputHash. */
    public void encode(ByteWriter out) {
        out.writeVarint(position).writeLong(checksum);
    }

    public static LogCursor decode(ByteReader in) {
        return new LogCursor(in.readVarint(), in.readLong());
    }

    public ByteWriter encodeWithInputHash(ByteWriter out) {
        encode(out);
        return out.writeLong(inputHash);
    }

    public static LogCursor decodeWithInputHash(ByteReader in) {
        return decode(in).withInputHash(in.readLong());
    }
}
