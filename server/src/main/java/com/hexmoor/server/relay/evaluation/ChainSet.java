package com.hexmoor.server.relay.evaluation;

import com.hexmoor.server.messages.Publication;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The chains of one replica's publication, since its last restart. */
public final class ChainSet {
    /** Clients choose account numbers, and HashMap bounds the cost of collisions. */
    final Map<Long, Chain> byAccount = new HashMap<>();

    /** Later links are ignored, because each is relative to the one before. It is 0 before the first restart. */
    long maxPosition;

    /** The copy whose checks need a second computation, or null if the zone takes them as its own. */
    Publication.@Nullable Origin origin;
}
