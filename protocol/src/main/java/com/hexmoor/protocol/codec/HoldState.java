package com.hexmoor.protocol.codec;

import java.util.Locale;

/** The state of a committed hold. Every state but HELD is final. */
public enum HoldState {
    HELD,
    POSTED,
    VOIDED,
    EXPIRED;

    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the protocol.
    public int getWireValue() {
        return ordinal();
    }

    public static HoldState decode(ByteReader in) {
        int wireValue = in.readByte();
        if (wireValue >= values().length) {
            throw new MalformedDataException("unknown hold state=" + wireValue);
        }
        return values()[wireValue];
    }

    /** Returns the name used in JSON. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
