package com.hexmoor.protocol.codec;

import com.hexmoor.protocol.effect.ClaimedKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Moves money between accounts. The constants are public for the engine's fast path, which decodes in place.
 *
 * <pre>
 * pair:    tag, ledger, id, account, account, first amount      (two opposite legs on one ledger and nothing else)
 * general: tag, participant count, ledgers, id, leg count, flags, legs, conditions, [expiry], [reference], [extension flags, [data]]
 * </pre>
 *
 * A wide or overriding transfer has the general form with a tag of its own, which the fast path does not decode.
 */
public final class TransferDefinition extends OperationDefinition {
    public static final int TAG = 1;
    public static final int PAIR_TAG = 5;
    static final int EXTENDED_TAG = 10;
    public static final int CONDITION_COUNT_MASK = 0x1F;
    public static final int HAS_EXPIRY = 0x20;
    private static final int HAS_REFERENCE = 0x40;
    private static final int HAS_EXTENSION = 0x80;

    // The extension flags.
    private static final int HAS_DATA = 0x01;
    private static final int OVERRIDES_STATE = 0x02;

    public static final int NEGATES_PREVIOUS = 0x80;

    TransferDefinition() {
        super(TAG, ClaimedKey.ID, Privilege.TRANSFER);
    }

    @Override
    void encode(Operation operation, ByteWriter out) {
        long[] amounts = operation.legAmounts;
        if (computeFlags(operation) == 0
                && operation.legCount == 2
                && operation.participantCount == 1
                && amounts[0] == -amounts[1]) {
            out.writeByte(PAIR_TAG).writeVarint(operation.legLedgers[0]);
            out.writeLong(operation.idHigh).writeLong(operation.idLow);
            out.writeVarint(operation.legAccounts[0]).writeVarint(operation.legAccounts[1]);
            out.writeSignedVarint(amounts[0]);
            return;
        }
        encodeGeneralForm(
                operation, out.writeByte(operation.isWide() || operation.overridesState ? EXTENDED_TAG : TAG));
    }

    /** Writes what follows the tag. */
    static void encodeGeneralForm(Operation operation, ByteWriter out) {
        long[] amounts = operation.legAmounts;
        int flags = computeFlags(operation);
        out.writeByte(operation.participantCount);
        for (int index = 0; index < operation.participantCount; index++) {
            out.writeVarint(operation.participants[index]);
        }
        out.writeLong(operation.idHigh).writeLong(operation.idLow);
        out.writeVarint(operation.legCount).writeByte(flags);
        for (int leg = 0; leg < operation.legCount; leg++) {
            boolean negatesPrevious = leg > 0 && amounts[leg] == -amounts[leg - 1];
            out.writeByte(
                    operation.findParticipant(operation.legLedgers[leg]) | (negatesPrevious ? NEGATES_PREVIOUS : 0));
            out.writeVarint(operation.legAccounts[leg]);
            if (!negatesPrevious) {
                out.writeSignedVarint(amounts[leg]);
            }
        }
        for (int condition = 0; condition < operation.conditionCount; condition++) {
            out.writeByte(operation.findParticipant(operation.conditionLedgers[condition]));
            out.writeVarint(operation.conditionAccounts[condition]);
            out.writeSignedVarint(operation.conditionMinimums[condition]);
            out.writeSignedVarint(operation.conditionMaximums[condition]);
        }
        if ((flags & HAS_EXPIRY) != 0) {
            out.writeLong(operation.expiresAtMicros);
        }
        if ((flags & HAS_REFERENCE) != 0) {
            OperationFields.writeText(operation, out);
        }
        if ((flags & HAS_EXTENSION) != 0) {
            out.writeByte((operation.hasData ? HAS_DATA : 0) | (operation.overridesState ? OVERRIDES_STATE : 0));
        }
        if (operation.hasData) {
            out.writeSizedBytes(operation.data);
        }
    }

    @Override
    void decode(int encodedTag, ByteReader in, Operation operation) {
        if (encodedTag != PAIR_TAG) {
            decodeGeneralForm(in, operation);
            return;
        }
        int ledger = in.readVarintAsInt();
        operation.participantCount = 1;
        operation.participants[0] = ledger;
        operation.resetTransfer(in.readLong(), in.readLong());
        long firstAccount = in.readVarint();
        long secondAccount = in.readVarint();
        long amount = in.readSignedVarint();
        operation.addLeg(ledger, firstAccount, amount).addLeg(ledger, secondAccount, -amount);
    }

