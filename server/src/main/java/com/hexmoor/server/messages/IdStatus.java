package com.hexmoor.server.messages;

import com.hexmoor.server.schema.IdStatusProto;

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

    IdStatusProto toProto() {
        return IdStatusProto.newBuilder()
                .setCoverPosition(coverPosition)
                .setIsArchiveStalled(isArchiveStalled)
                .build();
    }

    static IdStatus fromProto(IdStatusProto proto) {
        return new IdStatus(proto.getCoverPosition(), proto.getIsArchiveStalled());
    }
}
