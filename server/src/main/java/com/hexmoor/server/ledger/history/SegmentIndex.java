package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;

/** The last position and the end offset of each block of a segment, as two longs. Thread-safe. */
final class SegmentIndex {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final ByteWriter entries = new ByteWriter();

    synchronized int getBlockCount() {
        return entries.getLength() / ENTRY_BYTES;
    }

    synchronized void addBlock(long lastPosition, long endOffset) {
        entries.writeLong(lastPosition).writeLong(endOffset);
    }

    synchronized long getLastPosition(int block) {
        return Bytes.getLong(entries.getArray(), block * ENTRY_BYTES);
    }

    /** Returns the file offset of block; for the block count, that of the end of the last block. */
    synchronized long getOffset(int block) {
        return block == 0 ? 0 : Bytes.getLong(entries.getArray(), block * ENTRY_BYTES - Long.BYTES);
    }

    synchronized long getEndOffset() {
        return getOffset(getBlockCount());
    }

    /** Returns the first block that ends at or after position, or the block count if there is none. */
    synchronized int findBlock(long position) {
        int low = 0;
        for (int high = getBlockCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (getLastPosition(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    synchronized void encode(int fromBlock, ByteWriter out) {
        int length = entries.getLength() - fromBlock * ENTRY_BYTES;
        out.writeVarint(length).writeBytes(entries.getArray(), fromBlock * ENTRY_BYTES, length);
    }

    synchronized void addEncoded(ByteReader in) {
        int length = in.readCount();
        entries.writeBytes(in.getArray(), in.skip(length), length);
    }
}
