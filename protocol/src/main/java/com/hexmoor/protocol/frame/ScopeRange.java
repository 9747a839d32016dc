package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The accounts firstAccount to lastAccount, inclusive, of one ledger or of every ledger. A token with no ranges is unscoped. */
public record ScopeRange(int ledger, long firstAccount, long lastAccount) {
    /** As a ledger: every ledger, including those that are added later. */
    public static final int EVERY_LEDGER = Integer.MAX_VALUE;

    public boolean coversLedger(int otherLedger) {
        return ledger == otherLedger || ledger == EVERY_LEDGER;
    }

    /** Returns scope as far as a client of a release before 3.0.0 can decode it, with a range for each ledger in place of EVERY_LEDGER. */
    static List<ScopeRange> expandLedgers(List<ScopeRange> scope, int ledgerCount) {
        return scope.stream()
                .flatMap(range -> range.ledger != EVERY_LEDGER
                        ? Stream.of(range)
                        : IntStream.range(0, ledgerCount)
                                .mapToObj(index -> new ScopeRange(index, range.firstAccount, range.lastAccount)))
                .limit(FrameLimits.MAX_SCOPE_RANGES)
                .toList();
    }

    public static boolean allowsAccount(List<ScopeRange> scope, int ledger, long account) {
        for (int index = 0; index < scope.size(); index++) {
            ScopeRange range = scope.get(index);
            if (range.coversLedger(ledger) && range.firstAccount <= account && account <= range.lastAccount) {
                return true;
            }
        }
        return scope.isEmpty();
    }

    /** Returns whether scope allows any account of ledger. */
    public static boolean allowsLedger(List<ScopeRange> scope, int ledger) {
        return scope.isEmpty() || scope.stream().anyMatch(range -> range.coversLedger(ledger));
    }

    public static void encodeList(List<ScopeRange> scope, ByteWriter out) {
        Lists.encode(
                scope,
                out,
                range -> out.writeVarint(range.ledger)
                        .writeVarint(range.firstAccount)
                        .writeVarint(range.lastAccount));
    }

    public static List<ScopeRange> decodeList(ByteReader in) {
        return Lists.decode(
                in,
                FrameLimits.MAX_SCOPE_RANGES,
                () -> new ScopeRange(in.readVarintAsInt(), in.readVarint(), in.readVarint()));
    }
}
