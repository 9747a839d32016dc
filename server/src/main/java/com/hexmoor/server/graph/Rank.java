package com.hexmoor.server.graph;

import com.hexmoor.protocol.codec.Operation;

/** Numbers an operation's checks in the order in which serial execution makes them. */
public final class Rank {
    /** Ranks below this one are the id checks of the participating ledgers. */
    public static final int EXPIRY = Operation.MAX_PARTICIPANTS;

    public static final int FIRST_LEG = EXPIRY + 1;
    public static final int FIRST_CONDITION = FIRST_LEG + Operation.MAX_LEGS;

    /** The only check of an operation that opens or updates an account. */
    public static final int ACCOUNT = FIRST_CONDITION + Operation.MAX_CONDITIONS;

    /** Not a check: its read is the operation's shape, for a relay that has not decoded the operation. */
    public static final int SHAPE = 127;

    private Rank() {}
}
