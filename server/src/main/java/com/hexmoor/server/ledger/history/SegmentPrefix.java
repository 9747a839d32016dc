package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The first segmentCount segments of a history, which end at lastPosition and have byteCount bytes when sealed.
 */
record SegmentPrefix(long segmentCount, long lastPosition, long byteCount) {
    static final SegmentPrefix EMPTY = new SegmentPrefix(0, 0, 0);

    /** Returns the prefix through next, which is the sealed segment after this one. */
    SegmentPrefix addSegment(Segment next) {
        long nextLastPosition = next.index().getLastPosition(next.index().getBlockCount() - 1);
        return new SegmentPrefix(
                segmentCount + 1,
                nextLastPosition,
                byteCount + next.shared().file.getSize());
    }

    /** Returns the prefix before last, which is this one's last segment. */
    SegmentPrefix removeSegment(Segment last) {
        return new SegmentPrefix(
                segmentCount - 1,
                last.readFooter().range().afterPosition(),
                byteCount - last.shared().file.getSize());
    }

    SegmentPrefix selectLonger(SegmentPrefix other) {
        return other.segmentCount > segmentCount ? other : this;
    }

    void encode(ByteWriter out) {
        out.writeVarint(segmentCount).writeVarint(lastPosition).writeVarint(byteCount);
    }

    static SegmentPrefix decode(ByteReader in) {
        return new SegmentPrefix(in.readVarint(), in.readVarint(), in.readVarint());
    }
}
