package com.hexmoor.server.messages;

import com.hexmoor.server.schema.IdStatusProto;

/**
 * Tells gateways which of a ledger's ids they must look up before sequencing them.
 *
 * @param coverPosition the position through which ids may need the archive, which versions the intervals of those ids
 * @param isArchiveStalled whether an id outside those intervals may need an archive that does not answer
 * @param lacksDigests whether unordered ids may need the archive too, because their digests are still being built
 */
public record IdStatus(long coverPosition, boolean isArchiveStalled, boolean lacksDigests) {
    public static final IdStatus NONE = new IdStatus(0, false, false);

    public IdStatus mergeWith(IdStatus other) {
        return new IdStatus(
                Math.max(coverPosition, other.coverPosition),
                isArchiveStalled || other.isArchiveStalled,
                lacksDigests || other.lacksDigests);
    }

    IdStatusProto toProto() {
        return IdStatusProto.newBuilder()
                .setCoverPosition(coverPosition)
                .setIsArchiveStalled(isArchiveStalled)
                .setLacksDigests(lacksDigests)
                .build();
    }

    static IdStatus fromProto(IdStatusProto proto) {
        return new IdStatus(proto.getCoverPosition(), proto.getIsArchiveStalled(), proto.getLacksDigests());
    }
}
