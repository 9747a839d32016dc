package com.hexmoor.protocol.codec;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The part of a record that is the same in a chunk, a slice, a history and a page: an operation and its principals.
 *
 * <pre>
 * payload: varint submitter, operation, [approver count byte, a varint for each approver, [sized approved checks]]
 * </pre>
 *
 * Principals are named by their numbers. The approvers are last, so that a record without any has no bytes for them, and a
 * reader that needs only the operation can ignore them. Only the operation is the content of an id. The approved checks are a little-endian
 * bit set of the debits and conditions that the approvers authorized: a leg's bit is its index, and the conditions follow the legs.
 * The next bit is set if an approval was a standing quote.
 *
 * <p>A resolution has no approvers. From cluster version 5 on it has the count 0 and an empty bit set, which makes execution check that its hold is open. Earlier
 * records have no count, and replay as they were first executed.
 */
public final class RecordPayload {
    public static final int MAX_APPROVERS = 4;

    private static final int MAX_PRINCIPAL_BYTES = 10;

    /** The principals, the approver count, and the approved checks without those of the legs. */
    private static final int MAX_OTHER_BYTES =
            (1 + MAX_APPROVERS) * MAX_PRINCIPAL_BYTES + 4 + Operation.MAX_CONDITIONS / Byte.SIZE;

    /** An upper bound on the size of any payload. */
    public static final int MAX_BYTES =
            OperationCodec.MAX_ENCODED_BYTES + MAX_OTHER_BYTES + Operation.MAX_WIDE_LEGS / Byte.SIZE;

    /** The same for an operation that is not wide. */
    public static final int MAX_NARROW_BYTES =
            OperationCodec.MAX_NARROW_BYTES + MAX_OTHER_BYTES + Operation.MAX_LEGS / Byte.SIZE;

    private static final long[] NO_APPROVERS = {};

    private RecordPayload() {}

    public static void encode(long submitter, Operation operation, ByteWriter out) {
        OperationCodec.encode(operation, out.writeVarint(submitter));
    }

    public static void encode(long submitter, long[] approvers, Operation operation, ByteWriter out) {
        if (approvers.length > MAX_APPROVERS) {
            throw new IllegalArgumentException("approverCount=" + approvers.length + " exceeds " + MAX_APPROVERS);
        }
        encode(submitter, operation, out);
        if (approvers.length > 0) {
            out.writeByte(approvers.length);
            for (long approver : approvers) {
                out.writeVarint(approver);
            }
        }
    }

    /** approvers must not be empty. */
    public static void encode(
            long submitter, long[] approvers, BitSet approvedChecks, Operation operation, ByteWriter out) {
        encode(submitter, approvers, operation, out);
        out.writeSizedBytes(approvedChecks.toByteArray());
    }

    /** Returns the index of the bit, in the approved checks of operation, that marks the use of a standing quote. */
    public static int getQuoteBit(Operation operation) {
        return operation.legCount + operation.conditionCount;
    }

    /** Must follow the operation of a resolution whose hold execution is to check. */
    public static void appendHoldCheck(ByteWriter out) {
        out.writeByte(0).writeVarint(0);
    }

    /** Returns whether a resolution has {@link #appendHoldCheck}. remainder is its payload after the operation. */
    public static boolean hasHoldCheck(ByteReader remainder) {
        return remainder.hasRemaining();
    }

    /** Decodes the operation of the payload at in's offset, and returns the submitter. */
    public static long decodeOperation(ByteReader in, Operation operation) {
        long submitter = in.readShortVarint();
        OperationCodec.decode(in, operation);
        return submitter;
    }

    /** Reads only the ledgers of the payload at in's offset, and returns their count. */
    public static int decodeParticipants(ByteReader in, int[] participants) {
        in.readShortVarint();
        return OperationCodec.decodeParticipants(in, participants);
    }

    /**
     * Returns true if the payload in [offset, limit) is a transfer that has ledger among its leading participants below 128. That
     * covers most records in a few loads; false proves nothing, and {@link #decodeParticipants} then decides.
     */
    public static boolean startsWithLedger(byte[] bytes, int offset, int limit, int ledger) {
        // A payload this long has its submitter, tag and first participant within the limit.
        if (limit - offset < 2 * Long.BYTES) {
            return false;
        }
        long lastBytes = Varints.markLastBytes(Bytes.getLong(bytes, offset));
        if (lastBytes == 0) {
            return false;
        }
        int tagOffset = offset + Varints.countBytes(lastBytes);
        if (bytes[tagOffset] == TransferDefinition.PAIR_TAG) {
            return bytes[tagOffset + 1] == ledger;
        }
        int end =
                bytes[tagOffset] == TransferDefinition.TAG ? Math.min(limit, tagOffset + 2 + bytes[tagOffset + 1]) : 0;
        for (int index = tagOffset + 2; index < end && bytes[index] >= 0; index++) {
            if (bytes[index] == ledger) {
                return true;
            }
        }
        return false;
    }

    /** Returns the approvers of the payload that in spans. It also decodes the operation, which precedes them. */
    public static long[] decodeApprovers(ByteReader in, Operation operation) {
        decodeOperation(in, operation);
        if (!in.hasRemaining()) {
            return NO_APPROVERS;
        }
        var approvers = new long[OperationFields.checkCount(in.readByte(), MAX_APPROVERS)];
        Arrays.setAll(approvers, index -> in.readVarint());
        return approvers;
    }

    /** Returns the approved checks of the payload that in spans. It also decodes the operation. */
    public static BitSet decodeApprovedChecks(ByteReader in, Operation operation) {
        decodeApprovers(in, operation);
        return in.hasRemaining() ? BitSet.valueOf(in.readSizedBytes()) : new BitSet();
    }

    /** Returns whether the payloads that first and second span have equal operations. It may overwrite scratch. */
    public static boolean hasSameContent(ByteReader first, ByteReader second, Operation scratch) {
        first.readShortVarint();
        second.readShortVarint();
        int start = first.getOffset();
        int equalBytes = Arrays.mismatch(
                first.getArray(),
                start,
                start + first.getRemaining(),
                second.getArray(),
                second.getOffset(),
                second.getOffset() + second.getRemaining());
        if (equalBytes < 0) {
            return true;
        }
        // No operation's encoding is a prefix of another's, so the length of one of them suffices.
        OperationCodec.decode(first, scratch);
        return equalBytes >= first.getOffset() - start;
    }
}
