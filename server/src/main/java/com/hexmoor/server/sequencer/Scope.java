package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The accounts that a token may debit, read or name in a condition. An empty list of ranges allows every account. */
public record Scope(List<Range> ranges) {
    public static final Scope UNRESTRICTED = new Scope(List.of());

    /** The accounts of one ledger from firstAccount through lastAccount. */
    public record Range(int ledger, long firstAccount, long lastAccount) {}

    public Scope {
        ranges = List.copyOf(ranges);
    }

    public boolean isUnrestricted() {
        return ranges.isEmpty();
    }

    public boolean allowsAccount(int ledger, long account) {
        for (int index = 0; index < ranges.size(); index++) {
            Range range = ranges.get(index);
            if (range.ledger == ledger && range.firstAccount <= account && account <= range.lastAccount) {
                return true;
            }
        }
        return isUnrestricted();
    }

    /** Returns whether any account of ledger is allowed. */
    public boolean allowsLedger(int ledger) {
        return isUnrestricted() || ranges.stream().anyMatch(range -> range.ledger == ledger);
    }

    void encode(ByteWriter out) {
        out.writeVarint(ranges.size());
        for (Range range : ranges) {
            out.writeVarint(range.ledger).writeVarint(range.firstAccount).writeVarint(range.lastAccount);
        }
    }

    static Scope decode(ByteReader in) {
        var ranges = new ArrayList<Range>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            ranges.add(new Range(in.readVarintAsInt(), in.readVarint(), in.readVarint()));
        }
        return new Scope(ranges);
    }
}
