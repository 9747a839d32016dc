package com.hexmoor.server.wire;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Ids that gateways refuse, because too many of their cold checks already wait for the archive: those of one domain of the
 * id index, through the unsigned id (lastHigh, lastLow).
 */
public record StalledIds(long domain, long lastHigh, long lastLow) {
    public boolean contains(long idDomain, long high, long low) {
        int order = high == lastHigh ? Long.compareUnsigned(low, lastLow) : Long.compareUnsigned(high, lastHigh);
        return idDomain == domain && order <= 0;
    }

    static void encodeAll(List<StalledIds> ranges, ByteWriter out) {
        out.writeVarint(ranges.size());
        for (StalledIds range : ranges) {
            out.writeSignedVarint(range.domain)
                    .writeSignedVarint(range.lastHigh)
                    .writeSignedVarint(range.lastLow);
        }
    }

    static List<StalledIds> decodeAll(ByteReader in) {
        List<StalledIds> ranges = new ArrayList<>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            ranges.add(new StalledIds(in.readSignedVarint(), in.readSignedVarint(), in.readSignedVarint()));
        }
        return ranges;
    }
}
