package com.hexmoor.protocol.codec;

import org.jspecify.annotations.Nullable;

/** The encoding and validation of the fields that several kinds of operation have. */
final class OperationFields {
    private OperationFields() {}

    static void writeText(Operation operation, ByteWriter out) {
        out.writeByte(operation.textLength).writeBytes(operation.text, 0, operation.textLength);
    }

    static void readText(ByteReader in, Operation operation) {
        operation.textLength = checkCount(in.readByte(), Operation.MAX_REFERENCE_BYTES);
        System.arraycopy(in.getArray(), in.skip(operation.textLength), operation.text, 0, operation.textLength);
    }

    static int checkCount(int count, int maximum) {
        if (count > maximum) {
            throw new MalformedDataException("count=" + count + " exceeds maximum=" + maximum);
        }
        return count;
    }

    /** lowestValue is the least overdraft limit and state that the kind allows. */
    static @Nullable String findInvalidAccountValue(Operation operation, int lowestValue) {
        if (operation.account < 0) {
            return "account=" + operation.account + " is negative";
        }
        if (operation.overdraftLimit < lowestValue) {
            return "overdraft_limit=" + operation.overdraftLimit + " is negative";
        }
        if (operation.state < lowestValue
                || (operation.state > Operation.STATE_CLOSED && operation.state != Operation.STATE_BLOCKED)) {
            return "state=" + operation.state + " is not open, frozen, blocked or closed";
        }
        return null;
    }
}
