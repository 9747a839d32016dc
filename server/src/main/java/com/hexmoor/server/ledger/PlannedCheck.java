package com.hexmoor.server.ledger;

/** One access of an operation to an account of this ledger. Instances are reused. */
final class PlannedCheck {
    static final int LEG = 0;
    static final int CONDITION = 1;
    static final int OPEN = 2;
    static final int UPDATE = 3;

    static final int NO_ENTRY = 0;

    int kind;
    int rank;
    int inputIndex;
    int shard;
    long account;

    /** A leg's net amount, or an opening balance. */
    long amount;

    /** For OPEN and UPDATE. */
    long overdraftLimit;

    int state;

    // The interval that the balance must lie in, and the code otherwise. Evaluation sets them, except for a condition.
    long minimum;
    long maximum;
    int code;

    // Set by evaluation.
    long slot;
    long read;

    int entryHandle;
}
