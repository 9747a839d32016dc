package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Writes a history of format version 1 that is longer than the fixture's: expired transfers, with a mark after each. */
final class Version1HistoryWriter {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int DATA_OFFSET = 5 * 32;
    private static final int MARK_FLAG = 0x8000;

    private record IndexEntry(long location, long position) {}

    private final ByteWriter records = new ByteWriter();
    private final Map<Integer, IndexEntry> firstEntries = new HashMap<>();

    Version1HistoryWriter(int transferCount) {
        this(0, LongStream.rangeClosed(1, transferCount).toArray());
    }

    Version1HistoryWriter(int ledger, long[] positions) {
        for (long position : positions) {
            Operation transfer = new Operation()
                    .resetTransfer(0, position)
                    .addLeg(ledger, 1, -1)
                    .addLeg(ledger, 2, 1);
            transfer.textLength = Operation.MAX_REFERENCE_BYTES;
            transfer.expiresAtMicros = 1;
            transfer.collectParticipants();
            ByteWriter payload = new ByteWriter().writeVarint(1);
            OperationCodec.encode(transfer, payload);
            addRecord(position, 0, payload);
            addRecord(position, MARK_FLAG, new ByteWriter());
        }
    }

    void writeFiles(Disk disk, String directory) {
        for (int location = 0; location < records.getLength(); location += SEGMENT_BYTES) {
            IndexEntry first = firstEntries.getOrDefault(location / SEGMENT_BYTES, new IndexEntry(0, Long.MAX_VALUE));
            var slots = new ByteWriter();
            addSlot(slots, 0, 0, SEGMENT_BYTES, location);
            addSlot(slots, first.location, first.position, 0, location);
            try (DiskFile file = disk.open("%s/%012x.segment".formatted(directory, location))) {
                file.write(0, slots.getArray(), 0, slots.getLength());
                file.write(
                        DATA_OFFSET,
                        records.getArray(),
                        location,
                        Math.min(SEGMENT_BYTES, records.getLength() - location));
                file.sync();
            }
        }
        disk.syncDirectory(directory);
    }

    private void addRecord(long position, int flags, ByteWriter payload) {
        int offset = records.reserve(30);
        firstEntries.putIfAbsent(offset / SEGMENT_BYTES, new IndexEntry(offset, position));
        byte[] bytes = records.writeBytes(payload).getArray();
        int length = records.getLength() - offset;
        Bytes.putInt(bytes, offset + 4, ~Outcome.EXPIRED << 16 | Outcome.EXPIRED);
        Bytes.putShort(bytes, offset + 8, length | flags);
        Bytes.putLong(bytes, offset + 10, position | 1L << 52);
        var checksum = new CRC32C();
        checksum.update(bytes, offset + 8, length - 8);
        Bytes.putInt(bytes, offset, (int) checksum.getValue());
    }

    private static void addSlot(ByteWriter out, long first, long second, long third, long checksumOffset) {
        int offset = ChecksummedBlock.begin(out);
        ChecksummedBlock.seal(out.writeLong(first).writeLong(second).writeLong(third), offset, checksumOffset);
    }
}
