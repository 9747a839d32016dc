package com.hexmoor.server.ledger;

/** One operation of a {@link Plan}. Instances are reused. */
final class PlannedOperation {
    static final long UNCLAIMED = -1;

    // From the input.
    long position;
    long timeMillis;
    long location;
    int knownOutcome;
    int payloadOffset;
    int payloadLength;

    // From decoding.
    int type;
    int shape;
    int idRank;
    int bodyOffset;
    int firstCheck;
    int checkLimit;
    long idHash;
    boolean multiLedger;
    boolean expired;

    /** The legs on this ledger that were netted into an earlier leg, as a bit set. */
    long nettedLegs;

    /** The location of the record that already claimed the id, or UNCLAIMED. */
    long originalLocation;

    boolean sameContent;

    /** Whether the operation is not simply committed by the workers' pass; any worker may set it. */
    boolean needsDecision;
}
