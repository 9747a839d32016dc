package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * A table of {@link HoldChange}s by account and hold position, in pages of primitive rows. A <i>part</i> is the index of a row; 0 means none.
 *
 * <p>Only the position has an index, whose buckets are its low bits, so holds that end in about the order of their start access memory sequentially.
 * A search by account or deadline scans the pages whose bounds allow a match.
 */
final class HoldParts {
    static final int NONE = 0;

    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_ROWS = 1 << PAGE_SHIFT;

    // The columns of a row. NEXT links the rows of a bucket, or the free rows, which have the position 0.
    private static final int ACCOUNT = 0;
    private static final int POSITION = 1;
    private static final int NEXT = 2;
    private static final int UNTIL = 3;
    private static final int AMOUNT = 4;
    private static final int PRINCIPAL = 5;
    private static final int COLUMN_COUNT = 6;

    /** The principal of a resolution's change, which is neither listed nor due. */
    private static final long RESOLVED = Long.MIN_VALUE;

    private static final Comparator<HoldChange> BY_POSITION = Comparator.comparingLong(HoldChange::holdPosition);

    private static final class Page {
        final long[] rows = new long[PAGE_ROWS * COLUMN_COUNT];

        /** A nonzero hash of each open part's account, and 0 for any other row. */
        final short[] accountTags = new short[PAGE_ROWS];

        // The bounds of the open parts. A removal leaves them as they are.
        long minUntilMicros = Long.MAX_VALUE;
        long maxUntilMicros = Long.MIN_VALUE;
        long minPosition = Long.MAX_VALUE;
        long maxPosition;
        boolean hasRemovals;

        void widenBounds(long holdPosition, long untilMicros) {
            minUntilMicros = Math.min(minUntilMicros, untilMicros);
            maxUntilMicros = Math.max(maxUntilMicros, untilMicros);
            minPosition = Math.min(minPosition, holdPosition);
            maxPosition = Math.max(maxPosition, holdPosition);
        }

        void recomputeBounds() {
            maxUntilMicros = Long.MIN_VALUE;
            minUntilMicros = Long.MAX_VALUE;
            minPosition = Long.MAX_VALUE;
            maxPosition = 0;
            hasRemovals = false;
            for (int row = 0; row < PAGE_ROWS; row++) {
                if (accountTags[row] != 0) {
                    widenBounds(rows[row * COLUMN_COUNT + POSITION], rows[row * COLUMN_COUNT + UNTIL]);
                }
            }
        }
    }

    private int[] buckets = new int[1];
    private Page[] pages = {};
    private int pageCount;
    private int endPart = 1;
    private int firstFreePart = NONE;
    private int partCount;

    int getPartCount() {
        return partCount;
    }

    long getAccount(int part) {
        return getCell(part, ACCOUNT);
    }

    HoldChange readChange(int part) {
        boolean opens = getCell(part, PRINCIPAL) != RESOLVED;
        return new HoldChange(
                getCell(part, POSITION),
                getCell(part, UNTIL),
                getCell(part, AMOUNT),
                opens,
                opens ? getCell(part, PRINCIPAL) : 0);
    }

    int findPart(long account, long holdPosition) {
        int part = buckets[getBucket(holdPosition)];
        while (part != NONE && (getCell(part, POSITION) != holdPosition || getCell(part, ACCOUNT) != account)) {
            part = getNext(part);
        }
        return part;
    }

    /** The table must have no part with account and the position of change. */
    void addPart(long account, HoldChange change) {
        if (partCount >= buckets.length / 2) {
            buckets = new int[2 * buckets.length];
            for (int part = findNextPart(NONE); part != NONE; part = findNextPart(part)) {
                linkPart(part);
            }
        }
        int part = allocatePart();
        setCell(part, ACCOUNT, account);
        setCell(part, POSITION, change.holdPosition());
        setCell(part, UNTIL, change.untilMicros());
        setCell(part, AMOUNT, change.netAmount());
        setCell(part, PRINCIPAL, change.opens() ? change.principal() : RESOLVED);
        if (change.opens()) {
            getPage(part).accountTags[getRow(part)] = computeTag(account);
            getPage(part).widenBounds(change.holdPosition(), change.untilMicros());
        }
        linkPart(part);
        partCount++;
    }

