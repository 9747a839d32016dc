package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/** The accounts firstAccount to lastAccount, inclusive, of one ledger. A token with no ranges is unscoped. */
public record ScopeRange(int ledger, long firstAccount, long lastAccount) {
    public static boolean allowsAccount(List<ScopeRange> scope, int ledger, long account) {
        for (int index = 0; index < scope.size(); index++) {
            ScopeRange range = scope.get(index);
            if (range.ledger == ledger && range.firstAccount <= account && account <= range.lastAccount) {
                return true;
            }
        }
        return scope.isEmpty();
    }

    /** Returns whether scope allows any account of ledger. */
    public static boolean allowsLedger(List<ScopeRange> scope, int ledger) {
        return scope.isEmpty() || scope.stream().anyMatch(range -> range.ledger == ledger);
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
