package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.SiblingStatusProto;

/**
 * The body of a POSITION message.
 *
 * @param historyBytes includes the archived part of the history
 * @param isBehindLog see {@link CatchUp#isBehindLog}
 * @param hasUncertifiedInput whether it has records that neither the input hash nor a certified checkpoint covers
 */
public record SiblingStatus(
        boolean isReady, long historyBytes, ReplicaReport report, boolean isBehindLog, boolean hasUncertifiedInput) {
    public ByteWriter encodeMessage(int ledger) {
        return SchemaMessages.encodeMessage(
                ledger,
                SiblingStatusProto.newBuilder()
                        .setIsReady(isReady)
                        .setHistoryBytes(historyBytes)
                        .setReport(report.toProto(0))
                        .setIsBehindLog(isBehindLog)
                        .setHasUncertifiedInput(hasUncertifiedInput)
                        .build());
    }

    public static SiblingStatus decode(ByteReader in) {
        SiblingStatusProto proto = SchemaMessages.parseBody(SiblingStatusProto.parser(), in);
        return new SiblingStatus(
                proto.getIsReady(),
                proto.getHistoryBytes(),
                ReplicaReport.fromProto(proto.getReport()),
                proto.getIsBehindLog(),
                proto.getHasUncertifiedInput());
    }
}
