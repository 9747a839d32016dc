package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import java.util.List;
import java.util.function.Consumer;

/** Appends blocks to a segment's file and index, through a buffer. */
final class SegmentOutput {
    private final Segment segment;

    private final int writeBytes;
    private final ByteWriter buffer = new ByteWriter();

    private long bufferOffset;

    /** A write ends with the block that brings it to writeBytes, which thus bounds the buffer. */
    SegmentOutput(Segment segment, int writeBytes) {
        this.writeBytes = writeBytes;
        this.segment = segment;
        bufferOffset = segment.index().getEndOffset();
    }

    /** Appends blocks. They enter the index only once they are in the file, because readers share the index. */
    void appendBlocks(List<? extends WritableBlock> blocks) {
        var endOffsets = new long[blocks.size()];
        for (int start = 0, end = 0; start < blocks.size(); start = end) {
            for (; end < blocks.size() && buffer.getLength() < writeBytes; end++) {
                addBlock(blocks.get(end)::writeTo);
                endOffsets[end] = bufferOffset + buffer.getLength();
            }
            writeBuffer();
            for (int index = start; index < end; index++) {
                segment.index().addBlock(blocks.get(index).lastPosition(), endOffsets[index]);
            }
        }
    }

    /** Completes the file with its index and footer. */
    void appendFooter(SegmentRange range, boolean isDecided) {
        var footer = new SegmentFooter(range, bufferOffset, isDecided);
        addBlock(out -> segment.index().encode(0, out));
        addBlock(footer::encode);
        writeBuffer();
    }

    private void addBlock(Consumer<ByteWriter> encoder) {
        int offset = ChecksummedBlock.begin(buffer);
        encoder.accept(buffer);
        ChecksummedBlock.seal(buffer, offset, bufferOffset + offset);
    }

    private void writeBuffer() {
        try (SharedFile shared = segment.shared().retain()) {
            shared.file.write(bufferOffset, buffer.getArray(), 0, buffer.getLength());
        }
        bufferOffset += buffer.getLength();
        buffer.clear();
    }
}
