package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that a token may debit, read or name in a condition. An empty list of ranges allows every account. Equal ranges on
 * consecutive ledgers are stored as one <em>run</em>, since a member usually has the same accounts in each currency.
 */
public final class Scope {
    public static final Scope UNRESTRICTED = new Scope(List.of());

    private record Run(int firstLedger, int ledgerCount, long firstAccount, long lastAccount) {
        boolean coversLedger(int ledger) {
            return firstLedger == ScopeRange.EVERY_LEDGER
                    || (ledger >= firstLedger && ledger - firstLedger < ledgerCount);
        }

        boolean isContinuedBy(ScopeRange range) {
            return range.ledger() != ScopeRange.EVERY_LEDGER
                    && range.ledger() == (long) firstLedger + ledgerCount
                    && range.firstAccount() == firstAccount
                    && range.lastAccount() == lastAccount;
        }
    }

    private final Run[] runs;

    public Scope(List<ScopeRange> ranges) {
        var merged = new ArrayList<Run>();
        for (ScopeRange range : ranges) {
            if (!merged.isEmpty() && merged.getLast().isContinuedBy(range)) {
                Run last = merged.removeLast();
                merged.add(new Run(last.firstLedger, last.ledgerCount + 1, last.firstAccount, last.lastAccount));
            } else {
                merged.add(new Run(range.ledger(), 1, range.firstAccount(), range.lastAccount()));
            }
        }
        runs = merged.toArray(Run[]::new);
    }

    private Scope(Run[] runs) {
        this.runs = runs;
    }

    /** Returns a new list with the ranges in their original order. */
    public List<ScopeRange> ranges() {
        return Stream.of(runs)
                .flatMap(run -> IntStream.range(0, run.ledgerCount)
                        .mapToObj(index -> new ScopeRange(run.firstLedger + index, run.firstAccount, run.lastAccount)))
                .toList();
    }

    public boolean isUnrestricted() {
        return runs.length == 0;
    }

    public boolean allowsAccount(int ledger, long account) {
        for (Run run : runs) {
            if (run.coversLedger(ledger) && run.firstAccount <= account && account <= run.lastAccount) {
                return true;
            }
        }
        return isUnrestricted();
    }

    /** Returns whether any account of ledger is allowed. */
    public boolean allowsLedger(int ledger) {
        return isUnrestricted() || Stream.of(runs).anyMatch(run -> run.coversLedger(ledger));
    }

    /** Returns whether this scope allows every account that other allows, also on ledgers that are added later. */
    public boolean includes(Scope other) {
        if (isUnrestricted() || other.isUnrestricted()) {
            return isUnrestricted();
        }
        List<ScopeRange> sorted = ranges().stream()
                .sorted(Comparator.comparingLong(ScopeRange::firstAccount))
                .toList();
        return other.ranges().stream().allMatch(range -> coversRange(sorted, range));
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
        ScopeRange.encodeList(ranges(), out);
    }

    public static Scope decode(ByteReader in) {
        return new Scope(ScopeRange.decodeList(in));
    }

    ByteWriter encodeRuns(ByteWriter out) {
        out.writeVarint(runs.length);
        for (Run run : runs) {
            out.writeVarint(run.firstLedger).writeVarint(run.ledgerCount);
            out.writeVarint(run.firstAccount).writeVarint(run.lastAccount - run.firstAccount);
        }
        return out;
    }

    static Scope decodeRuns(ByteReader in) {
        var runs = new Run[in.readCount()];
        for (int index = 0; index < runs.length; index++) {
            int firstLedger = in.readVarintAsInt();
            int ledgerCount = in.readVarintAsInt();
            long firstAccount = in.readVarint();
            runs[index] = new Run(firstLedger, ledgerCount, firstAccount, firstAccount + in.readVarint());
        }
        return new Scope(runs);
    }

    int countBytes() {
        return encodeRuns(new ByteWriter(32)).getLength();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Scope scope && Arrays.equals(runs, scope.runs);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(runs);
    }

    @Override
    public String toString() {
        return ranges().toString();
    }
}
