package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.HistoryScanner;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The file that lists, for each account, the records of one history segment that changed its balance. It is derived
 * data: never synced, and built again when it is missing, damaged or of another version.
 *
 * <pre>
 * file:      a directory section, then block sections
 * section:   int length, int CRC32C, content
 * directory: version byte, varints of Bounds, for each block: varint first account, varint offset
 * block:     for each account: varint account delta, signed varint net amount, varint byte count, varint offset deltas
 * </pre>
 */
final class SegmentSummary {
    private static final int FORMAT_VERSION = 1;
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int SECTION_HEADER_BYTES = 8;

    /** The extent of a segment. firstPosition is that of its first applied operation, or 0 if it has none. */
    record Bounds(long firstPosition, long lastPosition, long lastTimeMillis) {}

    /**
     * What a segment holds for one account.
     *
     * @param netAmount the account's change of balance over the segment, wrapped to 64 bits
     * @param offsetDeltas varints whose running sums are its records' offsets from the start of the segment
     */
    record Postings(Bounds bounds, long netAmount, ByteReader offsetDeltas) {}

    private final LongArrayList accounts = new LongArrayList();
    private final LongArrayList offsets = new LongArrayList();
    private final LongArrayList amounts = new LongArrayList();
    private long firstPosition;
    private long lastPosition;
    private long lastTimeMillis;

    private SegmentSummary() {}

    /** Returns null if file is not a valid summary. */
    static @Nullable Postings findPostings(DiskFile file, long account) {
        ByteReader directory = readSection(file, 0);
        if (directory == null || directory.readByte() != FORMAT_VERSION) {
            return null;
        }
        var bounds = new Bounds(directory.readVarint(), directory.readVarint(), directory.readVarint());
        long blockOffset = -1;
        while (directory.hasRemaining() && directory.readVarint() <= account) {
            blockOffset = SECTION_HEADER_BYTES + directory.getArray().length + directory.readVarint();
        }
        ByteReader block = blockOffset < 0 ? new ByteReader() : readSection(file, blockOffset);
        if (block == null) {
            return null;
        }
        for (long current = 0; block.hasRemaining() && current <= account; ) {
            current += block.readVarint();
            long netAmount = block.readSignedVarint();
            int length = block.readCount();
            int offset = block.skip(length);
            if (current == account) {
                return new Postings(bounds, netAmount, block.wrap(block.getArray(), offset, length));
            }
        }
        return new Postings(bounds, 0, new ByteReader());
    }

    /** Writes the summary of segment, whose records must all be decided and written. */
    static void build(HistoryScanner scanner, int ledger, long segment, DiskFile file) {
        var summary = new SegmentSummary();
        summary.collectRows(scanner, ledger, segment);
        ByteWriter content = summary.encode();
        file.write(0, content.getArray(), 0, content.getLength());
    }

    private void collectRows(HistoryScanner scanner, int ledger, long segment) {
        var decoder = new RecordDecoder();
        Operation operation = decoder.operation;
        long startLocation = segment * scanner.getSegmentBytes();
        scanner.seekSegment(segment);
        while (scanner.getNextLocation() - startLocation < scanner.getSegmentBytes() && scanner.next()) {
            lastPosition = scanner.record.position;
            lastTimeMillis = Math.max(lastTimeMillis, scanner.record.timeMillis);
            if (!decoder.decodeIfApplied(scanner.record)) {
                continue;
            }
            firstPosition = firstPosition == 0 ? lastPosition : firstPosition;
            long offset = scanner.getLocation() - startLocation;
            if (operation.type == Operation.OPEN_ACCOUNT) {
                addRow(operation.account, offset, operation.openingBalance);
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == ledger) {
                    addRow(operation.legAccounts[leg], offset, operation.legAmounts[leg]);
                }
            }
        }
    }

    private void addRow(long account, long offset, long amount) {
        accounts.addLong(account);
        offsets.addLong(offset);
        amounts.addLong(amount);
    }

    private ByteWriter encode() {
        long[] keys = accounts.toLongArray();
        int[] order = RadixSort.sortIndexes(keys, keys.length);
        var directory = new ByteWriter().writeByte(FORMAT_VERSION);
        directory.writeVarint(firstPosition).writeVarint(lastPosition).writeVarint(lastTimeMillis);
        var blocks = new ByteWriter();
        var block = new ByteWriter();
        var offsetDeltas = new ByteWriter();
        long previousAccount = 0;
        for (int index = 0; index < order.length; ) {
            long account = keys[order[index]];
            long netAmount = 0;
            long previousOffset = 0;
            offsetDeltas.clear();
            for (; index < order.length && keys[order[index]] == account; index++) {
                netAmount += amounts.getLong(order[index]);
                long offset = offsets.getLong(order[index]);
                if (offsetDeltas.isEmpty() || offset != previousOffset) {
                    offsetDeltas.writeVarint(offset - previousOffset);
                    previousOffset = offset;
                }
            }
            if (block.isEmpty()) {
                directory.writeVarint(account).writeVarint(blocks.getLength());
                previousAccount = 0;
            }
            block.writeVarint(account - previousAccount).writeSignedVarint(netAmount);
            block.writeVarint(offsetDeltas.getLength()).writeBytes(offsetDeltas);
            previousAccount = account;
            if (block.getLength() >= BLOCK_BYTES || index == order.length) {
                writeSection(block, blocks);
                block.clear();
            }
        }
        var content = new ByteWriter();
        writeSection(directory, content);
        return content.writeBytes(blocks);
    }

    private static void writeSection(ByteWriter content, ByteWriter out) {
        out.writeInt(content.getLength()).writeInt(computeChecksum(content.getArray(), content.getLength()));
        out.writeBytes(content);
    }

    private static @Nullable ByteReader readSection(DiskFile file, long fileOffset) {
        var header = new byte[SECTION_HEADER_BYTES];
        file.read(fileOffset, header, 0, header.length);
        int length = Bytes.getInt(header, 0);
        if (length <= 0 || fileOffset + header.length + length > file.getSize()) {
            return null;
        }
        var content = new byte[length];
        file.read(fileOffset + header.length, content, 0, length);
        return computeChecksum(content, length) == Bytes.getInt(header, Integer.BYTES) ? new ByteReader(content) : null;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
