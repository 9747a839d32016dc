package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.util.List;
import java.util.function.Consumer;

/** Appends blocks to a segment's file and index, through a buffer. */
final class SegmentOutput {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Segment segment;

    private long bufferOffset;

    SegmentOutput(Segment segment) {
        this.segment = segment;
        bufferOffset = segment.index().getEndOffset();
    }

    /** Appends blocks. They enter the index only once they are in the file, because readers share the index. */
    void appendBlocks(List<RecordBlock.Encoded> blocks) {
        // A buffer that outlived the call would stay at its largest size in each of a node's replicas.
        long byteCount = blocks.stream()
                .mapToLong(block -> ChecksummedBlock.HEADER_BYTES + block.bytes().length)
                .sum();
        var buffer = new ByteWriter((int) Math.min(byteCount, BUFFER_BYTES + BUFFER_BYTES / 4) + Long.BYTES);
        for (int start = 0, end = 0; start < blocks.size(); start = end) {
            for (; end < blocks.size() && buffer.getLength() < BUFFER_BYTES; end++) {
                byte[] bytes = blocks.get(end).bytes();
                addBlock(buffer, out -> out.writeBytes(bytes, 0, bytes.length));
            }
            long endOffset = bufferOffset;
            writeBuffer(buffer);
            for (RecordBlock.Encoded block : blocks.subList(start, end)) {
                endOffset += ChecksummedBlock.HEADER_BYTES + block.bytes().length;
                segment.index().addBlock(block.lastPosition(), endOffset);
            }
        }
    }

    /** Completes the file with its index and footer. */
    void appendFooter(SegmentRange range, boolean isDecided) {
        var buffer = new ByteWriter();
        var footer = new SegmentFooter(range, bufferOffset, isDecided);
        addBlock(buffer, out -> segment.index().encode(0, out));
        addBlock(buffer, footer::encode);
        writeBuffer(buffer);
    }

    private void addBlock(ByteWriter buffer, Consumer<ByteWriter> encoder) {
        int offset = ChecksummedBlock.begin(buffer);
        encoder.accept(buffer);
        ChecksummedBlock.seal(buffer, offset, bufferOffset + offset);
    }

    private void writeBuffer(ByteWriter buffer) {
        try (SharedFile shared = segment.shared().retain()) {
            shared.file.write(bufferOffset, buffer.getArray(), 0, buffer.getLength());
        }
        bufferOffset += buffer.getLength();
        buffer.clear();
    }
}
