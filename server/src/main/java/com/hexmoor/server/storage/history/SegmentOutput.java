package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** Appends blocks to a segment's file and index, through a buffer. */
final class SegmentOutput {
    private static final int BUFFER_BYTES = 192 << 10;

    final Segment segment;

    private final ByteWriter buffer = new ByteWriter();

    /** Pairs of a block's last position and end offset. Readers share the index, so it gets them after the write. */
    private final LongArrayList bufferedEntries = new LongArrayList();

    private long bufferOffset;

    SegmentOutput(Segment segment) {
        this.segment = segment;
        bufferOffset = segment.index().getEndOffset();
    }

    void appendBlock(RecordBlock.Writable block) {
        addBlock(block.encoder());
        bufferedEntries.addLong(block.lastPosition());
        bufferedEntries.addLong(bufferOffset + buffer.getLength());
        if (buffer.getLength() >= BUFFER_BYTES) {
            flush();
        }
    }

    /** Completes the file with its index and footer. */
    void appendFooter(SegmentRange range, boolean isDecided) {
        flush();
        var footer = new SegmentFooter(range, bufferOffset, isDecided);
        addBlock(out -> segment.index().encode(0, out));
        addBlock(footer::encode);
        flush();
    }

    private void addBlock(Consumer<ByteWriter> encoder) {
        int offset = ChecksummedBlock.begin(buffer);
        encoder.accept(buffer);
        ChecksummedBlock.seal(buffer, offset, bufferOffset + offset);
    }

    void flush() {
        try (SharedFile shared = segment.shared().retain()) {
            shared.file.write(bufferOffset, buffer.getArray(), 0, buffer.getLength());
        }
        bufferOffset += buffer.getLength();
        buffer.clear();
        for (int index = 0; index < bufferedEntries.size(); index += 2) {
            segment.index().addBlock(bufferedEntries.getLong(index), bufferedEntries.getLong(index + 1));
        }
        bufferedEntries.clear();
    }
}
