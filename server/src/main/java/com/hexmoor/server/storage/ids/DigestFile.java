package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * The digests of some records of one history segment, for one thread.
 *
 * <pre>
 * block: BLOCK_BYTES long and checksummed; entries, then zeros
 * entry: varint position delta, signed varint time delta, varint outcome, 8 bytes of SHA-256 of position and payload
 * </pre>
 */
public final class DigestFile {
    public static final String SUFFIX = ".digests";

    private static final int BLOCK_BYTES = 1024;
    private static final int MAX_ENTRY_BYTES = 32;

    private final DiskFile file;
    private final MessageDigest sha256 = SealedName.createDigest();
    private final byte[] positionBytes = new byte[Long.BYTES];
    private final ByteWriter unwritten = new ByteWriter();
    private long writtenBytes;

    /** The offset in unwritten of the incomplete block, or -1. */
    private int blockOffset = -1;

    private long lastPosition;
    private long lastTimeMillis;

    public DigestFile(DiskFile file) {
        this.file = file;
    }

    /** Positions must ascend. */
    public void appendRecord(long position, long timeMillis, int outcome, byte[] payload, int offset, int length) {
        if (blockOffset < 0) {
            blockOffset = ChecksummedBlock.begin(unwritten);
            lastPosition = 0;
            lastTimeMillis = 0;
        }
        unwritten.writeVarint(position - lastPosition).writeSignedVarint(timeMillis - lastTimeMillis);
        unwritten.writeVarint(outcome).writeLong(computeDigest(position, payload, offset, length));
        lastPosition = position;
        lastTimeMillis = timeMillis;
        if (unwritten.getLength() - blockOffset >= BLOCK_BYTES - MAX_ENTRY_BYTES) {
            sealBlock();
            if (unwritten.getLength() >= 64 * BLOCK_BYTES) {
                flushBlocks();
            }
        }
    }

    public void flushBlocks() {
        sealBlock();
        file.write(writtenBytes, unwritten.getArray(), 0, unwritten.getLength());
        writtenBytes += unwritten.getLength();
        unwritten.clear();
    }

    /** Returns the record at position if it equals payload, and null if it differs or the file lacks or has lost it. */
    public IdRecords.@Nullable Original findEqualRecord(long position, byte[] payload) {
        ByteReader block = new ByteReader();
        try {
            for (long low = 0, high = file.getSize() / BLOCK_BYTES; low < high; ) {
                long middle = (low + high) >>> 1;
                byte[] bytes = ChecksummedBlock.read(file, SUFFIX, middle * BLOCK_BYTES);
                if (wrapEntries(bytes).readVarint() <= position) {
                    block = wrapEntries(bytes);
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
        } catch (CorruptDataException damaged) {
            return null;
        }
        for (long entryPosition = 0, timeMillis = 0, delta;
                block.hasRemaining() && (delta = block.readVarint()) > 0; ) {
            entryPosition += delta;
            timeMillis += block.readSignedVarint();
            int outcome = block.readVarintAsInt();
            long digest = block.readLong();
            if (entryPosition == position && digest == computeDigest(position, payload, 0, payload.length)) {
                return new IdRecords.Original(position, timeMillis, outcome, true);
            }
        }
        return null;
    }

    private static ByteReader wrapEntries(byte[] block) {
        return new ByteReader()
                .wrap(block, ChecksummedBlock.HEADER_BYTES, block.length - ChecksummedBlock.HEADER_BYTES);
    }

    private void sealBlock() {
        if (blockOffset >= 0) {
            while (unwritten.getLength() < blockOffset + BLOCK_BYTES) {
                unwritten.writeByte(0);
            }
            ChecksummedBlock.seal(unwritten, blockOffset, writtenBytes + blockOffset);
            blockOffset = -1;
        }
    }

    private long computeDigest(long position, byte[] payload, int offset, int length) {
        Bytes.putLong(positionBytes, 0, position);
        sha256.update(positionBytes);
        sha256.update(payload, offset, length);
        return Bytes.getLong(sha256.digest(), 0);
    }
}
