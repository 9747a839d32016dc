package com.hexmoor.server.relay;

import org.agrona.collections.Long2ObjectHashMap;

/** The chains of one replica's publication, since its last restart. */
final class ChainSet {
    final Long2ObjectHashMap<Chain> byAccount = new Long2ObjectHashMap<>();

    /** Later links are ignored, because each is relative to the one before. It is 0 before the first restart. */
    long maxPosition;
}
