package com.hexmoor.server.messages;

import com.google.protobuf.CodedOutputStream;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.schema.FetchOutcomes;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Converts ascending positions to and from FETCH_OUTCOMES messages. */
public final class OutcomeRequests {
    private OutcomeRequests() {}

    /** Returns the size at which a request or a reply is split. It leaves room for one more record. */
    public static int getSplitBytes(int maxMessageBytes) {
        return Math.min(maxMessageBytes / 2, 1 << 20);
    }

    /** Returns the messages that request the outcomes of positions from a replica of ledger. */
    public static List<ByteWriter> encodeMessages(
            int ledger, int replyLedger, long sendNanos, LongArrayList positions, int maxMessageBytes) {
        var messages = new ArrayList<ByteWriter>(1);
        for (int index = 0; index < positions.size(); ) {
            var request = FetchOutcomes.newBuilder().setReplyLedger(replyLedger).setSendNanos(sendNanos);
            int byteCount = 0;
            for (long lastPosition = 0;
                    index < positions.size() && byteCount < getSplitBytes(maxMessageBytes);
                    index++) {
                long delta = positions.getLong(index) - lastPosition;
                request.addPositionDeltas(delta);
                byteCount += CodedOutputStream.computeInt64SizeNoTag(delta);
                lastPosition += delta;
            }
            messages.add(SchemaMessages.encodeMessage(ledger, request.build()));
        }
        return messages;
    }

    public static long[] listPositions(FetchOutcomes request) {
        var positions = new long[request.getPositionDeltasCount()];
        for (int index = 0; index < positions.length; index++) {
            positions[index] = (index == 0 ? 0 : positions[index - 1]) + request.getPositionDeltas(index);
        }
        return positions;
    }
}
