package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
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

    /** Decodes the rest of a message; no bytes mean {@link #ALL}. */
    public static RecordSelection decode(ByteReader in) {
        return in.hasRemaining() ? new RecordSelection(BitSet.valueOf(in.readSizedBytes()), in.readBoolean()) : ALL;
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeSizedBytes(omittedLedgers.toByteArray()).writeBoolean(isRoot);
    }

    public boolean includesAll() {
        return omittedLedgers.isEmpty();
    }
}
