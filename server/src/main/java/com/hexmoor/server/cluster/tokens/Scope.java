package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import java.util.Comparator;
import java.util.List;

/** The accounts that a token may debit, read or name in a condition. An empty list of ranges allows every account. */
public record Scope(List<ScopeRange> ranges) {
    public static final Scope UNRESTRICTED = new Scope(List.of());

    public Scope {
        ranges = List.copyOf(ranges);
    }

    public boolean isUnrestricted() {
        return ranges.isEmpty();
    }

    public boolean allowsAccount(int ledger, long account) {
        return ScopeRange.allowsAccount(ranges, ledger, account);
    }

    /** Returns whether any account of ledger is allowed. */
    public boolean allowsLedger(int ledger) {
        return ScopeRange.allowsLedger(ranges, ledger);
    }

    /** Returns whether this scope allows every account that other allows, also on ledgers that are added later. */
    public boolean includes(Scope other) {
        if (isUnrestricted() || other.isUnrestricted()) {
            return isUnrestricted();
        }
        List<ScopeRange> sorted = ranges.stream()
                .sorted(Comparator.comparingLong(ScopeRange::firstAccount))
                .toList();
        return other.ranges.stream().allMatch(range -> coversRange(sorted, range));
    }

    private static boolean coversRange(List<ScopeRange> sorted, ScopeRange required) {
        long coveredAccount = required.firstAccount() - 1;
        for (int index = 0; index < sorted.size() && coveredAccount < required.lastAccount(); index++) {
            ScopeRange range = sorted.get(index);
            if (range.firstAccount() - 1 > coveredAccount) {
                return false;
            }
            if (range.coversLedger(required.ledger())) {
                coveredAccount = Math.max(coveredAccount, range.lastAccount());
            }
        }
        return coveredAccount >= required.lastAccount();
    }

    public void encode(ByteWriter out) {
        ScopeRange.encodeList(ranges, out);
    }

    public static Scope decode(ByteReader in) {
        return new Scope(ScopeRange.decodeList(in));
    }
}
