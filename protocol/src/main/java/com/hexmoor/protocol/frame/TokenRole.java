package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;

/** What a token may do. The ordinal is the wire value. */
public enum TokenRole {
    READ,
    TRANSFER,
    ADMIN,
    /** May read only metrics and status. */
    MONITOR;

    /** Returns whether this role may do everything that other may. */
    public boolean includes(TokenRole other) {
        return other == MONITOR || (this != MONITOR && compareTo(other) >= 0);
    }

    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the protocol.
    public int getWireValue() {
        return ordinal();
    }

    public static TokenRole decode(ByteReader in) {
        int ordinal = in.readByte();
        if (ordinal >= values().length) {
            throw new MalformedDataException("unknown token role=" + ordinal);
        }
        return values()[ordinal];
    }
}
