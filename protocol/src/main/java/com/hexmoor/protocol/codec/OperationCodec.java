package com.hexmoor.protocol.codec;

/**
 * The canonical encoding of an operation: equal content gives equal bytes, so the id check compares bytes.
 *
 * <pre>
 * pair:     tag, ledger, id, account, account, first amount      (two opposite legs on one ledger and nothing else)
 * transfer: tag, participant count, ledgers, id, leg count, flags, legs, conditions, [expiry], [reference]
 * open:     tag, ledger, account, opening balance, overdraft limit, state
 * update:   tag, ledger, id, account, overdraft limit, state
 * create:   tag, ledger, code
 * </pre>
 *
 * The ledgers come first so that a batch is sliced without decoding the rest.
 */
public final class OperationCodec {
    /** An upper bound on the encoded size of any operation. */
    public static final int MAX_ENCODED_BYTES = 2560;

    public static final int TAG_TRANSFER = OperationKind.TRANSFER.getTag();
    public static final int TAG_PAIR = 5;
    public static final int CONDITION_COUNT_MASK = 0x1F;
    public static final int HAS_EXPIRY = 0x20;
    private static final int HAS_REFERENCE = 0x40;
    public static final int NEGATES_PREVIOUS = 0x80;

    private OperationCodec() {}

    public static void encode(Operation operation, ByteWriter out) {
        operation.collectParticipants();
        switch (operation.type) {
            case TRANSFER -> encodeTransfer(operation, out);
            case OPEN_ACCOUNT ->
                writeHeader(operation, out)
                        .writeVarint(operation.account)
                        .writeSignedVarint(operation.openingBalance)
                        .writeVarint(operation.overdraftLimit)
                        .writeByte(operation.state);
            case UPDATE_ACCOUNT ->
                writeHeader(operation, out)
                        .writeLong(operation.idHigh)
                        .writeLong(operation.idLow)
                        .writeVarint(operation.account)
                        .writeSignedVarint(operation.overdraftLimit)
                        .writeSignedVarint(operation.state);
            case CREATE_LEDGER -> writeText(operation, writeHeader(operation, out));
        }
    }

    /** Decodes the structure only; the values of a client's operation still need validation. */
    public static void decode(ByteReader in, Operation operation) {
        int tag = in.readByte();
        if (tag == TAG_TRANSFER) {
            decodeTransfer(in, operation);
            return;
        }
        int ledger = in.readVarintAsInt();
        operation.participantCount = 1;
        operation.participants[0] = ledger;
        if (tag == TAG_PAIR) {
            operation.resetTransfer(in.readLong(), in.readLong());
            long firstAccount = in.readVarint();
            long secondAccount = in.readVarint();
            long amount = in.readSignedVarint();
            operation.addLeg(ledger, firstAccount, amount).addLeg(ledger, secondAccount, -amount);
        } else {
            decodeAdministration(tag, ledger, in, operation);
        }
    }

    /** Reads only the participating ledgers of the operation at in's offset, and returns their count. */
    public static int decodeParticipants(ByteReader in, int[] participants) {
        int count = in.readByte() == TAG_TRANSFER ? checkCount(in.readByte(), participants.length) : 1;
        for (int index = 0; index < count; index++) {
            participants[index] = in.readVarintAsInt();
        }
        return count;
    }

    /** Returns the counts of an operation's participants, legs and conditions, packed into an int. */
    public static int getShape(Operation operation) {
        return packShape(operation.participantCount, operation.legCount, operation.conditionCount);
    }

    public static int packShape(int participantCount, int legCount, int conditionCount) {
        return participantCount | legCount << 6 | conditionCount << 13;
    }

    public static int getParticipantCount(int shape) {
        return shape & 0x3F;
    }

    public static int getLegCount(int shape) {
        return shape >> 6 & 0x7F;
    }

    public static int getConditionCount(int shape) {
        return shape >> 13;
    }

