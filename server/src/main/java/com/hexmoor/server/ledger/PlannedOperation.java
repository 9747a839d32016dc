package com.hexmoor.server.ledger;

/** One operation of a {@link Plan}. Instances are reused. */
final class PlannedOperation {
    // From the input.
    long position;
    long location;
    int knownOutcome;

    // From decoding.
    int type;
    int shape;
    int idRank;
    int bodyOffset;
    int bodyLength;
    int firstCheck;
    int checkLimit;
    boolean multiLedger;
    boolean expired;

    /** The legs on this ledger that were netted into an earlier leg, as a bit set. */
    long nettedLegs;

    /** For a repeat: the location of the record that claimed the id. */
    long originalLocation;

    boolean sameContent;
}
