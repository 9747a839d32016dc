package com.hexmoor.server.messages;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The token that submitted each operation of a chunk, as runs. */
public final class ChunkTokens {
    private final LongArrayList tokenIds = new LongArrayList();
    private final IntArrayList runStarts = new IntArrayList();
    private long lastTokenId;
    private int operationCount;

    public void addOperation(long tokenId) {
        if (operationCount == 0 || tokenId != lastTokenId) {
            lastTokenId = tokenId;
            tokenIds.addLong(tokenId);
            runStarts.addInt(operationCount);
        }
        operationCount++;
    }

    /** Returns a copy, and empties this object for the next chunk. */
    public ChunkTokens takeCopy() {
        var copy = new ChunkTokens();
        copy.tokenIds.addAll(tokenIds);
        copy.runStarts.addAll(runStarts);
        copy.operationCount = operationCount;
        tokenIds.clear();
        runStarts.clear();
        operationCount = 0;
        return copy;
    }

    public int getOperationCount() {
        return operationCount;
    }

    /** Returns the token id of each run. */
    public long[] getTokenIds() {
        return tokenIds.toLongArray();
    }

    /** Returns the token id of each operation. */
    public long[] expandRuns() {
        var expanded = new long[operationCount];
        for (int run = 0; run < tokenIds.size(); run++) {
            int end = run + 1 < runStarts.size() ? runStarts.getInt(run + 1) : operationCount;
            Arrays.fill(expanded, runStarts.getInt(run), end, tokenIds.getLong(run));
        }
        return expanded;
    }
}
