package com.hexmoor.server.ledger.ids;

/** Receives the result of each id check that could not be answered from memory, once, on the node thread. */
public interface IdCheckListener {
    /** The operation at position is the first use of its id. */
    void onFresh(long position);

    /** The operation at position reuses an id. originalOutcome is current, and may be UNDECIDED. */
    void onRepeat(
            long position, long originalPosition, long originalTimeMillis, int originalOutcome, boolean hasSameContent);
}
