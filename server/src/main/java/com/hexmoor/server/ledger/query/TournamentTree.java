package com.hexmoor.server.ledger.query;

import java.util.Arrays;

/**
 * Selects the input with the smallest non-negative key in a merge of sorted inputs; among equal keys, that with the lowest index. Unlike
 * a heap's, the comparisons of a replacement follow a fixed path, so they need no branches.
 */
final class TournamentTree {
    /** The key of an input that has ended. */
    static final long EXHAUSTED = Long.MIN_VALUE;

    private final int leafCount;

    // The winner of each node, whose children are at twice its index and the next.
    private final long[] keys;
    private final int[] inputIndexes;

    TournamentTree(long[] firstKeys) {
        leafCount = Integer.highestOneBit(2 * Math.max(1, firstKeys.length) - 1);
        keys = new long[2 * leafCount];
        inputIndexes = new int[2 * leafCount];
        Arrays.fill(keys, EXHAUSTED);
        for (int index = 0; index < firstKeys.length; index++) {
            setKey(index, firstKeys[index]);
        }
    }

    /** Returns {@link #EXHAUSTED} once every input has ended. */
    long getMinKey() {
        return keys[1];
    }

    int getMinIndex() {
        return inputIndexes[1];
    }

    /** Sets the next key of the input at {@link #getMinIndex}. */
    void replaceMinKey(long key) {
        setKey(getMinIndex(), key);
    }

    private void setKey(int inputIndex, long newKey) {
        long key = newKey;
        int winner = inputIndex;
        int node = leafCount + inputIndex;
        for (; node > 1; node >>>= 1) {
            keys[node] = key;
            inputIndexes[node] = winner;
            long siblingKey = keys[node ^ 1];
            // This is the borrow of an unsigned subtraction, in which EXHAUSTED is the largest key. A left sibling wins
            // a tie.
            long limit = key + (node & 1);
            int siblingWins = (int) (((~siblingKey & limit) | (~(siblingKey ^ limit) & (siblingKey - limit))) >> 63);
            winner ^= (winner ^ inputIndexes[node ^ 1]) & siblingWins;
            key ^= (key ^ siblingKey) & siblingWins;
        }
        keys[node] = key;
        inputIndexes[node] = winner;
    }
}
