package com.hexmoor.server.storage;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A replica's account checkpoints: one full file and the increments after it. A file is written under a temporary name
 * and renamed to commit it. docs/storage.md gives the format.
 */
public final class CheckpointStore {
    private static final int FORMAT_VERSION = 1;
    private static final String FULL_SUFFIX = ".full";
    private static final String INCREMENT_SUFFIX = ".increment";
    private static final Pattern COMMITTED_NAME = Pattern.compile("[0-9a-f]{16}\\.(full|increment)");
    private static final int MAX_INCREMENT_COUNT = 64;
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    // The first payload byte of a block.
    private static final int HEADER_BLOCK = 0;
    private static final int ACCOUNT_BLOCK = 1;
    private static final int METADATA_BLOCK = 2;

    private final Disk disk;
    private final String directory;
    private final StorageQueue queue;
    private final int blockBytes;
    private final long maxUnwrittenBytes;

    private long lastSequence;
    private long fullBytes;
    private long incrementBytes;
    private int incrementCount;
    private @Nullable Writer activeWriter;

    public CheckpointStore(NodeRuntime runtime, String directory) {
        this.disk = runtime.getDisk();
        this.directory = directory;
        this.queue = new StorageQueue(runtime, "checkpoint");
        this.maxUnwrittenBytes = Math.clamp(runtime.getMemoryBytes() / 512, 1 << 10, 8 << 20);
        this.blockBytes = (int) Math.min(maxUnwrittenBytes / 8, 60 << 10);
        List<String> names = listCommittedFiles();
        this.lastSequence = names.isEmpty() ? 0 : parseSequence(names.getLast());
    }

    /**
     * Visits the accounts of the full checkpoint and then of each increment, so later visits overwrite earlier ones.
     * Returns the newest checkpoint's metadata, or null if there is none.
     */
    public byte @Nullable [] load(AccountVisitor visitor) {
        List<String> names = listCommittedFiles();
        if (names.isEmpty()) {
            return null;
        }
        // A crashed process may have left its last rename unsynced, and the caller deletes files on the strength of it.
        disk.syncDirectory(directory);
        int fullIndex = names.size() - 1;
        while (!names.get(fullIndex).endsWith(FULL_SUFFIX)) {
            if (--fullIndex < 0) {
                throw new CorruptDataException("directory " + directory + " has increments but no full checkpoint");
            }
        }
        long fullSequence = parseSequence(names.get(fullIndex));
        byte[] metadata = null;
        for (int index = fullIndex; index < names.size(); index++) {
            String path = directory + "/" + names.get(index);
            try (DiskFile file = disk.open(path)) {
                metadata = readFile(file, path, fullSequence + index - fullIndex, visitor);
                recordFile(index == fullIndex, file.getSize());
            }
        }
        deleteFilesBefore(fullSequence);
        return metadata;
    }

    /** Returns the account count that the newest checkpoint states, or 0 if there is none. */
    public int readAccountCount() {
        List<String> names = listCommittedFiles();
        if (names.isEmpty()) {
            return 0;
        }
        String path = directory + "/" + names.getLast();
        try (DiskFile file = disk.open(path)) {
            var reader = new ByteReader(ChecksummedBlock.read(file, path, 0));
            reader.skip(ChecksummedBlock.HEADER_BYTES + 1);
            checkHeader(reader, path, parseSequence(names.getLast()));
            return reader.hasRemaining() ? reader.readVarintAsInt() : 0;
        }
    }

    /** Returns true if there is no full checkpoint, or loading the increments would cost more than loading it. */
    public boolean needsFullCheckpoint() {
        return incrementBytes >= fullBytes || incrementCount >= MAX_INCREMENT_COUNT;
    }

    /** Starts a checkpoint that states no account count, and so loads more slowly. */
    public Writer startCheckpoint(boolean full) {
        return startCheckpoint(full, 0);
    }

    /** Starts a checkpoint of a ledger with accountCount accounts; the previous one must be durable. */
    public Writer startCheckpoint(boolean full, long accountCount) {
        if (activeWriter != null) {
            throw new IllegalStateException("checkpoint sequence=" + lastSequence + " is still being written");
        }
        if (!full && fullBytes == 0) {
            throw new IllegalStateException("an increment needs a full checkpoint in directory " + directory);
        }
        activeWriter = new Writer(full, ++lastSequence, accountCount);
        return activeWriter;
    }

    /** Opens the files of the newest checkpoint. No checkpoint may be in progress. */
    public List<SnapshotFile> openSnapshotFiles() {
        return listCommittedFiles().stream()
                .map(name -> SnapshotFile.open(disk, directory + "/" + name, false))
                .toList();
    }

    /** Abandons an uncommitted checkpoint. No file is created, renamed or deleted after this returns. */
    public void close() {
        queue.close();
        if (activeWriter != null) {
            queue.releaseAfterTasks(activeWriter::closeFile);
        }
    }

    /** One checkpoint in progress. Its methods belong to the node thread, while no worker uses a visitor. */
    public final class Writer {
        private final boolean isFull;
        private final long sequence;
        private final String temporaryPath = directory + "/checkpoint.tmp";
        private final List<AccountEncoder> encoders = new ArrayList<>();
        private long unwrittenBytes;

        // Owned by the background queue.
        private @Nullable DiskFile file;
        private long fileBytes;
        private long syncedBytes;

        private Writer(boolean isFull, long sequence, long accountCount) {
            this.isFull = isFull;
            this.sequence = sequence;
            queue.execute(() -> file = queue.createFile(temporaryPath));
            writeBlock(beginBlock(HEADER_BLOCK, 32)
                    .writeVarint(FORMAT_VERSION)
                    .writeVarint(sequence)
                    .writeVarint(accountCount));
        }

