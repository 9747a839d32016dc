package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** The first segmentCount segments of a history, which end at lastPosition and have byteCount bytes when sealed. */
record SegmentPrefix(long segmentCount, long lastPosition, long byteCount) {
    static final SegmentPrefix EMPTY = new SegmentPrefix(0, 0, 0);

    SegmentPrefix addSegment(SegmentRange range, long fileBytes) {
        return new SegmentPrefix(range.number() + 1, range.lastPosition(), byteCount + fileBytes);
    }

    void encode(ByteWriter out) {
        out.writeVarint(segmentCount).writeVarint(lastPosition).writeVarint(byteCount);
    }

    static SegmentPrefix decode(ByteReader in) {
        return new SegmentPrefix(in.readVarint(), in.readVarint(), in.readVarint());
    }
}
