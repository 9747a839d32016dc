package com.hexmoor.server.objects.manifest;

import com.google.protobuf.ByteString;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.schema.RootReportProto;
import org.jspecify.annotations.Nullable;

/**
 * A replica's statement that root is a correct successor of the committed root, and that the store with storeId has what it adds.
 *
 * @param parent the hash of the committed root, or null if the ledger has none
 * @param proposer the index of the node that has uploaded root. A report from another zone commits it.
 */
public record RootReport(ObjectRef root, @Nullable Sha256 parent, long endPosition, int proposer, long storeId) {
    public static RootReport fromProto(RootReportProto proto) {
        return new RootReport(
                ObjectRef.fromProto(proto.getRoot()),
                proto.getParentHash().isEmpty() ? null : new Sha256(proto.getParentHash()),
                proto.getEndPosition(),
                proto.getProposer(),
                proto.getStoreId());
    }

    public RootReportProto toProto() {
        return RootReportProto.newBuilder()
                .setRoot(root.toProto())
                .setParentHash(parent == null ? ByteString.EMPTY : parent.bytes())
                .setEndPosition(endPosition)
                .setProposer(proposer)
                .setStoreId(storeId)
                .build();
    }
}
