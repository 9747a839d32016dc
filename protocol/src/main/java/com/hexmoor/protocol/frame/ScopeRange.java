package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/** The accounts firstAccount to lastAccount, inclusive, of one ledger. A token with no ranges is unscoped. */
public record ScopeRange(int ledger, long firstAccount, long lastAccount) {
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
