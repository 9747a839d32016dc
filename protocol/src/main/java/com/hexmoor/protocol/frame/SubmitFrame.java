package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;

/**
 * Encodes a submission of transfers, account openings and account updates.
 *
 * <pre>
 * frame: SUBMIT, varint first operation number, varint timeout in milliseconds, items
 * item:  varint length, operation, [approval count byte, sized approvals]
 * </pre>
 *
 * The items have consecutive operation numbers, which the client chooses below 2^60 and {@link ResultFrame} repeats.
 * Each item gets exactly one result while the connection lasts.
 */
public final class SubmitFrame {
    public static final long MAX_OPERATION_NUMBER = 1L << 60;

    public static final int MAX_HEADER_BYTES = 21;

    private SubmitFrame() {}

    public static void writeHeader(ByteWriter out, long firstOperationNumber, int timeoutMillis) {
        out.writeByte(FrameType.SUBMIT).writeVarint(firstOperationNumber).writeVarint(timeoutMillis);
    }

    /** Appends an operation that {@link OperationCodec} has encoded. */
    public static void writeEncodedOperation(ByteWriter out, byte[] bytes, int offset, int length) {
        out.writeVarint(length).writeBytes(bytes, offset, length);
    }

    public static void writeOperation(ByteWriter out, Operation operation) {
        int prefixOffset = startItem(out);
        OperationCodec.encode(operation, out);
        if (operation.approvalCount > 0) {
            out.writeByte(operation.approvalCount);
            for (int index = 0; index < operation.approvalCount; index++) {
                out.writeSizedBytes(operation.approvals[index]);
            }
        }
        finishItem(out, prefixOffset);
    }

    /** Reads the approvals that follow operation in item, which has remaining bytes. */
    public static void readApprovals(ByteReader item, Operation operation) {
        int approvalCount = item.readByte();
        if (approvalCount < 1 || approvalCount > RecordPayload.MAX_APPROVERS) {
            throw new MalformedDataException(
                    "operation has " + (item.getRemaining() + 1) + " extra bytes, which start with approval count="
                            + approvalCount + ", which is outside 1-" + RecordPayload.MAX_APPROVERS);
        }
        for (int index = 0; index < approvalCount; index++) {
            operation.approvals[index] = item.readSizedBytes();
            if (operation.approvals[index].length > FrameLimits.MAX_APPROVAL_BYTES) {
                throw new MalformedDataException(
                        "approvals[" + index + "] has more than " + FrameLimits.MAX_APPROVAL_BYTES + " bytes");
            }
        }
        operation.approvalCount = approvalCount;
    }

    /** Reserves the length prefix of an item of less than 2 MiB, and returns the prefix's offset. */
    public static int startItem(ByteWriter out) {
        return out.reserve(1);
    }

    /** Stores the length of the bytes written since {@link #startItem} as a varint before them. */
    public static void finishItem(ByteWriter out, int prefixOffset) {
        int length = out.getLength() - prefixOffset - 1;
        if (length < 0x80) {
            out.getArray()[prefixOffset] = (byte) length;
            return;
        }
        int addedCount = length < 1 << 14 ? 1 : 2;
        out.reserve(addedCount);
        byte[] bytes = out.getArray();
        System.arraycopy(bytes, prefixOffset + 1, bytes, prefixOffset + 1 + addedCount, length);
        for (int index = 0; index <= addedCount; index++) {
            bytes[prefixOffset + index] = (byte) (length >>> (7 * index) | (index < addedCount ? 0x80 : 0));
        }
    }
}
