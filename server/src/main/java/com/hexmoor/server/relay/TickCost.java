package com.hexmoor.server.relay;

import org.agrona.collections.IntArrayList;

/** Counts a tick's messages on the relay that it loads most: the root, or one of its leaves. */
final class TickCost {
    /** A leaf may have one core, on which it also receives each node's reply. */
    static final int LEAF_WEIGHT = 2;

    private final int[] countsByNextHop;
    private final IntArrayList nextHops = new IntArrayList();
    private int maxCount;

    TickCost(int nodeCount) {
        countsByNextHop = new int[nodeCount];
    }

    void addMessage(int nextHop) {
        if (countsByNextHop[nextHop]++ == 0) {
            nextHops.addInt(nextHop);
        }
        maxCount = Math.max(maxCount, countsByNextHop[nextHop]);
    }

    /** Returns the cost in messages of the root, and starts the next tick. */
    int takeMessageCount() {
        int messageCount = Math.max(nextHops.size(), maxCount > 1 ? LEAF_WEIGHT * maxCount : 0);
        nextHops.forEachInt(nextHop -> countsByNextHop[nextHop] = 0);
        nextHops.clear();
        maxCount = 0;
        return messageCount;
    }
}