        /** Returns a visitor that adds accounts to this checkpoint, for one thread at a time. */
        public AccountVisitor createVisitor() {
            var encoder = new AccountEncoder(blockBytes);
            encoders.add(encoder);
            return encoder;
        }

        /** Hands the visitors' filled blocks to the background. */
        public void flush() {
            for (AccountEncoder encoder : encoders) {
                encoder.filledBlocks.forEach(this::writeBlock);
                encoder.filledBlocks.clear();
            }
        }

        /** Returns true while the caller should not advance its snapshots. */
        public boolean isBacklogged() {
            return unwrittenBytes > maxUnwrittenBytes;
        }

        /** Atomically makes this the newest checkpoint, deletes what it supersedes, and then runs onDurable. */
        public void commit(byte[] metadata, Runnable onDurable) {
            flush();
            encoders.forEach(encoder -> writeBlock(encoder.block));
            encoders.clear();
            writeBlock(beginBlock(METADATA_BLOCK, metadata.length + 32).writeSizedBytes(metadata));
            queue.execute(this::publishFile, () -> {
                activeWriter = null;
                recordFile(isFull, fileBytes);
                onDurable.run();
            });
        }

        private void writeBlock(ByteWriter block) {
            unwrittenBytes += block.getLength();
            queue.execute(() -> appendBlock(block), () -> unwrittenBytes -= block.getLength());
        }

        private void appendBlock(ByteWriter block) {
            if (file != null) {
                ChecksummedBlock.seal(block, 0, fileBytes);
                file.write(fileBytes, block.getArray(), 0, block.getLength());
                fileBytes += block.getLength();
                if (fileBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
                    file.sync();
                    syncedBytes = fileBytes;
                }
            }
        }

        private void publishFile() {
            if (file != null) {
                file.sync();
                closeFile();
                String path = "%s/%016x%s".formatted(directory, sequence, isFull ? FULL_SUFFIX : INCREMENT_SUFFIX);
                queue.changeDirectory(() -> {
                    disk.rename(temporaryPath, path);
                    disk.syncDirectory(directory);
                    if (isFull) {
                        deleteFilesBefore(sequence);
                    }
                });
            }
        }

        private void closeFile() {
            if (file != null) {
                file.close();
                file = null;
            }
        }
    }

    private static final class AccountEncoder extends Padded implements AccountVisitor {
        private static final int MAX_ACCOUNT_BYTES = 64;

        private final int blockBytes;
        private final List<ByteWriter> filledBlocks = new ArrayList<>();
        private ByteWriter block = beginBlock(ACCOUNT_BLOCK, MAX_ACCOUNT_BYTES);

        AccountEncoder(int blockBytes) {
            this.blockBytes = blockBytes;
        }

        @Override
        public void visitAccount(long number, long balance, long overdraftLimit, int state) {
            block.writeVarint(number).writeSignedVarint(balance).writeByte(state << 1 | (overdraftLimit == 0 ? 0 : 1));
            if (overdraftLimit != 0) {
                block.writeVarint(overdraftLimit);
            }
            if (block.getLength() >= blockBytes) {
                filledBlocks.add(block);
                block = beginBlock(ACCOUNT_BLOCK, blockBytes + MAX_ACCOUNT_BYTES);
            }
        }
    }

    private static ByteWriter beginBlock(int type, int capacity) {
        var block = new ByteWriter(capacity);
        ChecksummedBlock.begin(block);
        return block.writeByte(type);
    }

    /** Visits the accounts of one file, and returns its metadata. */
    public static byte[] readFile(DiskFile file, String path, long expectedSequence, AccountVisitor visitor) {
        for (long offset = 0; ; ) {
            byte[] block = ChecksummedBlock.read(file, path, offset);
            offset += block.length;
            var reader = new ByteReader(block);
            reader.skip(ChecksummedBlock.HEADER_BYTES);
            switch (reader.readByte()) {
                case HEADER_BLOCK -> checkHeader(reader, path, expectedSequence);
                case ACCOUNT_BLOCK -> decodeAccounts(reader, visitor);
                case METADATA_BLOCK -> {
                    return reader.readSizedBytes();
                }
                default -> throw new CorruptDataException("file " + path + " has a block of an unknown type");
            }
        }
    }

    private static void checkHeader(ByteReader reader, String path, long expectedSequence) {
        long version = reader.readVarint();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "file %s has format version=%d, expected=%d".formatted(path, version, FORMAT_VERSION));
        }
        long sequence = reader.readVarint();
        if (sequence != expectedSequence) {
            throw new CorruptDataException(
                    "file %s has sequence=%d, expected=%d".formatted(path, sequence, expectedSequence));
        }
    }

    private static void decodeAccounts(ByteReader reader, AccountVisitor visitor) {
        while (reader.hasRemaining()) {
            long number = reader.readVarint();
            long balance = reader.readSignedVarint();
            int flags = reader.readByte();
            visitor.visitAccount(number, balance, (flags & 1) == 0 ? 0 : reader.readVarint(), flags >>> 1);
        }
    }

    private void recordFile(boolean isFull, long fileBytes) {
        fullBytes = isFull ? fileBytes : fullBytes;
        incrementBytes = isFull ? 0 : incrementBytes + fileBytes;
        incrementCount = isFull ? 0 : incrementCount + 1;
    }

    private List<String> listCommittedFiles() {
        return disk.list(directory).stream()
                .filter(COMMITTED_NAME.asMatchPredicate())
                .toList();
    }

    private void deleteFilesBefore(long sequence) {
        for (String name : listCommittedFiles()) {
            if (parseSequence(name) < sequence) {
                disk.delete(directory + "/" + name);
            }
        }
    }

    private static long parseSequence(String name) {
        return Long.parseUnsignedLong(name, 0, 16, 16);
    }
}
