package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** Runs one replica's history lookups for other copies: one piece at a time, in turns, and within the node's {@link LookupBudget}. */
final class RepairLookups {
    /** Looks up positions and sends their outcomes. It passes onDone the number of blocks that it has read. */
    @FunctionalInterface
    interface PieceReader {
        void readPiece(long[] positions, IntConsumer onDone);
    }

    /** One requesting replica. */
    record Requester(Link link, long replyLedger) {}

    private static final int MAX_LOOKUP_COUNT = 64;

    private static final class Lookup {
        final Requester requester;
        final long sendNanos;
        final long[] positions;
        final PieceReader reader;
        int nextIndex;

        Lookup(Requester requester, long sendNanos, long[] positions, PieceReader reader) {
            this.requester = requester;
            this.sendNanos = sendNanos;
            this.positions = positions;
            this.reader = reader;
        }
    }

    private final NodeRuntime runtime;
    private final int maxPiecePositions;
    private final long maxQueuedBytes;

    /** In the order of their turns. A lookup keeps its index during its piece. */
    private final ArrayDeque<Lookup> lookups = new ArrayDeque<>();

    private boolean isReading;
    private long nextReadNanos = Long.MIN_VALUE;

    RepairLookups(NodeRuntime runtime, int maxPiecePositions, long maxQueuedBytes) {
        this.runtime = runtime;
        this.maxPiecePositions = maxPiecePositions;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /**
     * Queues a lookup of the round that requester sent at sendNanos. It replaces the lookups of earlier rounds that have not started.
     * One that has started runs to its end first, or a large backlog's last positions would never be reached.
     */
    void addLookup(Requester requester, long sendNanos, long[] positions, PieceReader reader) {
        lookups.removeIf(
                lookup -> lookup.requester.equals(requester) && lookup.sendNanos != sendNanos && lookup.nextIndex == 0);
        if (lookups.size() < MAX_LOOKUP_COUNT) {
            lookups.add(new Lookup(requester, sendNanos, positions, reader));
        }
    }

    /** Starts the next piece if it is due, and returns a deadline. */
    long doWork(LookupBudget budget, long nowNanos) {
        if (isReading || lookups.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextReadNanos) {
            return nextReadNanos;
        }
        lookups.removeIf(
                lookup -> !lookup.requester.link.isOpen() || lookup.requester.link.getQueuedBytes() > maxQueuedBytes);
        Lookup lookup = lookups.stream().filter(this::isRunnable).findFirst().orElse(null);
        if (lookup != null) {
            int startIndex = lookup.nextIndex;
            lookup.nextIndex = Math.min(lookup.positions.length, startIndex + maxPiecePositions);
            isReading = true;
            lookup.reader.readPiece(
                    Arrays.copyOfRange(lookup.positions, startIndex, lookup.nextIndex),
                    blockCount -> finishPiece(lookup, budget.chargeBlocks(blockCount, runtime.getNanoTime())));
        }
        return Long.MAX_VALUE;
    }

    private boolean isRunnable(Lookup lookup) {
        return lookup.nextIndex > 0
                || lookups.stream().noneMatch(other -> other.nextIndex > 0 && other.requester.equals(lookup.requester));
    }

    private void finishPiece(Lookup lookup, long resumeNanos) {
        isReading = false;
        nextReadNanos = resumeNanos;
        lookups.remove(lookup);
        if (lookup.nextIndex < lookup.positions.length) {
            lookups.add(lookup);
        }
    }
}
