package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * What a replica periodically tells every relay.
 *
 * @param serving false while the replica recovers, or while its disk is nearly full
 * @param saturated see {@link ClusterHealth.Ledger}
 */
public record ReplicaReport(
        long executedPosition, boolean serving, boolean saturated, List<Long> saturatedAccounts, List<Hash> hashes) {
    /** A hash that every replica of the ledger has at position: of its outcomes, and perhaps of its accounts too. */
    public record Hash(long position, boolean coversAccounts, long value) {}

    public void encode(ByteWriter out) {
        out.writeVarint(executedPosition).writeBoolean(serving).writeBoolean(saturated);
        out.writeVarint(saturatedAccounts.size());
        saturatedAccounts.forEach(out::writeVarint);
        out.writeVarint(hashes.size());
        hashes.forEach(hash ->
                out.writeVarint(hash.position).writeBoolean(hash.coversAccounts).writeLong(hash.value));
    }

    public static ReplicaReport decode(ByteReader in) {
        var report = new ReplicaReport(
                in.readVarint(), in.readBoolean(), in.readBoolean(), new ArrayList<>(), new ArrayList<>());
        for (int count = in.readCount(); count > 0; count--) {
            report.saturatedAccounts.add(in.readVarint());
        }
        for (int count = in.readCount(); count > 0; count--) {
            report.hashes.add(new Hash(in.readVarint(), in.readBoolean(), in.readLong()));
        }
        return report;
    }
}
