package com.hexmoor.server.sequencer.repair;

/**
 * What the leader knows about one node.
 *
 * @param isStable whether it has been live for a whole repair_delay_millis
 * @param lacksCapacity whether it has reported too little heap or disk within the last repair_delay_millis
 */
record NodeHealth(Liveness liveness, boolean isStable, boolean lacksCapacity) {
    static final NodeHealth UNCONFIRMED = new NodeHealth(Liveness.UNCONFIRMED, false, false);

    /** In the order of a failure. From SILENT on, a majority of the sequencers does not hear the node. */
    enum Liveness {
        LIVE,

        /** It is starting, or only a minority of the sequencers has lost contact. */
        UNCONFIRMED,

        SILENT,

        /** Its delay ends within seconds, so it probably stopped together with a node whose delay has just ended. */
        FAILING,

        /** It has been silent for repair_delay_millis. */
        FAILED
    }

    boolean isLive() {
        return liveness == Liveness.LIVE;
    }

    boolean isSilent() {
        return liveness.compareTo(Liveness.SILENT) >= 0;
    }

    boolean isFailed() {
        return liveness == Liveness.FAILED;
    }
}
