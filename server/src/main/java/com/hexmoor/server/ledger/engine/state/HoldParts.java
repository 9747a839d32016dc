package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A table of {@link HoldChange}s by account and hold position, in primitive arrays. A <i>part</i> is the index of a row; 0 means none.
 *
 * <p>Accounts are hashed to a fixed number of treaps, so the table is never rehashed, and a colliding or busy account costs O(log n). Deadlines have
 * no index: each page of rows has a lower bound, which a search for the earliest one tightens.
 */
final class HoldParts {
    static final int NONE = 0;

    private static final int ROOT_COUNT = 1 << 13;
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_ROWS = 1 << PAGE_SHIFT;

    // The columns of a row. A free row has the position 0, and the next free row as its left child.
    private static final int ACCOUNT = 0;
    private static final int POSITION = 1;
    private static final int CHILDREN = 2;
    private static final int UNTIL = 3;
    private static final int AMOUNT = 4;
    private static final int PRINCIPAL = 5;
    private static final int COLUMN_COUNT = 6;

    /** The principal of a resolution's change, which is neither listed nor due. */
    private static final long RESOLVED = Long.MIN_VALUE;

    private int[] roots = {};
    private long[][] pages = {};

    // By page: the lower bound of its open parts' deadlines, and whether that may be too low.
    private long[] minUntilMicros = {};
    private final BitSet looseBounds = new BitSet();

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
        boolean opens = isOpen(part);
        return new HoldChange(
                getCell(part, POSITION),
                getCell(part, UNTIL),
                getCell(part, AMOUNT),
                opens,
                opens ? getCell(part, PRINCIPAL) : 0);
    }

    int findPart(long account, long holdPosition) {
        int part = partCount == 0 ? NONE : roots[getRootIndex(account)];
        for (int order; part != NONE && (order = compareKey(account, holdPosition, part)) != 0; ) {
            part = order < 0 ? getLeft(part) : getRight(part);
        }
        return part;
    }

    /** The table must have no part with account and the position of change. */
    void addPart(long account, HoldChange change) {
        int part = allocatePart();
        setCell(part, ACCOUNT, account);
        setCell(part, POSITION, change.holdPosition());
        setCell(part, UNTIL, change.untilMicros());
        setCell(part, AMOUNT, change.netAmount());
        setCell(part, PRINCIPAL, change.opens() ? change.principal() : RESOLVED);
        setChildren(part, NONE, NONE);
        if (change.opens()) {
            int page = part >>> PAGE_SHIFT;
            minUntilMicros[page] = Math.min(minUntilMicros[page], change.untilMicros());
        }
        int rootIndex = getRootIndex(account);
        roots[rootIndex] = insertPart(roots[rootIndex], part, account, change.holdPosition());
        partCount++;
    }

    void removePart(int part) {
        long account = getCell(part, ACCOUNT);
        int rootIndex = getRootIndex(account);
        roots[rootIndex] = unlinkPart(roots[rootIndex], account, getCell(part, POSITION));
        if (getCell(part, UNTIL) <= minUntilMicros[part >>> PAGE_SHIFT]) {
            looseBounds.set(part >>> PAGE_SHIFT);
        }
        setCell(part, POSITION, 0);
        setChildren(part, firstFreePart, NONE);
        firstFreePart = part;
        partCount--;
    }

    /** Returns up to limit of account's open parts after afterPosition, in order of position. */
    List<HoldChange> listAccountParts(long account, long afterPosition, int limit) {
        var changes = new ArrayList<HoldChange>();
        collectParts(partCount == 0 ? NONE : roots[getRootIndex(account)], account, afterPosition, limit, changes);
        return changes;
    }

    /** Returns the earliest deadline of an open part, or Long.MAX_VALUE. */
    long findFirstDeadline() {
        long firstMicros = Long.MAX_VALUE;
        for (int page = 0; page < pages.length && pages[page] != null; page++) {
            if (minUntilMicros[page] < firstMicros && looseBounds.get(page)) {
                looseBounds.clear(page);
                minUntilMicros[page] = Long.MAX_VALUE;
                for (int part = page * PAGE_ROWS; part < (page + 1) * PAGE_ROWS; part++) {
                    minUntilMicros[page] =
                            Math.min(minUntilMicros[page], isOpen(part) ? getCell(part, UNTIL) : Long.MAX_VALUE);
                }
            }
            firstMicros = Math.min(firstMicros, minUntilMicros[page]);
        }
        return firstMicros;
    }

    /** Returns the first open part after afterPart whose deadline is at or before timeMicros, or NONE. */
    int findDuePart(int afterPart, long timeMicros) {
        for (int part = afterPart + 1; part < endPart; part++) {
            if (minUntilMicros[part >>> PAGE_SHIFT] > timeMicros) {
                part |= PAGE_ROWS - 1;
            } else if (isOpen(part) && getCell(part, UNTIL) <= timeMicros) {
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
            firstFreePart = getLeft(part);
            return part;
        }
        int pageIndex = endPart >>> PAGE_SHIFT;
        if (pageIndex == pages.length) {
            roots = pageIndex == 0 ? new int[ROOT_COUNT] : roots;
            pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
            minUntilMicros = Arrays.copyOf(minUntilMicros, pages.length);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new long[PAGE_ROWS * COLUMN_COUNT];
            minUntilMicros[pageIndex] = Long.MAX_VALUE;
        }
        return endPart++;
    }

    /** Returns the new root of the subtree. */
    private int insertPart(int root, int part, long account, long holdPosition) {
        if (root == NONE) {
            return part;
        }
        boolean isLeft = compareKey(account, holdPosition, root) < 0;
        int child = insertPart(isLeft ? getLeft(root) : getRight(root), part, account, holdPosition);
        if (child != part || getPriority(part) < getPriority(root)) {
            setChild(root, isLeft, child);
            return root;
        }
        setChild(root, isLeft, isLeft ? getRight(part) : getLeft(part));
        setChild(part, !isLeft, root);
        return part;
    }

    /** Returns the new root of the subtree, which must have the key. */
    private int unlinkPart(int root, long account, long holdPosition) {
        int order = compareKey(account, holdPosition, root);
        if (order == 0) {
            return mergeTrees(getLeft(root), getRight(root));
        }
        setChild(root, order < 0, unlinkPart(order < 0 ? getLeft(root) : getRight(root), account, holdPosition));
        return root;
    }

    private int mergeTrees(int left, int right) {
        if (left == NONE || right == NONE) {
            return left == NONE ? right : left;
        }
        if (getPriority(left) > getPriority(right)) {
            setChild(left, false, mergeTrees(getRight(left), right));
            return left;
        }
        setChild(right, true, mergeTrees(left, getLeft(right)));
        return right;
    }

    private void collectParts(int root, long account, long afterPosition, int limit, List<HoldChange> changes) {
        if (root == NONE) {
            return;
        }
        boolean isAfterStart = compareKey(account, afterPosition, root) < 0;
        if (isAfterStart) {
            collectParts(getLeft(root), account, afterPosition, limit, changes);
        }
        if (changes.size() < limit && getCell(root, ACCOUNT) <= account) {
            if (isAfterStart && isOpen(root)) {
                changes.add(readChange(root));
            }
            collectParts(getRight(root), account, afterPosition, limit, changes);
        }
    }

    private int compareKey(long account, long holdPosition, int part) {
        long partAccount = getCell(part, ACCOUNT);
        return account != partAccount
                ? Long.compare(account, partAccount)
                : Long.compare(holdPosition, getCell(part, POSITION));
    }

    private boolean isOpen(int part) {
        return getCell(part, POSITION) != 0 && getCell(part, PRINCIPAL) != RESOLVED;
    }

    private long getPriority(int part) {
        return BitMixer.mix(getCell(part, POSITION) * PAGE_ROWS + part);
    }

    private static int getRootIndex(long account) {
        return (int) BitMixer.mix(account) & (ROOT_COUNT - 1);
    }

    private int getLeft(int part) {
        return (int) (getCell(part, CHILDREN) >>> Integer.SIZE);
    }

    private int getRight(int part) {
        return (int) getCell(part, CHILDREN);
    }

    private void setChild(int part, boolean isLeft, int child) {
        setChildren(part, isLeft ? child : getLeft(part), isLeft ? getRight(part) : child);
    }

    private void setChildren(int part, int left, int right) {
        setCell(part, CHILDREN, (long) left << Integer.SIZE | right);
    }

    private long getCell(int part, int column) {
        return pages[part >>> PAGE_SHIFT][(part & (PAGE_ROWS - 1)) * COLUMN_COUNT + column];
    }

    private void setCell(int part, int column, long value) {
        pages[part >>> PAGE_SHIFT][(part & (PAGE_ROWS - 1)) * COLUMN_COUNT + column] = value;
    }
}
