package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import java.util.Arrays;

/**
 * What an id shard sends a ledger instead of a transfer. Each follows a principal of 0, like an operation in a record.
 * Other operations keep the encoding of {@link OperationCodec}.
 *
 * <pre>
 * pair:  tag, ledger, account, account, first amount
 * part:  tag, participant count, ledgers, own ledger, leg count, flags, own legs, END, own conditions, END, [expiry]
 * reuse: tag, ledger, outcome, original position, original time
 * </pre>
 */
public final class LegRecords {
    /** The tag of a two-leg transfer in the log. */
    public static final int TAG_PAIR_WITH_ID = 5;

    public static final int TAG_PAIR = 6;
    public static final int TAG_REUSE = 8;

    private static final int TAG_PART = 7;
    private static final int HAS_EXPIRY = 0x20;
    private static final int NEGATES_PREVIOUS = 0x80;
    private static final int END = 0xFF;
    private static final int OTHER_LEDGER = Integer.MAX_VALUE;

    /** An operation whose id was already claimed. Only its first ledger receives it; outcome is REPEAT or a conflict. */
    public record Reuse(int outcome, long originalPosition, long originalTimeMillis) {
        public void encode(int ledger, ByteWriter out) {
            out.writeByte(TAG_REUSE).writeVarint(ledger).writeVarint(outcome);
            out.writeVarint(originalPosition).writeVarint(originalTimeMillis);
        }

        public static Reuse decode(ByteReader in) {
            in.readByte();
            in.readVarint();
            return new Reuse(in.readVarintAsInt(), in.readVarint(), in.readVarint());
        }
    }

    private LegRecords() {}

    public static int peekTag(ByteReader in) {
        return in.getArray()[in.getOffset()];
    }

    public static void encodePart(Operation transfer, int ledger, ByteWriter out) {
        out.writeByte(TAG_PART).writeByte(transfer.participantCount);
        for (int index = 0; index < transfer.participantCount; index++) {
            out.writeVarint(transfer.participants[index]);
        }
        boolean hasExpiry = transfer.expiresAtMicros != Operation.NO_EXPIRY;
        out.writeVarint(ledger)
                .writeByte(transfer.legCount)
                .writeByte(transfer.conditionCount | (hasExpiry ? HAS_EXPIRY : 0));
        long previousAmount = 0;
        for (int leg = 0; leg < transfer.legCount; leg++) {
            if (transfer.legLedgers[leg] == ledger) {
                boolean negatesPrevious = transfer.legAmounts[leg] == -previousAmount;
                previousAmount = transfer.legAmounts[leg];
                out.writeByte(leg | (negatesPrevious ? NEGATES_PREVIOUS : 0)).writeVarint(transfer.legAccounts[leg]);
                if (!negatesPrevious) {
                    out.writeSignedVarint(previousAmount);
                }
            }
        }
        out.writeByte(END);
        for (int condition = 0; condition < transfer.conditionCount; condition++) {
            if (transfer.conditionLedgers[condition] == ledger) {
                out.writeByte(condition).writeVarint(transfer.conditionAccounts[condition]);
                out.writeSignedVarint(transfer.conditionMinimums[condition]);
                out.writeSignedVarint(transfer.conditionMaximums[condition]);
            }
        }
        out.writeByte(END);
        if (hasExpiry) {
            out.writeLong(transfer.expiresAtMicros);
        }
    }

    /** Decodes a leg record or a whole operation. A reuse becomes a transfer without legs. */
    public static void decode(ByteReader in, Operation operation) {
        int tag = peekTag(in);
        if (tag < TAG_PAIR) {
            OperationCodec.decode(in, operation);
            return;
        }
        operation.resetTransfer(0, 0).participantCount = decodeParticipants(in, operation.participants);
        if (tag == TAG_PART) {
            decodePart(in, operation);
        } else if (tag == TAG_PAIR) {
            int ledger = operation.participants[0];
            long firstAccount = in.readVarint();
            long secondAccount = in.readVarint();
            long amount = in.readSignedVarint();
            operation.addLeg(ledger, firstAccount, amount).addLeg(ledger, secondAccount, -amount);
        }
    }

    /** Like {@link OperationCodec#decodeParticipants}, for a leg record or a whole operation. */
    public static int decodeParticipants(ByteReader in, int[] participants) {
        if (peekTag(in) != TAG_PART) {
            return OperationCodec.decodeParticipants(in, participants);
        }
        in.readByte();
        int count = in.readByte();
        for (int index = 0; index < count; index++) {
            participants[index] = in.readVarintAsInt();
        }
        return count;
    }

    private static void decodePart(ByteReader in, Operation transfer) {
        int ledger = in.readVarintAsInt();
        transfer.legCount = in.readByte();
        int flags = in.readByte();
        transfer.conditionCount = flags & ~HAS_EXPIRY;
        Arrays.fill(transfer.legLedgers, 0, transfer.legCount, OTHER_LEDGER);
        Arrays.fill(transfer.conditionLedgers, 0, transfer.conditionCount, OTHER_LEDGER);
        long amount = 0;
        for (int header = in.readByte(); header != END; header = in.readByte()) {
            int leg = header & ~NEGATES_PREVIOUS;
            transfer.legLedgers[leg] = ledger;
            transfer.legAccounts[leg] = in.readVarint();
            amount = header == leg ? in.readSignedVarint() : -amount;
            transfer.legAmounts[leg] = amount;
        }
        for (int condition = in.readByte(); condition != END; condition = in.readByte()) {
            transfer.conditionLedgers[condition] = ledger;
            transfer.conditionAccounts[condition] = in.readVarint();
            transfer.conditionMinimums[condition] = in.readSignedVarint();
            transfer.conditionMaximums[condition] = in.readSignedVarint();
        }
        if ((flags & HAS_EXPIRY) != 0) {
            transfer.expiresAtMicros = in.readLong();
        }
    }
}
