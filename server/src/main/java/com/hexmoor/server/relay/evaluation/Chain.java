package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.server.scheduling.Bounds;
import com.hexmoor.server.scheduling.LegRead;

/**
 * The undecided legs and checks of one account, as one replica published them. The inherited bounds hold the balance
 * just before the first queued link. A link leaves the queue once its check is settled, and until its operation is
 * decided, its amount widens the bounds.
 */
final class Chain extends Bounds {
    /** Receives the read of each check that a chain settles. */
    @FunctionalInterface
    interface ReadListener {
        void addRead(ChainSet publisherChains, int operation, int rank, long read);
    }

    final ChainSet publisherChains;
    boolean isScheduled;
    boolean isWatched;
    boolean isDiscarded;

    private final ChainLinks links;
    private long truncatedPosition = Long.MAX_VALUE;
    private int head = NONE;
    private int tail = NONE;

    /** The committed amounts after the last link. */
    private long tailDelta;

    private boolean hasAdvancedSinceRescan = true;
    private boolean hasChangedSinceRescan;

    Chain(ChainLinks links, ChainSet publisherChains) {
        this.publisherChains = publisherChains;
        this.links = links;
    }

    boolean isBlocked() {
        return head != NONE;
    }

    void appendCommitted(long amount) {
        tailDelta += amount;
    }

    /** Returns whether link is the head, so that the chain may advance. */
    boolean appendLink(int link) {
        links.setDelta(link, tailDelta);
        tailDelta = 0;
        hasChangedSinceRescan = true;
        int previous = tail;
        tail = link;
        if (previous == NONE) {
            head = link;
            return true;
        }
        links.setNextInChain(previous, link);
        return false;
    }

    /** Notes that link's operation has committed or cannot commit, and returns whether the chain may advance. */
    boolean resolveLink(int link, boolean committed) {
        hasChangedSinceRescan = true;
        if (links.getState(link) != ChainLinks.IN_BOUNDS) {
            return link == head;
        }
        links.setState(link, ChainLinks.DETACHED);
        decide(links.getAmount(link), committed);
        return head != NONE;
    }

    /** Settles checks from the head on, and passes their reads to onRead. */
    void advance(ReadListener onRead) {
        for (int link = head; link != NONE; link = head) {
            addCommitted(links.getDelta(link));
            if (!settleCheck(link, this, onRead)) {
                links.setDelta(link, 0);
                return;
            }
            head = links.getNextInChain(link);
            hasAdvancedSinceRescan = true;
            dequeueLink(link, addAmount(link, this) ? ChainLinks.IN_BOUNDS : ChainLinks.DETACHED);
        }
        tail = NONE;
    }

    /**
     * If the head has not moved since the last call, settles what the bounds allow behind it and removes the links of
     * decided operations. Returns the number of links visited.
     */
    int rescan(Bounds bounds, ReadListener onRead) {
        boolean isStalled = !hasAdvancedSinceRescan;
        hasAdvancedSinceRescan = false;
        if (!isStalled || !hasChangedSinceRescan) {
            return 0;
        }
        hasChangedSinceRescan = false;
        bounds.copyFrom(this);
        addAmount(head, bounds);
        int visitedCount = 0;
        long removedDelta = 0;
        tail = head;
        for (int link = links.getNextInChain(tail); link != NONE; link = links.getNextInChain(tail), visitedCount++) {
            bounds.addCommitted(links.getDelta(link));
            settleCheck(link, bounds, onRead);
            addAmount(link, bounds);
            removedDelta += links.getDelta(link);
            if (links.getOperation(link) == NONE) {
                removedDelta += links.getAmount(link);
                links.setNextInChain(tail, links.getNextInChain(link));
                links.releaseRecord(link);
            } else {
                links.setDelta(link, removedDelta);
                removedDelta = 0;
                tail = link;
            }
        }
        tailDelta += removedDelta;
        return visitedCount;
    }

    void discard() {
        isDiscarded = true;
        dequeueLinksAfter(NONE);
    }

    /** Drops the queue from its first undecided link after lastPosition, and has the publisher's later links ignored. */
    void truncateAfter(long lastPosition) {
        if (lastPosition >= truncatedPosition) {
            return;
        }
        truncatedPosition = lastPosition;
        publisherChains.maxPosition = Math.min(publisherChains.maxPosition, lastPosition);
        int lastKeptLink = NONE;
        for (int link = head; link != NONE; link = links.getNextInChain(link)) {
            int operation = links.getOperation(link);
            if (operation != NONE && links.operations.getPosition(operation) > lastPosition) {
                break;
            }
            lastKeptLink = link;
        }
        dequeueLinksAfter(lastKeptLink);
    }

    /** Empties the queue if lastKeptLink is NONE. */
    private void dequeueLinksAfter(int lastKeptLink) {
        for (int link = lastKeptLink == NONE ? head : links.getNextInChain(lastKeptLink), next;
                link != NONE;
                link = next) {
            next = links.getNextInChain(link);
            dequeueLink(link, ChainLinks.DETACHED);
        }
        tail = lastKeptLink;
        if (tail == NONE) {
            head = NONE;
        } else {
            links.setNextInChain(tail, NONE);
        }
    }

    private void dequeueLink(int link, int state) {
        if (links.getOperation(link) == NONE) {
            links.releaseRecord(link);
        } else {
            links.setState(link, state);
        }
    }

    /** Returns false if the operation needs the check, and bounds cannot settle it. */
    private boolean settleCheck(int link, Bounds bounds, ReadListener onRead) {
        int operation = links.getOperation(link);
        if (links.isSettled(link) || links.getRank(link) >= links.operations.getFailedRank(operation)) {
            return true;
        }
        long read = links.evaluateCheck(link, bounds);
        if (read == LegRead.UNSETTLED) {
            return false;
        }
        links.setSettled(link);
        onRead.addRead(publisherChains, operation, links.getRank(link), read);
        return true;
    }

    /** Returns whether the amount was added as undecided. */
    private boolean addAmount(int link, Bounds bounds) {
        int operation = links.getOperation(link);
        if (operation == NONE) {
            bounds.addCommitted(links.getAmount(link));
        } else if (!links.operations.hasFailure(operation)) {
            bounds.addUndecided(links.getAmount(link));
            return true;
        }
        return false;
    }
}
