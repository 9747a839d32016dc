package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.TransferDefinition;
import com.hexmoor.protocol.codec.Varints;
import com.hexmoor.server.ledger.history.HistoryRecord;
import java.util.function.LongPredicate;

/** Reads the legs that a plain transfer has on one ledger, in place. Scans use it before they decode a whole operation. */
final class PlainLegs {
    private static final int ID_BYTES = 2 * Long.BYTES;

    final long[] accounts = new long[Operation.MAX_LEGS];
    final long[] amounts = new long[Operation.MAX_LEGS];
    int count;

    private final int ledger;

    /** Every decoded record must name ledger. */
    PlainLegs(int ledger) {
        this.ledger = ledger;
    }

    /** Returns false if record is another kind of operation, which needs a {@link RecordDecoder}. */
    boolean tryDecode(HistoryRecord record) {
        byte[] bytes = record.bytes;
        int tagOffset = Varints.findShortEnd(bytes, record.payloadOffset);
        if (bytes[tagOffset] == TransferDefinition.PAIR_TAG) {
            decodePair(bytes, Varints.findShortEnd(bytes, tagOffset + 1) + ID_BYTES);
            return true;
        }
        if (bytes[tagOffset] == TransferDefinition.TAG) {
            decodeGeneralForm(bytes, tagOffset + 1);
            return true;
        }
        return false;
    }

    /** Returns whether isSelected accepts the account of a decoded leg. */
    boolean hasAccount(LongPredicate isSelected) {
        for (int leg = 0; leg < count; leg++) {
            if (isSelected.test(accounts[leg])) {
                return true;
            }
        }
        return false;
    }

    private void decodePair(byte[] bytes, int firstOffset) {
        int secondOffset = Varints.findEnd(bytes, firstOffset);
        accounts[0] = Varints.decode(bytes, firstOffset);
        accounts[1] = Varints.decode(bytes, secondOffset);
        amounts[0] = Varints.decodeSigned(bytes, Varints.findEnd(bytes, secondOffset));
        amounts[1] = -amounts[0];
        count = 2;
    }

    private void decodeGeneralForm(byte[] bytes, int startOffset) {
        int offset = startOffset + 1;
        int participantIndex = -1;
        for (int index = 0; index < bytes[startOffset]; index++) {
            participantIndex = Varints.decodeShort(bytes, offset) == ledger ? index : participantIndex;
            offset = Varints.findShortEnd(bytes, offset);
        }
        int legCount = bytes[offset + ID_BYTES];
        offset += ID_BYTES + 2;
        count = 0;
        int amountOffset = 0;
        int sign = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int header = bytes[offset] & 0xFF;
            int accountOffset = offset + 1;
            offset = Varints.findEnd(bytes, accountOffset);
            sign = -sign;
            if ((header & TransferDefinition.NEGATES_PREVIOUS) == 0) {
                sign = 1;
                amountOffset = offset;
                offset = Varints.findEnd(bytes, offset);
            }
            if ((header & ~TransferDefinition.NEGATES_PREVIOUS) == participantIndex) {
                accounts[count] = Varints.decode(bytes, accountOffset);
                amounts[count++] = sign * Varints.decodeSigned(bytes, amountOffset);
            }
        }
    }
}
