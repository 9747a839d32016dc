package com.hexmoor.server.relay.evaluation;

import java.util.HashMap;
import java.util.Map;

/** The chains of one replica's publication, since its last restart. */
public final class ChainSet {
    /** Clients choose account numbers, and HashMap bounds the cost of collisions. */
    final Map<Long, Chain> byAccount = new HashMap<>();

    /** Later links are ignored, because each is relative to the one before. It is 0 before the first restart. */
    long maxPosition;
}
