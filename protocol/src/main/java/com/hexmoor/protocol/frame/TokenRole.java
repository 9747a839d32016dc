package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;

/** What a token may do. The ordinal is the wire value. */
public enum TokenRole {
    READ,
    TRANSFER,
    ADMIN,
    /** May read only metrics and status. */
    MONITOR,
    /** May transfer, open empty accounts, and manage those tokens of its principal that have no more rights than it. */
    MEMBER_ADMIN;

    /** Returns whether this role may do everything that other may. */
    public boolean includes(TokenRole other) {
        return getRank() >= other.getRank();
    }

    /** Returns the role that a client of a release before 3.0.0 is told. */
    TokenRole toReleasedRole() {
        return this == MEMBER_ADMIN ? TRANSFER : this;
    }

    private int getRank() {
        return switch (this) {
            case MONITOR -> 0;
            case READ -> 1;
            case TRANSFER -> 2;
            case MEMBER_ADMIN -> 3;
            case ADMIN -> 4;
        };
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
