package com.hexmoor.protocol.effect;

/** What an operation's legs do to a hold. An account's legs count by their net amount. */
public enum HoldEffect {
    /** The legs change the balances, and concern no hold. */
    NONE,
    /** The legs make a transfer's checks. Their debits are added to held, and their credits to incoming. */
    RESERVE,
    /** The legs make no check. They leave held and incoming, and change the balances. */
    POST,
    /** The legs make no check. They leave held and incoming, and change no balance. */
    RELEASE
}
