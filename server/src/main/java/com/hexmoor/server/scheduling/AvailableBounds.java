package com.hexmoor.server.scheduling;

/** What is known of an account's available amount at one point of its queue. */
interface AvailableBounds {
    /** Returns the {@link LegRead} of a check that the amount lies in [minimum, maximum]. */
    long evaluate(long minimum, long maximum, int code, boolean exactOnly);
}
