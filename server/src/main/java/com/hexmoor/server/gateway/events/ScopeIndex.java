package com.hexmoor.server.gateway.events;

import com.hexmoor.server.messages.AccountRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An interval index of one ledger's account ranges, each with an owner. It is a balanced tree in an array that is sorted by the first
 * account: the root of each slice is its middle. New ranges wait in a list until searching that has cost as much as a rebuild.
 */
final class ScopeIndex<T> {
    /** The cost of rebuilding one range, in searches. */
    private static final int REBUILD_COST = 8;

    private record Range<T>(long firstAccount, long lastAccount, T owner) {}

    /** The first firstAccounts.length elements are in the tree. */
    private final List<Range<T>> ranges = new ArrayList<>();

    private long[] firstAccounts = {};
    private long[] lastAccounts = {};
    private long[] subtreeLastAccounts = {};
    private long listSearchCount;

    boolean isEmpty() {
        return ranges.isEmpty();
    }

    void addRanges(AccountRanges accounts, T owner) {
        for (int index = 0; index < accounts.getCount(); index++) {
            ranges.add(new Range<>(accounts.getFirstAccount(index), accounts.getLastAccount(index), owner));
        }
    }

    void removeOwners(Predicate<T> isRemoved) {
        if (ranges.removeIf(range -> isRemoved.test(range.owner))) {
            rebuildTree();
        }
    }

    /** Passes onMatch the owner of each range that has one of accounts, which must be ascending and distinct. */
    void forEachMatch(long[] accounts, Consumer<T> onMatch) {
        listSearchCount += ranges.size() - firstAccounts.length;
        if (listSearchCount > (long) REBUILD_COST * ranges.size()) {
            rebuildTree();
        }
        searchTree(0, firstAccounts.length, accounts, 0, onMatch);
        for (Range<T> range : ranges.subList(firstAccounts.length, ranges.size())) {
            int accountIndex = AccountRanges.findCeilingIndex(accounts, 0, range.firstAccount);
            if (accountIndex < accounts.length && accounts[accountIndex] <= range.lastAccount) {
                onMatch.accept(range.owner);
            }
        }
    }

    /** Searches the ranges in [low, high), which all start after the accounts before minAccountIndex. */
    private void searchTree(int low, int high, long[] accounts, int minAccountIndex, Consumer<T> onMatch) {
        int middle = (low + high) >>> 1;
        if (low == high
                || minAccountIndex == accounts.length
                || accounts[minAccountIndex] > subtreeLastAccounts[middle]) {
            return;
        }
        searchTree(low, middle, accounts, minAccountIndex, onMatch);
        int accountIndex = accounts[minAccountIndex] >= firstAccounts[middle]
                ? minAccountIndex
                : AccountRanges.findCeilingIndex(accounts, minAccountIndex, firstAccounts[middle]);
        if (accountIndex < accounts.length && accounts[accountIndex] <= lastAccounts[middle]) {
            onMatch.accept(ranges.get(middle).owner);
        }
        searchTree(middle + 1, high, accounts, accountIndex, onMatch);
    }

    private void rebuildTree() {
        ranges.sort(Comparator.comparingLong(Range::firstAccount));
        firstAccounts = ranges.stream().mapToLong(Range::firstAccount).toArray();
        lastAccounts = ranges.stream().mapToLong(Range::lastAccount).toArray();
        subtreeLastAccounts = new long[ranges.size()];
        buildSubtree(0, ranges.size());
        listSearchCount = 0;
    }

    /** Returns the highest account of the ranges in [low, high), or -1. */
    private long buildSubtree(int low, int high) {
        if (low == high) {
            return -1;
        }
        int middle = (low + high) >>> 1;
        subtreeLastAccounts[middle] =
                Math.max(lastAccounts[middle], Math.max(buildSubtree(low, middle), buildSubtree(middle + 1, high)));
        return subtreeLastAccounts[middle];
    }
}
