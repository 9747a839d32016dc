package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The first segmentCount segments of a history, which end at lastPosition and have byteCount bytes when sealed.
 *
 * @param lastTimeMillis the batch time of the record at lastPosition, or {@link HistoryTip#UNKNOWN_TIME}
 */
record SegmentPrefix(long segmentCount, long lastPosition, long byteCount, long lastTimeMillis) {
    static final SegmentPrefix EMPTY = new SegmentPrefix(0, 0, 0);

    SegmentPrefix(long segmentCount, long lastPosition, long byteCount) {
        this(segmentCount, lastPosition, byteCount, HistoryTip.UNKNOWN_TIME);
    }

    /** Returns the prefix through next, which is the sealed segment after this one. */
    SegmentPrefix addSegment(Segment next) {
        long nextLastPosition = next.index().getLastPosition(next.index().getBlockCount() - 1);
        return new SegmentPrefix(
                segmentCount + 1,
                nextLastPosition,
                byteCount + next.shared().file.getSize(),
                next.readFooter().range().lastTimeMillis());
    }

    /** Returns the prefix before last, which is this one's last segment. */
    SegmentPrefix removeSegment(Segment last) {
        return new SegmentPrefix(
                segmentCount - 1,
                last.readFooter().range().afterPosition(),
                byteCount - last.shared().file.getSize());
    }

    /** Returns this prefix with the catalog's time for its last record, if its own is unknown and the catalog has one. */
    SegmentPrefix resolveTime(SegmentCatalog catalog) {
        if (segmentCount == 0 || lastTimeMillis != HistoryTip.UNKNOWN_TIME) {
            return this;
        }
        SegmentRange range = catalog.findRange(segmentCount - 1);
        return range != null && range.lastPosition() == lastPosition ? withTime(range.lastTimeMillis()) : this;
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

    /** The time is separate from the other fields: it follows the block's owner. */
    ByteWriter encodeTime(ByteWriter out) {
        return out.writeVarint(lastTimeMillis);
    }

    /** Returns this prefix with the next time from in. */
    SegmentPrefix decodeTime(ByteReader in) {
        return withTime(in.readVarint());
    }

    private SegmentPrefix withTime(long timeMillis) {
        return new SegmentPrefix(segmentCount, lastPosition, byteCount, timeMillis);
    }
}