    @Override
    int decodeParticipants(int encodedTag, ByteReader in, int[] participants) {
        return readParticipants(encodedTag, in, participants);
    }

    /** Every tag but PAIR_TAG precedes the general form. */
    static int readParticipants(int encodedTag, ByteReader in, int[] participants) {
        int count = encodedTag == PAIR_TAG ? 1 : OperationFields.checkCount(in.readByte(), participants.length);
        for (int index = 0; index < count; index++) {
            participants[index] = in.readVarintAsInt();
        }
        return count;
    }

    @Override
    boolean updatesAccount() {
        return false;
    }

    @Override
    @Nullable
    String findInvalidValue(Operation operation) {
        if (operation.isWide() && operation.participantCount > 1) {
            return describeWideLedgers(operation.legCount);
        }
        return operation.legCount < 2 ? "legs has " + operation.legCount + " elements; the minimum is 2" : null;
    }

    /** Returns the message for a wide transfer that names several ledgers. */
    public static String describeWideLedgers(int legCount) {
        return "legs has " + legCount + " elements; above " + Operation.MAX_LEGS
                + ", all legs and conditions must be on one ledger";
    }

    private static int computeFlags(Operation operation) {
        return operation.conditionCount
                | (operation.expiresAtMicros == Operation.NO_EXPIRY ? 0 : HAS_EXPIRY)
                | (operation.textLength == Operation.NO_REFERENCE ? 0 : HAS_REFERENCE)
                | (operation.hasData || operation.overridesState ? HAS_EXTENSION : 0);
    }

    static void decodeGeneralForm(ByteReader in, Operation operation) {
        operation.participantCount = OperationFields.checkCount(in.readByte(), operation.participants.length);
        for (int index = 0; index < operation.participantCount; index++) {
            operation.participants[index] = in.readVarintAsInt();
        }
        operation.resetTransfer(in.readLong(), in.readLong());
        int legCount = OperationFields.checkCount(in.readVarintAsInt(), Operation.MAX_WIDE_LEGS);
        int flags = in.readByte();
        long amount = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int header = in.readByte();
            int ledger = getParticipant(operation, header & ~NEGATES_PREVIOUS);
            long account = in.readVarint();
            amount = (header & NEGATES_PREVIOUS) != 0 ? -amount : in.readSignedVarint();
            operation.addLeg(ledger, account, amount);
        }
        int conditionCount = OperationFields.checkCount(flags & CONDITION_COUNT_MASK, Operation.MAX_CONDITIONS);
        for (int condition = 0; condition < conditionCount; condition++) {
            int ledger = getParticipant(operation, in.readByte());
            operation.addCondition(ledger, in.readVarint(), in.readSignedVarint(), in.readSignedVarint());
        }
        if ((flags & HAS_EXPIRY) != 0) {
            operation.expiresAtMicros = in.readLong();
        }
        if ((flags & HAS_REFERENCE) != 0) {
            OperationFields.readText(in, operation);
        }
        if ((flags & HAS_EXTENSION) != 0) {
            decodeExtension(in, operation);
        }
    }

    private static void decodeExtension(ByteReader in, Operation operation) {
        int extensionFlags = in.readByte();
        if (extensionFlags == 0 || extensionFlags > (HAS_DATA | OVERRIDES_STATE)) {
            throw new MalformedDataException("unknown extension flags=" + extensionFlags);
        }
        operation.overridesState = (extensionFlags & OVERRIDES_STATE) != 0;
        if ((extensionFlags & HAS_DATA) != 0) {
            int length = OperationFields.checkCount(in.readCount(), Operation.MAX_DATA_BYTES);
            int offset = in.skip(length);
            operation.setData(Arrays.copyOfRange(in.getArray(), offset, offset + length));
        }
    }

    private static int getParticipant(Operation operation, int index) {
        return operation.participants[OperationFields.checkCount(index, operation.participantCount - 1)];
    }
}
