package com.hexmoor.server.ledger.checkpoint;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a full checkpoint and its increments. Each file ends with a checksum of its owner and of all earlier blocks of
 * the chain, so that a valid file or block of another ledger or chain is refused.
 */
public final class CheckpointReader {
    static final int FORMAT_VERSION = 1;
    static final String FULL_SUFFIX = ".full";

    // The first payload byte of a block.
    static final int HEADER_BLOCK = 0;
    static final int ACCOUNT_BLOCK = 1;
    static final int METADATA_BLOCK = 2;
    static final int EVICTED_BLOCK = 3;

    private static final long CHECKSUM_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** The offsets of the evicted batches in the last file that was read. */
    final List<Long> evictedOffsets = new ArrayList<>();

    private final AccountVisitor visitor;
    private final boolean verifiesChain;
    private long chainChecksum;

    /** owner is null for a common checkpoint, whose metadata identifies it. */
    public CheckpointReader(@Nullable FileOwner owner, AccountVisitor visitor) {
        this.visitor = visitor;
        verifiesChain = owner != null;
        chainChecksum = owner == null ? 0 : startChecksum(owner);
    }

    /**
     * Visits the accounts of the last full checkpoint in sortedNames and of each later increment, and returns the last
     * file's metadata. It closes what openFile returns.
     */
    public byte[] readChain(String directory, List<String> sortedNames, Function<String, DiskFile> openFile) {
        int fullIndex = sortedNames.size() - 1;
        while (fullIndex >= 0 && !sortedNames.get(fullIndex).endsWith(FULL_SUFFIX)) {
            fullIndex--;
        }
        if (fullIndex < 0) {
            throw new CorruptDataException("directory " + directory + " has no full checkpoint");
        }
        long sequence = parseSequence(sortedNames.get(fullIndex));
        byte[] metadata = {};
        for (String name : sortedNames.subList(fullIndex, sortedNames.size())) {
            try (DiskFile file = openFile.apply(name)) {
                metadata = readFile(file, directory + "/" + name, sequence++);
            }
        }
        return metadata;
    }

    /** Returns the checksum through the last block that was read. */
    long getChainChecksum() {
        return chainChecksum;
    }

    /** Visits the accounts of one file, and returns its metadata. */
    byte[] readFile(DiskFile file, String path, long expectedSequence) {
        evictedOffsets.clear();
        for (long offset = 0; ; ) {
            byte[] block = ChecksummedBlock.read(file, path, offset);
            boolean isFirstBlock = offset == 0;
            offset += block.length;
            long expectedChecksum = chainChecksum;
            chainChecksum = extendChecksum(chainChecksum, block);
            var reader = new ByteReader(block);
            reader.skip(ChecksummedBlock.HEADER_BYTES);
            if (isFirstBlock) {
                readHeader(reader, path, expectedSequence);
                continue;
            }
            switch (reader.readByte()) {
                case ACCOUNT_BLOCK -> decodeAccounts(reader);
                case EVICTED_BLOCK -> evictedOffsets.add(offset - block.length);
                case METADATA_BLOCK -> {
                    byte[] metadata = reader.readSizedBytes();

                    if (verifiesChain && (!reader.hasRemaining() || reader.readLong() != expectedChecksum)) {
                        throw new CorruptDataException(
                                "file " + path + " or an earlier one has blocks of another ledger or checkpoint");
                    }
                    return metadata;
                }
                default -> throw new CorruptDataException("file " + path + " has a block of an unknown type");
            }
        }
    }

    static long startChecksum(FileOwner owner) {
        return owner.root().chars().asLongStream().reduce(0, CheckpointReader::mixValue);
    }

    /** block must be sealed: its header has the length and the checksum of its payload. */
    static long extendChecksum(long checksum, byte[] block) {
        return mixValue(checksum, Bytes.getLong(block, 0));
    }

    static long parseSequence(String name) {
        return Long.parseUnsignedLong(name, 0, 16, 16);
    }

    /**
     * Checks the payload of a file's first block, and returns its account count. The first block of another kind of file has a
     * valid checksum too, so an unknown version stops the node only if the other fields are those of a header.
     */
    static int readHeader(ByteReader reader, String path, long expectedSequence) {
        try {
            int type = reader.readByte();
            long version = reader.readVarint();
            long sequence = reader.readVarint();
            int accountCount = reader.hasRemaining() ? reader.readVarintAsInt() : 0;
            if (type != HEADER_BLOCK || version == 0 || reader.hasRemaining()) {
                throw new CorruptDataException("file " + path + " has no checkpoint header");
            }
            if (sequence != expectedSequence) {
                throw new CorruptDataException(
                        "file %s has sequence=%d, expected=%d".formatted(path, sequence, expectedSequence));
            }
            if (version != FORMAT_VERSION) {
                throw new IllegalStateException(
                        "file %s has format version=%d, expected=%d".formatted(path, version, FORMAT_VERSION));
            }
            return accountCount;
        } catch (MalformedDataException cause) {
            throw new CorruptDataException("file " + path + " has no checkpoint header: " + cause.getMessage());
        }
    }

    private static long mixValue(long checksum, long value) {
        return checksum * CHECKSUM_MULTIPLIER + value;
    }

    private void decodeAccounts(ByteReader reader) {
        while (reader.hasRemaining()) {
            visitor.visitAccount(AccountRecord.decode(reader));
        }
    }
}
