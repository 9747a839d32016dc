package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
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

    public void encode(ByteWriter out) {
        ScopeRange.encodeList(ranges, out);
    }

    public static Scope decode(ByteReader in) {
        return new Scope(ScopeRange.decodeList(in));
    }
}
