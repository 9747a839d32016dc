package com.hexmoor.server.chunks;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.config.IdShards;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.config.Role;
import java.util.BitSet;

/**
 * The records that a relay needs: those of every ledger but omittedLedgers and, for a root, all multi-ledger ones. A ledger
 * that is added later is therefore included. omittedLedgers must not change. If shardCount is positive, it
 * instead selects the records of one id shard.
 */
public record RecordSelection(BitSet omittedLedgers, boolean isRoot, int shardIndex, int shardCount) {
    public static final RecordSelection ALL = new RecordSelection(new BitSet(), false);

    public RecordSelection(BitSet omittedLedgers, boolean isRoot) {
        this(omittedLedgers, isRoot, 0, 0);
    }

    public static RecordSelection createForRelay(ClusterConfig cluster, NodeConfig relay, BitSet servedLedgers) {
        if (relay.role() == Role.SHARD) {
            var shards = new IdShards(cluster);
            return new RecordSelection(new BitSet(), false, shards.getShardIndex(relay), shards.getShardCount());
        }
        var omittedLedgers = new BitSet();
        omittedLedgers.set(0, cluster.ledgers().size());
        omittedLedgers.andNot(servedLedgers);
        return new RecordSelection(
                omittedLedgers, new RelayTree(cluster).getRoot(relay.zone()).index() == relay.index());
    }

    /** Decodes the rest of a message; no bytes mean {@link #ALL}. */
    public static RecordSelection decode(ByteReader in) {
        return in.hasRemaining()
                ? new RecordSelection(
                        BitSet.valueOf(in.readSizedBytes()), in.readBoolean(), in.readByte(), in.readByte())
                : ALL;
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeSizedBytes(omittedLedgers.toByteArray())
                .writeBoolean(isRoot)
                .writeByte(shardIndex)
                .writeByte(shardCount);
    }

    public boolean includesAll() {
        return omittedLedgers.isEmpty() && shardCount <= 1;
    }
}
