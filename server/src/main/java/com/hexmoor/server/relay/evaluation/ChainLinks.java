package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.scheduling.Bounds;
import com.hexmoor.server.scheduling.Entry;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * The legs and conditions of all chains. A link is in its chain's queue, in its operation's list, or in both, and is
 * released when it has left both.
 */
final class ChainLinks extends RecordPool {
    /** The link is in its chain's queue. */
    static final int QUEUED = 0;

    /** The link has left the queue, and its amount widens the chain's bounds. */
    static final int IN_BOUNDS = 1;

    /** The link no longer affects its chain. */
    static final int DETACHED = 2;

    // The offsets of a link's fields.
    private static final int OPERATION = 0;
    private static final int NEXT_IN_CHAIN = 4;
    private static final int NEXT_OF_OPERATION = 8;
    private static final int STATE = 12;
    private static final int RANK = 13;
    private static final int CODE = 14;
    private static final int AMOUNT = 16;
    private static final int DELTA = 24;
    private static final int MINIMUM = 32;
    private static final int MAXIMUM = 40;
    private static final int RECORD_BYTES = 48;

    final PendingOperations operations;

    /** By the number of a link's record. */
    private Chain[] chains = {};

    ChainLinks(PendingOperations operations) {
        super(RECORD_BYTES);
        this.operations = operations;
    }

    /** Adds a link to the list of operation. The caller must append it to chain. */
    int createLink(Chain chain, int operation, long amount, int rank, int code, long minimum, long maximum) {
        int link = allocateRecord();
        if (link / RECORD_BYTES >= chains.length) {
            chains = Arrays.copyOf(chains, 2 * (link / RECORD_BYTES));
        }
        chains[link / RECORD_BYTES] = chain;
        putInt(link + OPERATION, operation);
        putInt(link + NEXT_IN_CHAIN, NONE);
        putByte(link + STATE, QUEUED);
        putByte(link + RANK, rank);
        putByte(link + CODE, code);
        putLong(link + AMOUNT, amount);
        putLong(link + MINIMUM, minimum);
        putLong(link + MAXIMUM, maximum);
        addToOperation(link, operation);
        return link;
    }

    Chain getChain(int link) {
        return chains[link / RECORD_BYTES];
    }

    /** Returns NONE once the operation is decided. The link's amount is then the committed one. */
    int getOperation(int link) {
        return getInt(link + OPERATION);
    }

    /** Leaves a queued link to its chain, because its operation is about to be released. */
    void setDecided(int link, boolean committed) {
        putInt(link + OPERATION, NONE);
        putLong(link + AMOUNT, committed ? getAmount(link) : 0);
        setSettled(link);
    }

    /** Releases the links of operation whose chains are discarded. */
    void removeDiscardedLinks(int operation) {
        removeLinks(operation, chain -> chain.isDiscarded, this::releaseRecord);
    }

    /** Removes the links whose chains satisfy isSelected from the list of operation, and passes each to onRemoved. */
    void removeLinks(int operation, Predicate<Chain> isSelected, IntConsumer onRemoved) {
        int link = operations.getFirstLink(operation);
        operations.setFirstLink(operation, NONE);
        for (int next; link != NONE; link = next) {
            next = getNextOfOperation(link);
            if (isSelected.test(getChain(link))) {
                onRemoved.accept(link);
            } else {
                addToOperation(link, operation);
            }
        }
    }

    /** Ends the chains that name operation at the earlier lastPosition, and releases the operation's links. */
    void truncateChains(int operation, long lastPosition) {
        for (int link = operations.getFirstLink(operation); link != NONE; link = operations.getFirstLink(operation)) {
            getChain(link).truncateAfter(lastPosition);
            operations.setFirstLink(operation, getNextOfOperation(link));
            releaseRecord(link);
        }
    }

    int countLinks(int operation) {
        int linkCount = 0;
        for (int link = operations.getFirstLink(operation); link != NONE; link = getNextOfOperation(link)) {
            linkCount++;
        }
        return linkCount;
    }

    int getNextOfOperation(int link) {
        return getInt(link + NEXT_OF_OPERATION);
    }

    int getNextInChain(int link) {
        return getInt(link + NEXT_IN_CHAIN);
    }

    void setNextInChain(int link, int next) {
        putInt(link + NEXT_IN_CHAIN, next);
    }

    int getState(int link) {
        return getByte(link + STATE);
    }

    void setState(int link, int state) {
        putByte(link + STATE, state);
    }

    int getRank(int link) {
        return getByte(link + RANK);
    }

    long getAmount(int link) {
        return getLong(link + AMOUNT);
    }

    /** Returns the committed amounts between the previous link and this one. */
    long getDelta(int link) {
        return getLong(link + DELTA);
    }

    void setDelta(int link, long delta) {
        putLong(link + DELTA, delta);
    }

    boolean isSettled(int link) {
        return getByte(link + CODE) == Entry.SETTLED;
    }

    void setSettled(int link) {
        putByte(link + CODE, Entry.SETTLED);
    }

    /** Returns the read of the link's check, for a balance within bounds. */
    long evaluateCheck(int link, Bounds bounds) {
        return bounds.evaluate(
                getLong(link + MINIMUM), getLong(link + MAXIMUM), getByte(link + CODE) & Outcome.CODE_MASK, false);
    }

    private void addToOperation(int link, int operation) {
        putInt(link + NEXT_OF_OPERATION, operations.getFirstLink(operation));
        operations.setFirstLink(operation, link);
    }
}
