package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.storage.history.HistoryScanner;
import com.hexmoor.server.storage.history.HistorySummaryFile;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Lists, for each account, the records of one history segment that changed its balance.
 *
 * <pre>
 * root:  the varints of Bounds, then for each block: varint first account, varint file offset
 * block: for each account: varint account delta, signed varint net amount, varint byte count, varint offset deltas
 * </pre>
 */
final class SegmentSummary {
    private static final int BLOCK_BYTES = 16 << 10;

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
    static @Nullable Postings findPostings(HistorySummaryFile file, long account) {
        ByteReader directory = file.readRootBlock();
        if (directory == null) {
            return null;
        }
        var bounds = new Bounds(directory.readVarint(), directory.readVarint(), directory.readVarint());
        long blockOffset = -1;
        while (directory.hasRemaining() && directory.readVarint() <= account) {
            blockOffset = directory.readVarint();
        }
        ByteReader block = blockOffset < 0 ? new ByteReader() : file.readBlock(blockOffset);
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
    static void build(HistoryScanner scanner, int ledger, long segment, HistorySummaryFile file) {
        var summary = new SegmentSummary();
        summary.collectRows(scanner, ledger, segment);
        summary.writeBlocks(file);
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

    private void writeBlocks(HistorySummaryFile file) {
        long[] keys = accounts.toLongArray();
        int[] order = RadixSort.sortIndexes(keys, keys.length);
        var directory = new ByteWriter();
        directory.writeVarint(firstPosition).writeVarint(lastPosition).writeVarint(lastTimeMillis);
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
                directory.writeVarint(account);
                previousAccount = 0;
            }
            block.writeVarint(account - previousAccount).writeSignedVarint(netAmount);
            block.writeVarint(offsetDeltas.getLength()).writeBytes(offsetDeltas);
            previousAccount = account;
            if (block.getLength() >= BLOCK_BYTES || index == order.length) {
                directory.writeVarint(file.appendBlock(block));
                block.clear();
            }
        }
        file.appendRootBlock(directory);
    }
}
