package com.hexmoor.server.sequencer.clock;

/** The progress of the requests for another sequencer's time. */
public interface PeerClock {
    /** The interval between requests while no round is open. */
    long INTERVAL_NANOS = 200_000_000;

    /** Returns the generation of the witnesses' requests that started when the peer's offset last changed. */
    long getGeneration();

    /** Returns when the newest answered request was sent. */
    long getAnsweredRequestNanos();

    /** Returns the shortest recent round trip, or less. */
    long getRoundTripNanos();
}
