package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.InputChecksum;
import com.hexmoor.server.messages.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * The body of a POSITION message.
 *
 * @param historyBytes includes the archived part of the history
 * @param isUnconfirmed see {@link CopyConfirmation}
 * @param inputChecksum of the range of positions that the request ended with, as two varints, once it is computed
 */
public record SiblingStatus(
        boolean isReady,
        long historyBytes,
        ReplicaReport report,
        long accountCount,
        boolean isUnconfirmed,
        @Nullable InputChecksum inputChecksum) {
    public ByteWriter encode(ByteWriter out) {
        report.encode(out.writeBoolean(isReady).writeVarint(historyBytes), 0);
        out.writeVarint(accountCount).writeBoolean(isUnconfirmed);
        return inputChecksum == null ? out : inputChecksum.encode(out);
    }

    public static SiblingStatus decode(ByteReader in) {
        return new SiblingStatus(
                in.readBoolean(),
                in.readVarint(),
                ReplicaReport.decode(in),
                in.readVarint(),
                in.readBoolean(),
                in.hasRemaining() ? InputChecksum.decode(in) : null);
    }
}
