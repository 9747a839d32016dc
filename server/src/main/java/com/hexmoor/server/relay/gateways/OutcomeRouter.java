package com.hexmoor.server.relay.gateways;

import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ResultStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Remembers which gateway submitted each recent position, and adds results to that gateway's stream. */
public final class OutcomeRouter {
    private static final int POSITION_BITS = 16;
    private static final int POSITION_MASK = (1 << POSITION_BITS) - 1;

    private final Gateways gateways;

    /** By position: the gateway's node index, above the low bits of the last position of a run of equal entries. */
    private final int[] owners;

    private long floorPosition;
    private boolean isConfirmed;

    public OutcomeRouter(Gateways gateways, long startPosition, int windowPositions) {
        this.gateways = gateways;
        owners = new int[windowPositions];
        floorPosition = startPosition;
    }

    /** Sets whether two computations have produced each later result, so that a gateway needs no second zone's. */
    public void setConfirmed(boolean newIsConfirmed) {
        isConfirmed = newIsConfirmed;
    }

    /** Tells each chunk's gateway its position. */
    public void addBatch(Batch batch) {
        floorPosition = Math.max(floorPosition, batch.end().position() - owners.length);
        long position = batch.start().position();
        for (Batch.Chunk chunk : batch.chunks()) {
            int node = gateways.placeChunk(chunk, position + 1, batch.timeMillis());
            for (int remaining = chunk.operationCount(), count; remaining > 0; remaining -= count) {
                int index = getIndex(position + 1);
                count = Math.min(Math.min(remaining, POSITION_MASK), owners.length - index);
                position += count;
                Arrays.fill(owners, index, index + count, node << POSITION_BITS | ((int) position & POSITION_MASK));
            }
        }
    }

    /** Returns the stream to which the caller adds a result for position, or null if its gateway is unknown. */
    public @Nullable ResultStream findResults(long position) {
        return position > floorPosition
                ? gateways.findResults(owners[getIndex(position)] >> POSITION_BITS, isConfirmed)
                : null;
    }

    public void routeOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        ResultStream results = findResults(position);
        if (results != null) {
            results.addOutcome(position, outcome, originalPosition, originalTimeMillis);
        }
    }

    /** Cuts the range at the ends of chunks. Only their gateways know which operations in it are the ledger's. */
    public void routeCommittedRange(int ledger, long firstPosition, long lastPosition) {
        for (long start = Math.max(firstPosition, floorPosition + 1), end; start <= lastPosition; start = end + 1) {
            end = Math.min(lastPosition, start + ((owners[getIndex(start)] - start) & POSITION_MASK));
            ResultStream results = findResults(start);
            if (results != null) {
                results.addCommittedRange(ledger, start, end);
            }
        }
    }

    private int getIndex(long position) {
        return (int) position & (owners.length - 1);
    }
}
