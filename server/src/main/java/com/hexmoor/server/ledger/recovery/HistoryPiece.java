package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;

/**
 * The body of a HISTORY message, after its request id.
 *
 * @param isLast whether the piece ends the reply
 * @param records none, or the records that follow afterPosition, through a mark
 */
public record HistoryPiece(long afterPosition, boolean isLast, ByteReader records) {

    public static HistoryPiece decode(ByteReader in) {
        return new HistoryPiece(in.readVarint(), in.readBoolean(), in);
    }
}
