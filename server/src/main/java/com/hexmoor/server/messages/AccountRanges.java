package com.hexmoor.server.messages;

import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.ScopeRange;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable set of one ledger's accounts, as ascending and disjoint ranges with inclusive ends. */
public final class AccountRanges {
    public static final AccountRanges ALL = new AccountRanges(new long[] {0}, new long[] {Long.MAX_VALUE});
    public static final AccountRanges NONE = new AccountRanges(new long[0], new long[0]);

    private final long[] firstAccounts;
    private final long[] lastAccounts;

    private AccountRanges(long[] firstAccounts, long[] lastAccounts) {
        this.firstAccounts = firstAccounts;
        this.lastAccounts = lastAccounts;
    }

    /** Returns the accounts of ledger that scope allows. An empty scope allows all. */
    public static AccountRanges fromScope(List<ScopeRange> scope, int ledger) {
        if (scope.isEmpty()) {
            return ALL;
        }
        List<ScopeRange> sorted = scope.stream()
                .filter(range -> range.coversLedger(ledger))
                .sorted(Comparator.comparingLong(ScopeRange::firstAccount))
                .toList();
        var firstAccounts = new long[sorted.size()];
        var lastAccounts = new long[sorted.size()];
        int count = 0;
        for (ScopeRange range : sorted) {
            if (count > 0 && range.firstAccount() <= lastAccounts[count - 1]) {
                lastAccounts[count - 1] = Math.max(lastAccounts[count - 1], range.lastAccount());
            } else {
                firstAccounts[count] = range.firstAccount();
                lastAccounts[count++] = range.lastAccount();
            }
        }
        return count == 0
                ? NONE
                : new AccountRanges(Arrays.copyOf(firstAccounts, count), Arrays.copyOf(lastAccounts, count));
    }

    /** Returns the index of the first of ascendingValues, from fromIndex on, that is at least value, or their count. They must be distinct. */
    public static int findCeilingIndex(long[] ascendingValues, int fromIndex, long value) {
        int index = Arrays.binarySearch(ascendingValues, fromIndex, ascendingValues.length, value);
        return index >= 0 ? index : -index - 1;
    }

    public int getCount() {
        return firstAccounts.length;
    }

    public long getFirstAccount(int index) {
        return firstAccounts[index];
    }

    public long getLastAccount(int index) {
        return lastAccounts[index];
    }

    /** Returns the index of the first range that does not end before account, or the count. */
    public int findRangeIndex(long account) {
        return findCeilingIndex(lastAccounts, 0, account);
    }

    public boolean contains(long account) {
        int index = findRangeIndex(account);
        return index < firstAccounts.length && firstAccounts[index] <= account;
    }

    /** Returns whether operation has a leg on, opens or updates one of these accounts, which are those of ledger. */
    public boolean isChangedBy(Effects operation, int ledger) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger && contains(operation.legAccounts[leg])) {
                return true;
            }
        }
        return operation.administersAccount() && operation.ledger == ledger && contains(operation.account);
    }

    /** Returns the ranges from firstAccount on, as ranges of ledger. */
    public List<ScopeRange> toScope(int ledger, long firstAccount) {
        return IntStream.range(findRangeIndex(firstAccount), getCount())
                .mapToObj(index ->
                        new ScopeRange(ledger, Math.max(firstAccounts[index], firstAccount), lastAccounts[index]))
                .toList();
    }
}
