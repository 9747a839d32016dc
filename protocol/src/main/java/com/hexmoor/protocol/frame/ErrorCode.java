package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.Locale;

/** Why an operation has no outcome, or a request no answer. The ordinal is the wire value, so only append. */
public enum ErrorCode {
    INVALID_TRANSFER,
    UNBALANCED_LEGS,
    UNKNOWN_LEDGER,
    FORBIDDEN,
    LEDGER_UNAVAILABLE,
    SEQUENCER_UNAVAILABLE,
    OVERLOADED,
    /** The only code of an operation that may have been sequenced: its status is unknown, not refused. */
    TIMEOUT,
    UNAUTHENTICATED,
    INVALID_REQUEST,
    NOT_FOUND,
    UNSUPPORTED_VERSION,
    /** Only for a client that has sent a history mark. */
    HISTORY_LOST;

    private static final ErrorCode[] VALUES = values();

    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the protocol.
    public int getWireValue() {
        return ordinal();
    }

    /** Returns whether the same request may succeed later. */
    public boolean isRetryable() {
        return this == LEDGER_UNAVAILABLE || this == SEQUENCER_UNAVAILABLE || this == OVERLOADED || this == TIMEOUT;
    }

    /** Returns the name that users see, such as "unknown_ledger". */
    public String getPublicName() {
        return name().toLowerCase(Locale.ROOT);
    }

    static ErrorCode decode(ByteReader in) {
        int ordinal = in.readByte();
        if (ordinal >= VALUES.length) {
            throw new MalformedDataException("unknown error code=" + ordinal);
        }
        return VALUES[ordinal];
    }
}
