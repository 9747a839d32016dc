package com.hexmoor.server.rpc.chunks;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.SubscribeBatches;
import java.util.BitSet;

/**
 * The records that a relay needs: those of every ledger but omittedLedgers and, for a root, all multi-ledger ones. A ledger
 * that is added later is therefore included. omittedLedgers must not change.
 */
public record RecordSelection(BitSet omittedLedgers, boolean isRoot) {
    public static final RecordSelection ALL = new RecordSelection(new BitSet(), false);

    public static RecordSelection createForRelay(ClusterConfig cluster, NodeConfig relay, BitSet servedLedgers) {
        var omittedLedgers = new BitSet();
        omittedLedgers.set(0, cluster.ledgers().size());
        omittedLedgers.andNot(servedLedgers);
        return new RecordSelection(
                omittedLedgers, new RelayTree(cluster).getRoot(relay.zone()).index() == relay.index());
    }

    /** Returns the selection in request. */
    public static RecordSelection fromRequest(SubscribeBatches request) {
        return new RecordSelection(SchemaMessages.toLedgerSet(request.getOmittedLedgersList()), request.getIsRoot());
    }

    public SubscribeBatches.Builder startRequest() {
        return SubscribeBatches.newBuilder()
                .addAllOmittedLedgers(omittedLedgers.stream().boxed().toList())
                .setIsRoot(isRoot);
    }

    public boolean includesAll() {
        return omittedLedgers.isEmpty();
    }
}
