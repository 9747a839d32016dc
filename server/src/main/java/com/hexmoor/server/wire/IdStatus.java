package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * Tells gateways which of a ledger's ids they must look up before sequencing them.
 *
 * @param archivedIdCount the number of ids in the intervals of archived ordered ids, which versions them
 * @param isArchiveStalled whether an id outside those intervals may need an archive that does not answer
 */
public record IdStatus(long archivedIdCount, boolean isArchiveStalled) {
    public static final IdStatus NONE = new IdStatus(0, false);

    public IdStatus mergeWith(IdStatus other) {
        return new IdStatus(
                Math.max(archivedIdCount, other.archivedIdCount), isArchiveStalled || other.isArchiveStalled);
    }

    void encode(ByteWriter out) {
        out.writeVarint(archivedIdCount << 1 | (isArchiveStalled ? 1 : 0));
    }

    static IdStatus decode(ByteReader in) {
        long word = in.readVarint();
        return new IdStatus(word >>> 1, (word & 1) != 0);
    }
}
