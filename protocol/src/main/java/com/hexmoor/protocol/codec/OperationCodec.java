package com.hexmoor.protocol.codec;

/**
 * The canonical encoding of an operation: equal content gives equal bytes, so the id check compares bytes. A tag byte
 * selects the {@link OperationKind}. The ledgers come next, so that a batch is sliced without decoding the rest.
 */
public final class OperationCodec {
    /** An upper bound on the encoded size of any operation. */
    public static final int MAX_ENCODED_BYTES = 24_000;

    /** The same for an operation that is not wide. */
    public static final int MAX_NARROW_BYTES = 3600;

    private OperationCodec() {}

    public static void encode(Operation operation, ByteWriter out) {
        operation.collectParticipants();
        operation.type.definition.encode(operation, out);
    }

    /** Decodes the structure only; the values of a client's operation still need validation. */
    public static void decode(ByteReader in, Operation operation) {
        int tag = in.readByte();
        OperationKind.decode(tag).definition.decode(tag, in, operation);
    }

    /** Reads only the participating ledgers of the operation at in's offset, and returns their count. */
    public static int decodeParticipants(ByteReader in, int[] participants) {
        int tag = in.readByte();
        return OperationKind.decode(tag).definition.decodeParticipants(tag, in, participants);
    }

    /** Returns the counts of an operation's participants, legs and conditions, packed into an int. A wide one has MAX_LEGS + 1 legs. */
    public static int getShape(Operation operation) {
        return packShape(
                operation.participantCount,
                Math.min(operation.legCount, Operation.MAX_LEGS + 1),
                operation.conditionCount);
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

    /** Like {@link Operation#checksBalances}, for the operation that has shape. */
    public static boolean checksBalances(int shape) {
        return getLegCount(shape) + getConditionCount(shape) > 0;
    }
}
