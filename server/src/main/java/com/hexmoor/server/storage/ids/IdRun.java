package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import java.util.Arrays;

/** An immutable file of id entries sorted by key, with its block index in memory. Any thread may read it. */
final class IdRun implements IdSource {
    private static final int FORMAT_VERSION = 1;

    private final long number;
    private final String path;
    private final DiskFile file;
    private final long entryCount;
    private final long[] firstKeys;
    /** Each block's file offset, and last the offset of the footer. */
    private final long[] blockOffsets;

    IdRun(String directory, long number, DiskFile file, long entryCount, long[] firstKeys, long[] blockOffsets) {
        this.number = number;
        this.path = getPath(directory, number);
        this.file = file;
        this.entryCount = entryCount;
        this.firstKeys = firstKeys;
        this.blockOffsets = blockOffsets;
        // A file's first prefetch is slow, and must not fall on a lookup.
        file.prefetch(0, 1);
    }

    static String getPath(String directory, long number) {
        return "%s/%016x.run".formatted(directory, number);
    }

    /** Opens the run that {@link #writeManifestEntry} described. */
    static IdRun open(Disk disk, String directory, ByteReader manifest) {
        long number = manifest.readVarint();
        long footerOffset = manifest.readVarint();
        String path = getPath(directory, number);
        if (!disk.exists(path)) {
            throw new CorruptDataException("file " + path + " is missing");
        }
        DiskFile file = disk.open(path);
        try {
            var footer = new ByteReader(ChecksummedBlock.read(file, path, footerOffset));
            footer.skip(ChecksummedBlock.HEADER_BYTES);
            long version = footer.readVarint();
            if (version != FORMAT_VERSION) {
                throw new IllegalStateException(
                        "file %s has format version=%d, expected=%d".formatted(path, version, FORMAT_VERSION));
            }
            long storedNumber = footer.readVarint();
            if (storedNumber != number) {
                throw new CorruptDataException("file " + path + " holds run number=" + storedNumber);
            }
            long entryCount = footer.readVarint();
            long[] firstKeys = new long[footer.readCount()];
            long[] blockOffsets = new long[firstKeys.length + 1];
            for (int block = 0; block < firstKeys.length; block++) {
                firstKeys[block] = footer.readLong();
                blockOffsets[block + 1] = blockOffsets[block] + footer.readVarint();
            }
            return new IdRun(directory, number, file, entryCount, firstKeys, blockOffsets);
        } catch (CorruptDataException exception) {
            file.close();
            throw exception;
        }
    }

    /** Appends the footer to the file's blocks. */
    void writeFooter() {
        var footer = new ByteWriter(64 + 10 * firstKeys.length);
        ChecksummedBlock.begin(footer);
        footer.writeVarint(FORMAT_VERSION)
                .writeVarint(number)
                .writeVarint(entryCount)
                .writeVarint(firstKeys.length);
        for (int block = 0; block < firstKeys.length; block++) {
            footer.writeLong(firstKeys[block]).writeVarint(blockOffsets[block + 1] - blockOffsets[block]);
        }
        ChecksummedBlock.seal(footer, 0, getBlockBytes());
        file.write(getBlockBytes(), footer.getArray(), 0, footer.getLength());
    }

    void writeManifestEntry(ByteWriter manifest) {
        manifest.writeVarint(number).writeVarint(getBlockBytes());
    }

    long getNumber() {
        return number;
    }

    String getPath() {
        return path;
    }

    /** Returns the size of the file without its footer. */
    long getBlockBytes() {
        return blockOffsets[firstKeys.length];
    }

    @Override
    public long getEntryCount() {
        return entryCount;
    }

    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        int firstBlock = findFirstBlock(fromKey);
        int endBlock = countBlocksBelow(toKey);
        if (firstBlock >= endBlock) {
            return;
        }
        long startOffset = blockOffsets[firstBlock];
        int length = Math.toIntExact(blockOffsets[endBlock] - startOffset);
        byte[] bytes = into.getReadBuffer(length + IdBlockCodec.PADDING_BYTES);
        ChecksummedBlock.readFully(file, path, startOffset, bytes, length);
        for (int block = firstBlock; block < endBlock; block++) {
            int offset = (int) (blockOffsets[block] - startOffset);
            int blockBytes = (int) (blockOffsets[block + 1] - blockOffsets[block]);
            ChecksummedBlock.verify(bytes, offset, blockBytes, path, blockOffsets[block]);
            IdBlockCodec.decode(bytes, offset + ChecksummedBlock.HEADER_BYTES, fromKey, toKey, into);
        }
    }

    /** Starts the disk read that a lookup of key needs. */
    void prefetchKey(long key) {
        int block = findFirstBlock(key);
        file.prefetch(blockOffsets[block], (int) (blockOffsets[block + 1] - blockOffsets[block]));
    }

    void close() {
        file.close();
    }

    // Equal keys may continue from the previous block.
    private int findFirstBlock(long key) {
        return Math.max(0, countBlocksBelow(key) - 1);
    }

    /** Returns the number of blocks whose first key is below key. */
    private int countBlocksBelow(long key) {
        int index = Arrays.binarySearch(firstKeys, key);
        if (index < 0) {
            return -index - 1;
        }
        while (index > 0 && firstKeys[index - 1] == key) {
            index--;
        }
        return index;
    }
}
