package com.hexmoor.server.relay;

import org.agrona.collections.Long2ObjectHashMap;

/** The chains of one replica's publication, since its last restart. */
final class ChainSet {
    final Long2ObjectHashMap<Chain> byAccount = new Long2ObjectHashMap<>();

    /** False before the first restart, and once a link is missed: each link is relative to the one before. */
    boolean acceptsLinks;
}
