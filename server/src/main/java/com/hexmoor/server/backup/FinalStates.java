package com.hexmoor.server.backup;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.FinalState;
import com.hexmoor.server.schema.Manifest;

/** Adds to a fence the tokens and the layout that its log committed after the last published manifest. */
final class FinalStates {
    private FinalStates() {}

    /**
     * Returns head with the position and the {@link FinalState} of the acknowledgement in store, and with unchanged roots. Returns head
     * itself unless it is a fence whose parent the acknowledging log has committed, which a log on old or emptied disks has not.
     */
    static Manifest applyFinalState(Manifest head, Archive store) {
        FenceAcknowledgement acknowledgement = Manifests.isFence(head) ? FenceObjects.readAcknowledgement(store) : null;
        if (acknowledgement == null
                || !acknowledgement.getFinalState().getManifestHashesList().contains(head.getParentHash())) {
            return head;
        }
        FinalState state = acknowledgement.getFinalState();
        Layout layout = Layout.decode(new ByteReader(state.getLayout().toByteArray()))
                .withAddressesOf(Manifests.decodeLayout(head));
        Manifest.Builder merged = head.toBuilder()
                .setPosition(acknowledgement.getPosition())
                .setTimeMillis(state.getTimeMillis())
                .setTokens(state.getTokens())
                .clearAdminTokenHashes()
                .addAllAdminTokenHashes(state.getAdminTokenHashesList())
                .setLayout(ByteString.copyFrom(layout.toBytes()))
                .setLoggedLayoutVersion(layout.version())
                .setConfiguration(
                        ClusterToml.format(Backup.parseConfiguration(head).withLayout(layout)))
                .setLineage(state.getLineage());
        // An added ledger is complete only through the position of head.
        for (int ledger = head.getRootsCount(); ledger < layout.ledgers().size(); ledger++) {
            merged.addRoots(Manifests.getLedgerRoot(head, ledger));
        }
        return merged.build();
    }
}
