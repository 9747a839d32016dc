package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The newest checkpoint of a replica, with which a replay of its history is compared. Its files stay open, because a running node
 * may delete them.
 */
public final class LegacyCheckpoint implements AutoCloseable {
    private static final int HEADER_BLOCK = 0;
    private static final int ACCOUNT_BLOCK = 1;
    private static final int METADATA_BLOCK = 2;
    private static final long CHAIN_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final String directory;
    private final TreeMap<String, DiskFile> filesByName = new TreeMap<>();
    private final TreeSet<Long> undecidedPositions = new TreeSet<>();
    private LegacyCursor cursor = new LegacyCursor(0, 0);
    private long outcomeHash;

    private LegacyCheckpoint(String directory) {
        this.directory = directory;
    }

    /** Returns null if directory has no full checkpoint. */
    static @Nullable LegacyCheckpoint open(Disk disk, String directory, boolean isVersion1) {
        List<String> names = disk.list(directory).stream()
                .filter(name -> name.matches("[0-9a-f]{16}\\.(full|increment)"))
                .toList();
        Optional<String> fullName =
                names.reversed().stream().filter(name -> name.endsWith(".full")).findFirst();
        if (fullName.isEmpty()) {
            return null;
        }
        var checkpoint = new LegacyCheckpoint(directory);
        try {
            for (String name : names.subList(names.indexOf(fullName.get()), names.size())) {
                checkpoint.filesByName.put(name, Blocks.openRequired(disk, directory + "/" + name));
            }
            checkpoint.decodeMetadata(checkpoint.readChain(_ -> {}), isVersion1);
            return checkpoint;
        } catch (RuntimeException failure) {
            checkpoint.close();
            throw failure;
        }
    }

    /** Returns the term of {@link #getOutcomeHash} for one record. */
    public static long hashOutcome(long position, int outcome) {
        long mixed = position << 14 ^ outcome;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }

    public LegacyCursor getCursor() {
        return cursor;
    }

    /** Returns the sum over the records through the cursor, except those at {@link #getUndecidedPositions}. */
    public long getOutcomeHash() {
        return outcomeHash;
    }

    public NavigableSet<Long> getUndecidedPositions() {
        return undecidedPositions;
    }

    /** Visits every stored version of each account, the newest last. */
    public void visitAccounts(AccountVisitor visitor) {
        var _ = readChain(visitor);
    }

    @Override
    public void close() {
        filesByName.values().forEach(DiskFile::close);
    }

    /** Returns the metadata of the last file. */
    private ByteReader readChain(AccountVisitor visitor) {
        long chainChecksum = FileOwner.ofDirectory(directory)
                .root()
                .chars()
                .asLongStream()
                .reduce(0, (sum, value) -> sum * CHAIN_MULTIPLIER + value);
        long sequence = HexFormat.fromHexDigitsToLong(filesByName.firstKey(), 0, 16);
        var metadata = new ByteReader();
        for (Map.Entry<String, DiskFile> entry : filesByName.entrySet()) {
            String path = directory + "/" + entry.getKey();
            int type = HEADER_BLOCK;
            for (long offset = 0; type != METADATA_BLOCK; ) {
                ByteReader in = Blocks.readPayload(entry.getValue(), path, offset);
                type = in.readByte();
                boolean isValid = true;
                if (offset == 0) {
                    isValid = type == HEADER_BLOCK && in.readVarint() == 1 && in.readVarint() == sequence;
                } else if (type == ACCOUNT_BLOCK) {
                    decodeAccounts(in, visitor);
                } else {
                    metadata = in.readSection();
                    // Only format version 3 has the checksum.
                    isValid = type == METADATA_BLOCK && (!in.hasRemaining() || in.readLong() == chainChecksum);
                }
                if (!isValid) {
                    throw new CorruptDataException(
                            "file " + path + " has another checkpoint's block at or before offset=" + offset);
                }
                chainChecksum = chainChecksum * CHAIN_MULTIPLIER + Bytes.getLong(in.getArray(), 0);
                offset += in.getArray().length;
            }
            sequence++;
        }
        return metadata;
    }

    private static void decodeAccounts(ByteReader in, AccountVisitor visitor) {
        while (in.hasRemaining()) {
            long number = in.readVarint();
            long balance = in.readSignedVarint();
            int flags = in.readByte();
            visitor.visitAccount(
                    new AccountRecord(number, balance, (flags & 1) == 0 ? 0 : in.readVarint(), flags >>> 1));
        }
    }

    private void decodeMetadata(ByteReader metadata, boolean isVersion1) {
        // The history's extent and the id manifest precede the engine's state, in which the issued total follows the
        // cursor.
        skipVarints(metadata, isVersion1 ? 1 : 2);
        metadata.readSection();
        ByteReader in = metadata.readSection();
        cursor = LegacyCursor.decode(in);
        in.readSection();
        outcomeHash = in.readLong();
        for (int rangeCount = in.readCount(); rangeCount > 0; rangeCount--) {
            in.readVarint();
            outcomeHash += in.readLong();
        }
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            undecidedPositions.add(in.readVarint());
            // Three fields that differ by version precede the operation's pending checks, failure, reads and ledgers.
            skipVarints(in, 3);
            in.skip(2 * Long.BYTES + Integer.BYTES);
            in.readSection();
            skipVarints(in, in.readCount());
        }
    }

    private static void skipVarints(ByteReader in, int varintCount) {
        for (int index = 0; index < varintCount; index++) {
            in.readVarint();
        }
    }
}
