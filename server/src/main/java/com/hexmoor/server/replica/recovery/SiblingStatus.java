package com.hexmoor.server.replica.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.wire.ReplicaReport;

/** The body of a POSITION message. historyBytes includes the archived part of the history. */
public record SiblingStatus(boolean isReady, long historyBytes, ReplicaReport report) {
    public ByteWriter encode(ByteWriter out) {
        report.encode(out.writeBoolean(isReady).writeVarint(historyBytes), 0);
        return out;
    }

    public static SiblingStatus decode(ByteReader in) {
        return new SiblingStatus(in.readBoolean(), in.readVarint(), ReplicaReport.decode(in));
    }
}
