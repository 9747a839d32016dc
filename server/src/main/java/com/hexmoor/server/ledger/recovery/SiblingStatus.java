package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.ReplicaReport;

/**
 * The body of a POSITION message.
 *
 * @param historyBytes includes the archived part of the history
 */
public record SiblingStatus(boolean isReady, long historyBytes, ReplicaReport report, long accountCount) {
    public ByteWriter encode(ByteWriter out) {
        report.encode(out.writeBoolean(isReady).writeVarint(historyBytes), 0);
        return out.writeVarint(accountCount);
    }

    public static SiblingStatus decode(ByteReader in) {
        return new SiblingStatus(in.readBoolean(), in.readVarint(), ReplicaReport.decode(in), in.readVarint());
    }
}
