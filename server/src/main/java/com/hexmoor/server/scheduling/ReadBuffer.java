package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.ResultStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** A replica's own reads since its last publication. Consecutive reads of one operation form one record. */
final class ReadBuffer {
    private final ByteWriter bytes = new ByteWriter();
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private long lastPosition;

    /** Returns the writer for the next reads of the operation at position. */
    ByteWriter continueRecord(long position) {
        if (position != lastPosition) {
            lastPosition = position;
            positions.addLong(position);
            offsets.addInt(bytes.getLength());
        }
        return bytes;
    }

    /** Omits the operations that are decided by now, because their outcomes are published with any reads that a relay still needs. */
    void drainTo(ResultStream out, int ledger, DependencyGraph graph) {
        offsets.addInt(bytes.getLength());
        for (int index = 0; index < positions.size(); index++) {
            long position = positions.getLong(index);
            int offset = offsets.getInt(index);
            int length = offsets.getInt(index + 1) - offset;
            if (length > 0 && graph.log.findOperation(position) != IdAllocator.NONE) {
                out.addReads(position, ledger, bytes.getArray(), offset, length);
            }
        }
        clear();
    }

    void clear() {
        bytes.clear();
        positions.clear();
        offsets.clear();
        lastPosition = 0;
    }
}
