package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * Tells gateways which of a ledger's ids they must look up before sequencing them.
 *
 * @param coverPosition the position through which ids may need the archive, which versions the intervals of those ids
 * @param isArchiveStalled whether an id outside those intervals may need an archive that does not answer
 */
public record IdStatus(long coverPosition, boolean isArchiveStalled) {
    public static final IdStatus NONE = new IdStatus(0, false);

    public IdStatus mergeWith(IdStatus other) {
        return new IdStatus(Math.max(coverPosition, other.coverPosition), isArchiveStalled || other.isArchiveStalled);
    }

    void encode(ByteWriter out) {
        out.writeVarint(coverPosition << 1 | (isArchiveStalled ? 1 : 0));
    }

    static IdStatus decode(ByteReader in) {
        long word = in.readVarint();
        return new IdStatus(word >>> 1, (word & 1) != 0);
    }
}
