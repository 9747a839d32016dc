package com.hexmoor.server.messages;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The tokens that submitted and approved each operation of a chunk. The leader sequences it only if all of them are valid. */
public final class ChunkTokens {
    // The submitters, as runs of operations.
    private final LongArrayList tokenIds = new LongArrayList();
    private final IntArrayList runStarts = new IntArrayList();

    // An element for each approval, by ascending offset of its operation.
    private final LongArrayList approverTokenIds = new LongArrayList();
    private final IntArrayList approvedOffsets = new IntArrayList();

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

    /** Adds an approver of the last operation. */
    public void addApprover(long tokenId) {
        approverTokenIds.addLong(tokenId);
        approvedOffsets.addInt(operationCount - 1);
    }

    /** Returns a copy, and empties this object for the next chunk. */
    public ChunkTokens takeCopy() {
        var copy = new ChunkTokens();
        copy.tokenIds.addAll(tokenIds);
        copy.runStarts.addAll(runStarts);
        copy.approverTokenIds.addAll(approverTokenIds);
        copy.approvedOffsets.addAll(approvedOffsets);
        copy.operationCount = operationCount;
        tokenIds.clear();
        runStarts.clear();
        approverTokenIds.clear();
        approvedOffsets.clear();
        operationCount = 0;
        return copy;
    }

    public int getOperationCount() {
        return operationCount;
    }

    /** Returns the id of every token, possibly with repeats. */
    public long[] getTokenIds() {
        return approverTokenIds.isEmpty()
                ? tokenIds.toLongArray()
                : LongStream.concat(
                                tokenIds.longStream(),
                                approverTokenIds.longStream().distinct())
                        .toArray();
    }

    /** Returns the offsets of the operations that one of selectedIds submitted or approved. */
    public BitSet findOperations(Set<Long> selectedIds) {
        var offsets = new BitSet();
        long[] submitterIds = expandRuns();
        for (int offset = 0; offset < operationCount; offset++) {
            offsets.set(offset, selectedIds.contains(submitterIds[offset]));
        }
        for (int approval = 0; approval < approvedOffsets.size(); approval++) {
            if (selectedIds.contains(approverTokenIds.getLong(approval))) {
                offsets.set(approvedOffsets.getInt(approval));
            }
        }
        return offsets;
    }

    /** Returns the tokens of the operations that are not at removedOffsets. */
    public ChunkTokens copyWithout(BitSet removedOffsets) {
        var copy = new ChunkTokens();
        long[] submitterIds = expandRuns();
        for (int offset = 0, approval = 0; offset < operationCount; offset++) {
            boolean isKept = !removedOffsets.get(offset);
            if (isKept) {
                copy.addOperation(submitterIds[offset]);
            }
            for (; approval < approvedOffsets.size() && approvedOffsets.getInt(approval) == offset; approval++) {
                if (isKept) {
                    copy.addApprover(approverTokenIds.getLong(approval));
                }
            }
        }
        return copy;
    }

    private long[] expandRuns() {
        var expanded = new long[operationCount];
        for (int run = 0; run < tokenIds.size(); run++) {
            int end = run + 1 < runStarts.size() ? runStarts.getInt(run + 1) : operationCount;
            Arrays.fill(expanded, runStarts.getInt(run), end, tokenIds.getLong(run));
        }
        return expanded;
    }
}
