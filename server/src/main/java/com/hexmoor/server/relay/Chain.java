package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.Bounds;
import com.hexmoor.server.graph.Entry;
import com.hexmoor.server.graph.LegRead;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The undecided legs and checks of one account, as one replica published them. The inherited bounds hold the balance
 * just before the first queued link. A link leaves the queue once its check is settled, and until its operation is
 * decided, its amount widens the bounds.
 */
final class Chain extends Bounds {
    /** One leg or condition. */
    static final class Link {
        final Chain chain;
        final PendingOperation operation;
        final long amount;
        final long minimum;
        final long maximum;
        final byte rank;

        /** The code with which the check fails, or {@link Entry#SETTLED}. */
        byte code;

        /** The committed amounts between the previous link and this one. */
        long delta;

        boolean isInBounds;

        @Nullable
        Link nextInChain;

        @Nullable
        Link nextOfOperation;

        Link(Chain chain, PendingOperation operation, long amount, int rank, int code, long minimum, long maximum) {
            this.chain = chain;
            this.operation = operation;
            this.amount = amount;
            this.rank = (byte) rank;
            this.code = (byte) code;
            this.minimum = minimum;
            this.maximum = maximum;
        }
    }

    boolean isScheduled;
    boolean isWatched;
    boolean isDiscarded;

    private @Nullable Link head;
    private @Nullable Link tail;

    /** The committed amounts after the last link. */
    private long tailDelta;

    private long headPositionAtRescan;
    private boolean hasChangedSinceRescan;

    boolean isBlocked() {
        return head != null;
    }

    void appendCommitted(long amount) {
        tailDelta += amount;
    }

    /** Returns whether link is the head, so that the chain may advance. */
    boolean appendLink(Link link) {
        link.delta = tailDelta;
        tailDelta = 0;
        link.nextOfOperation = link.operation.firstLink;
        link.operation.firstLink = link;
        hasChangedSinceRescan = true;
        Link previous = tail;
        tail = link;
        if (previous == null) {
            head = link;
            return true;
        }
        previous.nextInChain = link;
        return false;
    }

    /** Notes that link's operation has committed or cannot commit, and returns whether the chain may advance. */
    boolean resolveLink(Link link, boolean committed) {
        hasChangedSinceRescan = true;
        if (!link.isInBounds) {
            return link.equals(head);
        }
        link.isInBounds = false;
        decide(link.amount, committed);
        return head != null;
    }

    /** Settles checks from the head on, and passes onRead each operation that gets a read. */
    void advance(Consumer<PendingOperation> onRead) {
        for (Link link = head; link != null; link = head) {
            addCommitted(link.delta);
            link.delta = 0;
            if (!settleCheck(link, this, onRead)) {
                return;
            }
            link.isInBounds = addAmount(link, this);
            head = link.nextInChain;
            // A link that has reached the old generation must not keep its successors alive.
            link.nextInChain = null;
        }
        tail = null;
    }

    /**
     * If the head has not moved since the last call, settles what the bounds allow behind it and removes the links of
     * decided operations. Returns the number of links visited.
     */
    int rescan(Bounds bounds, Consumer<PendingOperation> onRead) {
        Link previous = Objects.requireNonNull(head);
        boolean isStalled = previous.operation.position == headPositionAtRescan;
        headPositionAtRescan = previous.operation.position;
        if (!isStalled || !hasChangedSinceRescan) {
            return 0;
        }
        hasChangedSinceRescan = false;
        bounds.copyFrom(this);
        addAmount(previous, bounds);
        int visitedCount = 0;
        long removedDelta = 0;
        for (Link link = previous.nextInChain; link != null; link = previous.nextInChain, visitedCount++) {
            bounds.addCommitted(link.delta);
            settleCheck(link, bounds, onRead);
            addAmount(link, bounds);
            link.delta += removedDelta;
            if (link.operation.outcome == Outcome.UNDECIDED) {
                removedDelta = 0;
                previous = link;
            } else {
                removedDelta = link.delta + (link.operation.outcome == Outcome.COMMITTED ? link.amount : 0);
                previous.nextInChain = link.nextInChain;
            }
        }
        tail = previous;
        tailDelta += removedDelta;
        return visitedCount;
    }

    void discard() {
        isDiscarded = true;
        head = null;
        tail = null;
    }

    /** Returns false if the operation needs the check, and bounds cannot settle it. */
    private static boolean settleCheck(Link link, Bounds bounds, Consumer<PendingOperation> onRead) {
        PendingOperation operation = link.operation;
        if (link.code == Entry.SETTLED
                || operation.outcome != Outcome.UNDECIDED
                || link.rank >= operation.getFailedRank()) {
            return true;
        }
        long read = bounds.evaluate(link.minimum, link.maximum, link.code, false);
        if (read == LegRead.UNSETTLED) {
            return false;
        }
        link.code = Entry.SETTLED;
        operation.addRead(link.rank, read);
        onRead.accept(operation);
        return true;
    }

    /** Returns whether the amount was added as undecided. */
    private static boolean addAmount(Link link, Bounds bounds) {
        PendingOperation operation = link.operation;
        if (operation.outcome == Outcome.UNDECIDED && !operation.hasFailure()) {
            bounds.addUndecided(link.amount);
            return true;
        }
        bounds.addCommitted(operation.outcome == Outcome.COMMITTED ? link.amount : 0);
        return false;
    }
}
