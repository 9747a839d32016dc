package com.hexmoor.protocol.codec;

/** Who may submit a kind of operation. A token's scope is checked separately, against the operation's effects. */
public enum Privilege {
    TRANSFER,
    ADMIN,
    /** Only the cluster itself. */
    SYSTEM
}
