package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;

/** What a token may do. Each role includes the earlier ones, and the ordinal is the wire value. */
public enum TokenRole {
    READ,
    TRANSFER,
    ADMIN;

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
