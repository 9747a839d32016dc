package com.hexmoor.server.ledger.checkpoint;

import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.ACCOUNT_BLOCK;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.EVICTED_BLOCK;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.FORMAT_VERSION;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.FULL_SUFFIX;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.HEADER_BLOCK;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.METADATA_BLOCK;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.parseSequence;
import static com.hexmoor.server.ledger.checkpoint.CheckpointReader.readHeader;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.Padded;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A replica's account checkpoints: one full file and the increments after it. A file is written under a temporary name
 * and renamed to commit it. docs/internals/storage.md gives the format.
 */
public final class CheckpointStore {
    private static final String INCREMENT_SUFFIX = ".increment";
    private static final Pattern COMMITTED_NAME = Pattern.compile("[0-9a-f]{16}\\.(full|increment)");
    private static final int MAX_INCREMENT_COUNT = 64;
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    private final Disk disk;
    private final String directory;
    private final StorageQueue queue;
    private final int blockBytes;
    private final long maxUnwrittenBytes;

    /** The sizes of the files of the newest checkpoint, by name. */
    private final Map<String, Long> chainSizes = new TreeMap<>();

    private volatile boolean isDamaged;

    private long chainChecksum;
    private long lastSequence;
    private long fullBytes;
    private long incrementBytes;
    private int incrementCount;
    private @Nullable Writer activeWriter;
    private List<Long> evictedOffsets = List.of();

    /** Whether the newest checkpoint lacks changes that an abandoned one has taken from the account table. */
    private boolean hasAbandonedChanges;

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
        var reader = new CheckpointReader(FileOwner.ofDirectory(directory), visitor);
        byte[] metadata = reader.readChain(directory, names, name -> {
            DiskFile file = disk.open(directory + "/" + name);
            recordFile(name, file.getSize());
            return file;
        });
        chainChecksum = reader.getChainChecksum();
        evictedOffsets = reader.evictedOffsets;

        deleteFilesBefore(lastSequence - incrementCount);
        return metadata;
    }

    /** Passes visitor each evicted batch of the checkpoint that {@link #load} has just read. */
    public void visitEvictedBatches(Consumer<ByteReader> visitor) {
        if (evictedOffsets.isEmpty()) {
            return;
        }
        String path = directory + "/" + listCommittedFiles().getLast();
        try (DiskFile file = disk.open(path)) {
            for (long offset : evictedOffsets) {
                var batch = new ByteReader(ChecksummedBlock.read(file, path, offset));
                batch.skip(ChecksummedBlock.HEADER_BYTES + 1);
                visitor.accept(batch);
            }
        }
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
            reader.skip(ChecksummedBlock.HEADER_BYTES);
            return readHeader(reader, path, parseSequence(names.getLast()));
        }
    }

    /** Makes the next checkpoint a full one, which replaces every file. Any thread may call it. */
    public void markDamaged() {
        isDamaged = true;
    }

    public boolean isDamaged() {
        return isDamaged;
    }

    /** Returns true if there is no intact full checkpoint, or loading the increments would cost more than loading it. */
    public boolean needsFullCheckpoint() {
        return isDamaged || hasAbandonedChanges || incrementBytes >= fullBytes || incrementCount >= MAX_INCREMENT_COUNT;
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
        if (full) {
            isDamaged = false;
            hasAbandonedChanges = false;
        }
        return activeWriter;
    }

    /**
     * Opens the files of the newest checkpoint. No checkpoint may be in progress.
     *
     * @throws CorruptDataException if one is missing, or has another size than it was written with
     */
    public List<SnapshotFile> openSnapshotFiles() {
        var files = new ArrayList<SnapshotFile>();
        try {
            chainSizes.forEach((name, size) -> files.add(SnapshotFile.open(disk, directory + "/" + name, size)));
        } catch (CorruptDataException damage) {
            files.forEach(opened -> opened.file().close());
            markDamaged();
            throw damage;
        }
        return files;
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
        private final boolean replacesDamagedFiles = isDamaged;
        private final long sequence;
        private final String temporaryPath = directory + "/checkpoint.tmp";
        private final List<AccountEncoder> encoders = new ArrayList<>();
        private long unwrittenBytes;

        // Owned by the background queue.
        private @Nullable DiskFile file;
        private long fileBytes;
        private long syncedBytes;
        private long checksum;

        private Writer(boolean isFull, long sequence, long accountCount) {
            this.isFull = isFull;
            this.sequence = sequence;
            checksum = isFull ? CheckpointReader.startChecksum(FileOwner.ofDirectory(directory)) : chainChecksum;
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

        public void addEvictedBatch(ByteReader batch) {
            writeBlock(beginBlock(EVICTED_BLOCK, batch.getRemaining() + 32)
                    .writeBytes(batch.getArray(), batch.getOffset(), batch.getRemaining()));
        }

        /** Deletes the file. The next checkpoint is a full one. */
        public void abandon() {
            activeWriter = null;
            lastSequence--;
            hasAbandonedChanges = true;
            if (replacesDamagedFiles) {
                markDamaged();
            }
            queue.execute(() -> {
                closeFile();
                queue.changeDirectory(() -> disk.delete(temporaryPath));
            });
        }

        /** Atomically makes this the newest checkpoint, deletes what it supersedes, and then runs onDurable. */
        public void commit(byte[] metadata, Runnable onDurable) {
            flush();
            encoders.forEach(encoder -> writeBlock(encoder.block));
            encoders.clear();
            writeBlock(beginBlock(METADATA_BLOCK, metadata.length + 32).writeSizedBytes(metadata));
            queue.execute(this::publishFile, () -> {
                activeWriter = null;
                chainChecksum = checksum;
                recordFile(getFileName(), fileBytes);
                onDurable.run();
            });
        }

        private String getFileName() {
            return "%016x%s".formatted(sequence, isFull ? FULL_SUFFIX : INCREMENT_SUFFIX);
        }

        private void writeBlock(ByteWriter block) {
            unwrittenBytes += block.getLength();
            queue.execute(() -> appendBlock(block), () -> unwrittenBytes -= block.getLength());
        }

        private void appendBlock(ByteWriter block) {
            if (file != null) {
                if (block.getArray()[ChecksummedBlock.HEADER_BYTES] == METADATA_BLOCK) {
                    block.writeLong(checksum);
                }
                ChecksummedBlock.seal(block, 0, fileBytes);
                checksum = CheckpointReader.extendChecksum(checksum, block.getArray());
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
                String path = directory + "/" + getFileName();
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
        private static final int MAX_ACCOUNT_BYTES = AccountRecord.MAX_ENCODED_BYTES;

        private final int blockBytes;
        private final List<ByteWriter> filledBlocks = new ArrayList<>();
        private ByteWriter block = beginBlock(ACCOUNT_BLOCK, MAX_ACCOUNT_BYTES);

        AccountEncoder(int blockBytes) {
            this.blockBytes = blockBytes;
        }

        @Override
        public void visitAccount(AccountRecord account) {
            account.encode(block);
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

    /** Visits the accounts of a common checkpoint, and returns its metadata. */
    public static byte[] readFile(DiskFile file, String path, long expectedSequence, AccountVisitor visitor) {
        return new CheckpointReader(null, visitor).readFile(file, path, expectedSequence);
    }

    private void recordFile(String name, long fileBytes) {
        boolean isFull = name.endsWith(FULL_SUFFIX);
        if (isFull) {
            chainSizes.clear();
        }
        chainSizes.put(name, fileBytes);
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
}