    void removePart(int part) {
        int bucket = getBucket(getCell(part, POSITION));
        if (buckets[bucket] == part) {
            buckets[bucket] = getNext(part);
        } else {
            int previous = buckets[bucket];
            while (getNext(previous) != part) {
                previous = getNext(previous);
            }
            setCell(previous, NEXT, getNext(part));
        }
        getPage(part).accountTags[getRow(part)] = 0;
        getPage(part).hasRemovals = true;
        setCell(part, POSITION, 0);
        setCell(part, NEXT, firstFreePart);
        firstFreePart = part;
        partCount--;
    }

    /** Returns up to limit of account's open parts after afterPosition, in order of position. */
    List<HoldChange> listAccountParts(long account, long afterPosition, int limit) {
        var firstChanges = new PriorityQueue<>(BY_POSITION.reversed());
        long endPosition = Long.MAX_VALUE;
        short tag = computeTag(account);
        for (int index = 0; index < pageCount; index++) {
            Page page = pages[index];
            if (page.maxPosition <= afterPosition || page.minPosition >= endPosition) {
                continue;
            }
            for (int row = 0; row < PAGE_ROWS; row++) {
                int part = index * PAGE_ROWS + row;
                if (page.accountTags[row] == tag
                        && getCell(part, ACCOUNT) == account
                        && getCell(part, POSITION) > afterPosition
                        && getCell(part, POSITION) < endPosition) {
                    firstChanges.add(readChange(part));
                    endPosition =
                            firstChanges.size() > limit ? firstChanges.remove().holdPosition() : endPosition;
                }
            }
        }
        return firstChanges.stream().sorted(BY_POSITION).toList();
    }

    /** Returns the earliest deadline of an open part, or Long.MAX_VALUE. */
    long findFirstDeadline() {
        long firstMicros = Long.MAX_VALUE;
        for (int index = 0; index < pageCount; index++) {
            Page page = pages[index];
            if (page.minUntilMicros < firstMicros && page.hasRemovals) {
                page.recomputeBounds();
            }
            firstMicros = Math.min(firstMicros, page.minUntilMicros);
        }
        return firstMicros;
    }

    /** Returns the first open part after afterPart whose deadline is in (afterMicros, timeMicros], or NONE. */
    int findDuePart(int afterPart, long afterMicros, long timeMicros) {
        for (int part = afterPart + 1; part < endPart; part++) {
            if (getPage(part).minUntilMicros > timeMicros || getPage(part).maxUntilMicros <= afterMicros) {
                part |= PAGE_ROWS - 1;
            } else if (getPage(part).accountTags[getRow(part)] != 0
                    && getCell(part, UNTIL) > afterMicros
                    && getCell(part, UNTIL) <= timeMicros) {
                return part;
            }
        }
        return NONE;
    }

    /** Returns the first part after afterPart, open or not, or NONE. */
    int findNextPart(int afterPart) {
        int part = afterPart + 1;
        while (part < endPart && getCell(part, POSITION) == 0) {
            part++;
        }
        return part < endPart ? part : NONE;
    }

    private int allocatePart() {
        if (firstFreePart != NONE) {
            int part = firstFreePart;
            firstFreePart = getNext(part);
            return part;
        }
        if (endPart >>> PAGE_SHIFT == pageCount) {
            pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount + 1);
            pages[pageCount++] = new Page();
        }
        return endPart++;
    }

    private void linkPart(int part) {
        int bucket = getBucket(getCell(part, POSITION));
        setCell(part, NEXT, buckets[bucket]);
        buckets[bucket] = part;
    }

    private int getBucket(long holdPosition) {
        return (int) holdPosition & (buckets.length - 1);
    }

    private static short computeTag(long account) {
        return (short) (BitMixer.mix(account) | 1);
    }

    private static int getRow(int part) {
        return part & (PAGE_ROWS - 1);
    }

    private Page getPage(int part) {
        return pages[part >>> PAGE_SHIFT];
    }

    private int getNext(int part) {
        return (int) getCell(part, NEXT);
    }

    private long getCell(int part, int column) {
        return getPage(part).rows[getRow(part) * COLUMN_COUNT + column];
    }

    private void setCell(int part, int column, long value) {
        getPage(part).rows[getRow(part) * COLUMN_COUNT + column] = value;
    }
}