    private static void decodeAdministration(int tag, int ledger, ByteReader in, Operation operation) {
        operation.resetTransfer(0, 0);
        operation.type = OperationKind.decode(tag);
        operation.ledger = ledger;
        switch (operation.type) {
            case OPEN_ACCOUNT -> {
                operation.account = in.readVarint();
                operation.openingBalance = in.readSignedVarint();
                operation.overdraftLimit = in.readVarint();
                operation.state = in.readByte();
            }
            case UPDATE_ACCOUNT -> {
                operation.idHigh = in.readLong();
                operation.idLow = in.readLong();
                operation.account = in.readVarint();
                operation.overdraftLimit = in.readSignedVarint();
                operation.state = (int) in.readSignedVarint();
            }
            case CREATE_LEDGER -> readText(in, operation);
            case TRANSFER -> throw new IllegalArgumentException("tag=" + tag + " is a transfer's");
        }
    }

    private static void encodeTransfer(Operation operation, ByteWriter out) {
        long[] amounts = operation.legAmounts;
        int flags = operation.conditionCount
                | (operation.expiresAtMicros == Operation.NO_EXPIRY ? 0 : HAS_EXPIRY)
                | (operation.textLength == Operation.NO_REFERENCE ? 0 : HAS_REFERENCE);
        if (flags == 0 && operation.legCount == 2 && operation.participantCount == 1 && amounts[0] == -amounts[1]) {
            out.writeByte(TAG_PAIR).writeVarint(operation.legLedgers[0]);
            out.writeLong(operation.idHigh).writeLong(operation.idLow);
            out.writeVarint(operation.legAccounts[0]).writeVarint(operation.legAccounts[1]);
            out.writeSignedVarint(amounts[0]);
            return;
        }
        out.writeByte(TAG_TRANSFER).writeByte(operation.participantCount);
        for (int index = 0; index < operation.participantCount; index++) {
            out.writeVarint(operation.participants[index]);
        }
        out.writeLong(operation.idHigh).writeLong(operation.idLow);
        out.writeByte(operation.legCount).writeByte(flags);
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
            writeText(operation, out);
        }
    }

    private static void decodeTransfer(ByteReader in, Operation operation) {
        operation.participantCount = checkCount(in.readByte(), operation.participants.length);
        for (int index = 0; index < operation.participantCount; index++) {
            operation.participants[index] = in.readVarintAsInt();
        }
        operation.resetTransfer(in.readLong(), in.readLong());
        int legCount = checkCount(in.readByte(), Operation.MAX_LEGS);
        int flags = in.readByte();
        long amount = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int header = in.readByte();
            int ledger = getParticipant(operation, header & ~NEGATES_PREVIOUS);
            long account = in.readVarint();
            amount = (header & NEGATES_PREVIOUS) != 0 ? -amount : in.readSignedVarint();
            operation.addLeg(ledger, account, amount);
        }
        int conditionCount = checkCount(flags & CONDITION_COUNT_MASK, Operation.MAX_CONDITIONS);
        for (int condition = 0; condition < conditionCount; condition++) {
            int ledger = getParticipant(operation, in.readByte());
            operation.addCondition(ledger, in.readVarint(), in.readSignedVarint(), in.readSignedVarint());
        }
        if ((flags & HAS_EXPIRY) != 0) {
            operation.expiresAtMicros = in.readLong();
        }
        if ((flags & HAS_REFERENCE) != 0) {
            readText(in, operation);
        }
    }

    private static ByteWriter writeHeader(Operation operation, ByteWriter out) {
        return out.writeByte(operation.type.getTag()).writeVarint(operation.ledger);
    }

    private static void writeText(Operation operation, ByteWriter out) {
        out.writeByte(operation.textLength).writeBytes(operation.text, 0, operation.textLength);
    }

    private static void readText(ByteReader in, Operation operation) {
        operation.textLength = checkCount(in.readByte(), Operation.MAX_REFERENCE_BYTES);
        System.arraycopy(in.getArray(), in.skip(operation.textLength), operation.text, 0, operation.textLength);
    }

    private static int getParticipant(Operation operation, int index) {
        return operation.participants[checkCount(index, operation.participantCount - 1)];
    }

    private static int checkCount(int count, int maximum) {
        if (count > maximum) {
            throw new MalformedDataException("count=" + count + " exceeds maximum=" + maximum);
        }
        return count;
    }
}
