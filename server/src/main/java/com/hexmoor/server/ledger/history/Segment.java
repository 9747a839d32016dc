package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Consumer;

/** A reference to a segment's file, with the index that matches it. Its records follow afterPosition. */
record Segment(long number, long afterPosition, SharedFile shared, SegmentIndex index) implements AutoCloseable {
    static final int VERIFY_READ_BYTES = 96 << 10;

    /** Reads the index of a full segment. It takes over file, and closes it on failure. */
    static Segment open(DiskFile file, String path, long number) {
        try (var shared = new SharedFile(file, path)) {
            return readIndex(shared, SegmentFooter.read(file, path, number)).retain();
        }
    }

    /** Like {@link #computeDigest()} for a copy of a full segment, which stays open. */
    static long computeDigest(DiskFile file, String path) {
        return readIndex(new SharedFile(file, path), SegmentFooter.read(file, path))
                .computeDigest();
    }

    /** Like {@link #verifyBlocks} for a copy of a full segment, which stays open. */
    static SegmentFooter verifyCopy(DiskFile file, String path) {
        SegmentFooter footer = SegmentFooter.read(file, path);
        readIndex(new SharedFile(file, path), footer).verifyBlocks();
        return footer;
    }

    private static Segment readIndex(SharedFile shared, SegmentFooter footer) {
        var index = new SegmentIndex();
        index.addEncoded(HistoryFormat.readBlock(shared.file, shared.path, footer.indexOffset()));
        return new Segment(footer.range().number(), footer.range().afterPosition(), shared, index);
    }

    boolean contains(long position) {
        int blockCount = index.getBlockCount();
        return position > afterPosition && blockCount > 0 && position <= index.getLastPosition(blockCount - 1);
    }

    SegmentFooter readFooter() {
        return SegmentFooter.read(shared.file, shared.path, number);
    }

    /** Reads a decided segment, and returns its {@link RecordDigest}. */
    long computeDigest() {
        var sum = new long[1];
        var record = new HistoryRecord();
        visitBlocks(0, block -> sum[0] += block.computeDigest(record));
        return sum[0];
    }

    /** Reads the blocks from firstBlock on. Each is valid during its visit. */
    void visitBlocks(int firstBlock, Consumer<RecordBlock> visitor) {
        var buffer = new ByteWriter();
        var block = new RecordBlock(0);
        for (int nextBlock = firstBlock; nextBlock < index.getBlockCount(); ) {
            nextBlock = readBlocks(nextBlock, VERIFY_READ_BYTES, buffer);
            for (var in = new ByteReader().wrap(buffer.getArray(), 0, buffer.getLength()); in.hasRemaining(); ) {
                decodeBlock(in, block);
                visitor.accept(block);
            }
        }
    }

    /** Reads the whole file of a full segment, and throws {@link CorruptDataException} if it is damaged. */
    void verifyBlocks() {
        var buffer = new ByteWriter();
        for (int block = 0; block < index.getBlockCount(); ) {
            block = readBlocks(block, VERIFY_READ_BYTES, buffer);
        }
        HistoryFormat.readBlock(shared.file, shared.path, readFooter().indexOffset());
    }

    /**
     * Replaces the content of out with verified blocks from firstBlock on: one, and more while they fit in maxBytes.
     * Returns the index of the next block.
     */
    int readBlocks(int firstBlock, int maxBytes, ByteWriter out) {
        long startOffset = index.getOffset(firstBlock);
        int endBlock = firstBlock + 1;
        while (endBlock < index.getBlockCount() && index.getOffset(endBlock + 1) - startOffset <= maxBytes) {
            endBlock++;
        }
        out.clear().reserve((int) (index.getOffset(endBlock) - startOffset));
        ChecksummedBlock.readFully(shared.file, shared.path, startOffset, out.getArray(), out.getLength());
        verifyReadBlocks(firstBlock, endBlock, out);
        return endBlock;
    }

    /** Like {@link #readBlocks} for one block, but returns false unless it is in the page cache. */
    boolean tryReadCachedBlock(int block, ByteWriter out) {
        long offset = index.getOffset(block);
        out.clear().reserve((int) (index.getOffset(block + 1) - offset));
        if (!shared.file.tryReadCached(offset, out.getArray(), out.getLength())) {
            return false;
        }
        verifyReadBlocks(block, block + 1, out);
        return true;
    }

    private void verifyReadBlocks(int firstBlock, int endBlock, ByteWriter out) {
        long startOffset = index.getOffset(firstBlock);
        for (int block = firstBlock; block < endBlock; block++) {
            long offset = index.getOffset(block);
            int blockBytes = (int) (index.getOffset(block + 1) - offset);
            ChecksummedBlock.verify(out.getArray(), (int) (offset - startOffset), blockBytes, shared.path, offset);
            checkPositions(new ByteReader().wrap(out.getArray(), (int) (offset - startOffset), blockBytes), block);
        }
    }

    /** A block of another file passes its checksum if it had the same offset there. */
    private void checkPositions(ByteReader in, int block) {
        long previousPosition = block == 0 ? afterPosition : index.getLastPosition(block - 1);
        boolean isExpected;
        try {
            in.skip(ChecksummedBlock.HEADER_BYTES);
            isExpected = RecordBlock.hasPositions(in, previousPosition, index.getLastPosition(block));
        } catch (MalformedDataException noRecordBlock) {
            isExpected = false;
        }
        if (!isExpected) {
            throw new CorruptDataException("block=" + block + " of file " + shared.path + " belongs to another file");
        }
    }

    /** Decodes the next of the blocks that {@link #readBlocks} has returned. */
    static void decodeBlock(ByteReader blocks, RecordBlock into) {
        blocks.skip(ChecksummedBlock.HEADER_BYTES);
        into.decode(blocks);
    }

    Segment retain() {
        shared.retain();
        return this;
    }

    @Override
    public void close() {
        shared.close();
    }
}
