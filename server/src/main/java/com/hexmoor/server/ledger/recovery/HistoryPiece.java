package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;

/**
 * The body of a HISTORY message.
 *
 * @param isLast whether the piece ends the reply
 * @param records none, or the records that follow afterPosition, through a mark
 */
public record HistoryPiece(long afterPosition, boolean isLast, ByteReader records) {
    /** The afterPosition of a reply without records to a replica that has executed another log. */
    static final long CONTRADICTED = Long.MAX_VALUE;

    public static HistoryPiece decode(ByteReader in) {
        return new HistoryPiece(in.readVarint(), in.readBoolean(), in);
    }
}
